package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"ration/internal/ledger/internal/pb"
	"ration/internal/tally"
)

// answerList lists by time the stored answers that this shard's final records name, so that nodes can check that they have them.
//
// It is only an index of the records, and each replica builds its own. So its keys lie among the archive's, which
// are not replicated either, and it needs no entry of the log. Records that an earlier release wrote are read
// a little at a time. After that the list is complete, and notes each new record as it is added.
//
// It does not copy the answers' keys. It names their locations: a location is a page of the archive,
// or the storage key of a record from before format 3.
type answerList struct {
	records  *records
	complete bool
	// Until it is complete, these are the first record from before format 3, and the first page, that it has not read.
	nextOldKey []byte
	nextPage   uint64

	unsavedLocations map[answerLocation]bool
	unsavedSums      map[tally.Period][]uint64 // of single keys, by the shortest periods
}

// An answerLocation has some of the answers of one of the shortest periods.
type answerLocation struct {
	period tally.Period
	page   uint64
	oldKey string // in place of the page
}

// After prefixArchive, the list's keys have one of these. The archive's own tags are in lower case.
const (
	tagProgress = 'N' // → nextPage and nextOldKey
	tagLocation = 'S' // one of the shortest periods, page, old key → a byte that means nothing
	tagSums     = 'H' // one of the shortest periods → the sum of each of its keys, in order
	tagTally    = 'T' // level, period → count and sum
)

// recordsPerStep bounds the work of one read or one savepoint to a few milliseconds.
const recordsPerStep = 2048

func openAnswerList(records *records) *answerList {
	l := &answerList{records: records, nextOldKey: firstRecordKey, unsavedLocations: map[answerLocation]bool{}, unsavedSums: map[tally.Period][]uint64{}}
	if progress := records.store.Get([]byte{prefixArchive, tagProgress}); progress != nil {
		l.nextPage, l.nextOldKey = binary.BigEndian.Uint64(progress), progress[8:]
	}
	l.complete = bytes.Equal(l.nextOldKey, pastRecordKeys) && l.nextPage == records.archive.OpenPage()
	return l
}

// answerOf returns false for a record that names no stored answer, such as one that reuses another's.
func answerOf(record *pb.Record) (tally.Key, bool) {
	draw := cmp.Or(record.GetDraw(), record.GetJob().GetDerived().GetStored())
	return tally.NewKey(draw.GetChargedMillis(), draw.GetAnswerSha256(), uint16(draw.GetAnswerStripe())), len(draw.GetAnswerSha256()) > 0
}

// noteArchived is told of each record that has just been added to the archive.
func (l *answerList) noteArchived(record *pb.Record) {
	if key, isStored := answerOf(record); isStored && l.complete {
		l.note(key, answerLocation{page: l.records.archive.OpenPage()})
	}
}

func (l *answerList) note(key tally.Key, location answerLocation) {
	location.period = tally.PeriodOf(0, key.Millis())
	l.unsavedLocations[location] = true
	l.unsavedSums[location.period] = append(l.unsavedSums[location.period], key.Tally().Sum)
}

// read passes on the answers of a location, of any period, and returns how many items it has read for that.
func (l *answerList) read(location answerLocation, use func(tally.Key, answerLocation)) (items int) {
	decode := func(encoded []byte) {
		if key, isStored := answerOf(pb.Decode[pb.Record](encoded)); isStored {
			use(key, location)
		}
	}
	if location.oldKey != "" {
		const itemsPerLookUp = 8
		decode(l.records.store.Get([]byte(location.oldKey)))
		return itemsPerLookUp
	}
	for key, value := range l.records.archive.Items(location.page) {
		if items++; key[0] == prefixRecord {
			decode(value)
		}
	}
	return items
}

// catchUp takes one step towards a complete list. No entry from before format 3 may follow, as its records get keys of their own.
func (l *answerList) catchUp() {
	for work := 0; !l.complete && work < recordsPerStep; {
		if !bytes.Equal(l.nextOldKey, pastRecordKeys) {
			for _, key := range l.takeOldKeys() {
				work += l.read(answerLocation{oldKey: key}, l.note)
			}
			continue
		}
		work += l.read(answerLocation{page: l.nextPage}, l.note)
		l.complete = l.nextPage == l.records.archive.OpenPage()
		l.nextPage++
	}
}

func (l *answerList) takeOldKeys() (keys []string) {
	const most = 256
	start := l.nextOldKey
	l.nextOldKey = pastRecordKeys
	for key := range l.records.store.Range(start, pastRecordKeys) {
		if len(keys) == most {
			l.nextOldKey = slices.Clone(key)
			break
		}
		keys = append(keys, string(key))
	}
	return keys
}

func periodKey(tag byte, p tally.Period) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixArchive, tag, byte(p.Level)}, p.Number)
}

const periodKeyBytes = 3 + 8

// keysWithin returns the bounds of a tag's keys for the periods of a level that lie in a longer one.
func keysWithin(tag byte, level int, outer tally.Period) (start, end []byte) {
	first, last := outer.Millis()
	return periodKey(tag, tally.PeriodOf(level, first)), periodKey(tag, tally.Period{Level: level, Number: tally.PeriodOf(level, last).Number + 1})
}

func decodeTally(value []byte) tally.Tally {
	if value == nil {
		return tally.Tally{}
	}
	return tally.Tally{Count: binary.BigEndian.Uint64(value), Sum: binary.BigEndian.Uint64(value[8:])}
}

// save writes the new locations and tallies. They become durable with the next savepoint, which says how far they go.
func (l *answerList) save() {
	store, added := l.records.store, map[tally.Period]tally.Tally{}
	for location := range l.unsavedLocations {
		store.Set(append(binary.BigEndian.AppendUint64(periodKey(tagLocation, location.period), location.page), location.oldKey...), []byte{1})
	}
	for period, sums := range l.unsavedSums {
		sum := l.addSums(period, sums)
		millis, _ := period.Millis()
		for level := range tally.Levels {
			p := tally.PeriodOf(level, millis)
			added[p] = added[p].Plus(sum)
		}
	}
	clear(l.unsavedLocations)
	clear(l.unsavedSums)
	for p, sum := range added {
		sum = sum.Plus(decodeTally(store.Get(periodKey(tagTally, p))))
		store.Set(periodKey(tagTally, p), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, sum.Count), sum.Sum))
	}
}

// addSums stores the sums of some keys of a period, and returns the tally of those that are new. A key can come
// twice: two jobs of one millisecond may get the very same answer, of which a node keeps one copy.
func (l *answerList) addSums(period tally.Period, sums []uint64) (added tally.Tally) {
	slices.Sort(sums)
	stored := l.records.store.Get(periodKey(tagSums, period))
	merged := make([]byte, 0, len(stored)+8*len(sums))
	for _, sum := range slices.Compact(sums) {
		for len(stored) > 0 && binary.BigEndian.Uint64(stored) < sum {
			merged, stored = append(merged, stored[:8]...), stored[8:]
		}
		if len(stored) == 0 || binary.BigEndian.Uint64(stored) != sum {
			merged, added = binary.BigEndian.AppendUint64(merged, sum), added.Plus(tally.Tally{Count: 1, Sum: sum})
		}
	}
	l.records.store.Set(periodKey(tagSums, period), append(merged, stored...))
	return added
}

// savepointAnswerList must follow the archive's savepoint, which leaves its open page empty.
func (s *Shard) savepointAnswerList() {
	l := s.answers
	if s.format >= FormatV3 {
		l.catchUp()
	}
	l.save()
	if l.complete {
		l.nextPage = s.records.archive.OpenPage()
	}
	s.store.Set([]byte{prefixArchive, tagProgress}, append(binary.BigEndian.AppendUint64(nil, l.nextPage), l.nextOldKey...))
}

// ListAnswers returns part of the list of stored answers, for a leader. While that is incomplete, each call adds to it.
func (s *Shard) ListAnswers(read *pb.ReadAnswers) *pb.ListedAnswers {
	s.answers.catchUp()
	s.answers.save()
	if !s.answers.complete {
		return &pb.ListedAnswers{Incomplete: true}
	}
	within := tally.Period{Level: int(read.Level), Number: read.Period}
	if read.Keys {
		return s.answers.keys(within, read.Start)
	}
	listed := new(pb.ListedAnswers)
	for key, value := range s.store.Range(keysWithin(tagTally, within.Level-1, within)) {
		sum := decodeTally(value)
		listed.Tallies = append(listed.Tallies, &pb.ListedAnswers_Tally{Period: binary.BigEndian.Uint64(key[periodKeyBytes-8:]), Count: sum.Count, Sum: sum.Sum})
	}
	return listed
}

// keys returns the answers of a period, from the location under a storage key on. Two replies may share some.
func (l *answerList) keys(within tally.Period, from []byte) *pb.ListedAnswers {
	start, end := keysWithin(tagLocation, 0, within)
	if len(from) > 0 {
		start = from
	}
	listed, seen, work := new(pb.ListedAnswers), map[answerLocation]bool{}, 0
	for key := range l.records.store.Range(start, end) {
		if work >= recordsPerStep {
			listed.Next = slices.Clone(key)
			break
		}
		location := answerLocation{page: binary.BigEndian.Uint64(key[periodKeyBytes:]), oldKey: string(key[periodKeyBytes+8:])}
		if seen[location] {
			continue
		}
		seen[location] = true
		work += l.read(location, func(key tally.Key, _ answerLocation) {
			if tally.PeriodOf(within.Level, key.Millis()) == within {
				listed.Keys = append(listed.Keys, key[:]...)
			}
		})
	}
	return listed
}
