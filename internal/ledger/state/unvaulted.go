package state

import (
	"bytes"
	"iter"
	"slices"

	"ration/internal/ledger/internal/pb"
	"ration/internal/tally"
)

// A job is unvaulted if its answer is stored in the cluster, but the vault did not take it. Such a job is
// finished like any other, so retries and reuse need no vault. A copy of its record waits in a queue on
// disk, where it keeps its seed and pins its rows. So after a restore from any state of the shard,
// each answer is either in the vault or can be computed again.

// shortQueue is the length up to which the queue is read again to find what it still pins.
const shortQueue = 4096

func unvaultedKey(number uint64) []byte { return numberedKey(prefixUnvaulted, 0, number) }

func (s *Shard) setUnvaulted(queue *pb.Unvaulted) {
	s.unvaulted = queue
	s.store.Set([]byte{prefixUnvaulted}, pb.Encode(queue))
}

func (s *Shard) keepUnvaulted(record *pb.Record) {
	queue := s.unvaulted
	if queue == nil {
		return
	}
	if s.UnvaultedCount() == 0 || record.CatalogVersion < queue.CatalogVersion {
		queue.CatalogVersion = record.CatalogVersion
	}
	s.store.Set(unvaultedKey(queue.End), pb.Encode(record))
	queue.End++
	s.setUnvaulted(queue)
}

// markVaulted forgets the jobs before a number.
func (s *Shard) markVaulted(end uint64) {
	queue := s.unvaulted
	if end <= queue.GetFirst() || end > queue.GetEnd() {
		return
	}
	for ; queue.First < end; queue.First++ {
		s.store.Delete(unvaultedKey(queue.First))
	}
	if s.UnvaultedCount() <= shortQueue {
		queue.CatalogVersion = s.catalogVersion
		for _, record := range s.unvaultedRecords() {
			queue.CatalogVersion = min(queue.CatalogVersion, pb.Decode[pb.Record](record).CatalogVersion)
		}
	}
	s.setUnvaulted(queue)
}

func (s *Shard) unvaultedRecords() iter.Seq2[[]byte, []byte] {
	return s.store.Range(unvaultedKey(s.unvaulted.GetFirst()), unvaultedKey(s.unvaulted.GetEnd()))
}

// UnvaultedCount returns the length of the queue.
func (s *Shard) UnvaultedCount() int { return int(s.unvaulted.GetEnd() - s.unvaulted.GetFirst()) }

// Unvaulted returns the first encoded Records of the queue, up to about some size, and the number after the last.
func (s *Shard) Unvaulted(roomBytes int) (records [][]byte, end uint64) {
	for _, record := range s.unvaultedRecords() {
		records = append(records, slices.Clone(record))
		if roomBytes -= len(record); roomBytes <= 0 {
			break
		}
	}
	return records, s.unvaulted.GetFirst() + uint64(len(records))
}

// VaultedAnswers passes on each stored answer that a restore could not compute again, in no order. It reads every record.
func (s *Shard) VaultedAnswers(use func(tally.Key)) {
	seeded := map[tally.Key]bool{}
	for _, record := range s.unvaultedRecords() {
		key, _ := answerOf(pb.Decode[pb.Record](record))
		seeded[key] = true
	}
	unlessSeeded := func(key tally.Key, _ answerLocation) {
		if !seeded[key] {
			use(key)
		}
	}
	list := &answerList{records: s.records, nextOldKey: firstRecordKey}
	for !bytes.Equal(list.nextOldKey, pastRecordKeys) {
		for _, key := range list.takeOldKeys() {
			list.read(answerLocation{oldKey: key}, unlessSeeded)
		}
	}
	for page := range s.records.archive.OpenPage() + 1 {
		list.read(answerLocation{page: page}, unlessSeeded)
	}
}
