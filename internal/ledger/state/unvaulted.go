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

// unvaultedAnswers lists the answers that are stored on nodes and not yet in the vault.
type unvaultedAnswers struct {
	*common
	catalogCopy *catalogCopy
	jobTable    *jobTable

	unvaulted *pb.Unvaulted // nil while there is no vault
}

func unvaultedKey(number uint64) []byte { return numberedKey(prefixUnvaulted, 0, number) }

func (u *unvaultedAnswers) setUnvaulted(queue *pb.Unvaulted) {
	u.unvaulted = queue
	u.store.Set([]byte{prefixUnvaulted}, pb.Encode(queue))
}

func (u *unvaultedAnswers) keepUnvaulted(record *pb.Record) {
	queue := u.unvaulted
	if queue == nil {
		return
	}
	if u.UnvaultedCount() == 0 || record.CatalogVersion < queue.CatalogVersion {
		queue.CatalogVersion = record.CatalogVersion
	}
	u.store.Set(unvaultedKey(queue.End), pb.Encode(record))
	queue.End++
	u.setUnvaulted(queue)
}

// markVaulted forgets the jobs before a number.
func (u *unvaultedAnswers) markVaulted(end uint64) {
	queue := u.unvaulted
	if end <= queue.GetFirst() || end > queue.GetEnd() {
		return
	}
	for ; queue.First < end; queue.First++ {
		u.store.Delete(unvaultedKey(queue.First))
	}
	if u.UnvaultedCount() <= shortQueue {
		queue.CatalogVersion = u.catalogCopy.catalogVersion
		for _, record := range u.unvaultedRecords() {
			queue.CatalogVersion = min(queue.CatalogVersion, pb.Decode[pb.Record](record).CatalogVersion)
		}
	}
	u.setUnvaulted(queue)
}

func (u *unvaultedAnswers) unvaultedRecords() iter.Seq2[[]byte, []byte] {
	return u.store.Range(unvaultedKey(u.unvaulted.GetFirst()), unvaultedKey(u.unvaulted.GetEnd()))
}

// UnvaultedCount returns the length of the queue.
func (u *unvaultedAnswers) UnvaultedCount() int {
	return int(u.unvaulted.GetEnd() - u.unvaulted.GetFirst())
}

// Unvaulted returns the queue's encoded Records from a number on, up to about some size, and the number after the last.
func (u *unvaultedAnswers) Unvaulted(first uint64, roomBytes int) (records [][]byte, end uint64) {
	first = min(max(first, u.unvaulted.GetFirst()), u.unvaulted.GetEnd())
	for _, record := range u.store.Range(unvaultedKey(first), unvaultedKey(u.unvaulted.GetEnd())) {
		records = append(records, slices.Clone(record))
		if roomBytes -= len(record); roomBytes <= 0 {
			break
		}
	}
	return records, first + uint64(len(records))
}

// VaultedAnswers passes on each stored answer that a restore could not compute again, in no order. It reads every record.
func (u *unvaultedAnswers) VaultedAnswers(use func(tally.Key)) {
	seeded := map[tally.Key]bool{}
	for _, record := range u.unvaultedRecords() {
		key, _ := answerOf(pb.Decode[pb.Record](record))
		seeded[key] = true
	}
	unlessSeeded := func(key tally.Key, _ answerLocation) {
		if !seeded[key] {
			use(key)
		}
	}
	list := &answerList{records: u.jobTable.records, nextOldKey: firstRecordKey}
	for !bytes.Equal(list.nextOldKey, pastRecordKeys) {
		for _, key := range list.takeOldKeys() {
			list.read(answerLocation{oldKey: key}, unlessSeeded)
		}
	}
	for page := range u.jobTable.records.archive.OpenPage() + 1 {
		list.read(answerLocation{page: page}, unlessSeeded)
	}
}
