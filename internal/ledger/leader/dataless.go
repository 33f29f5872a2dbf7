package leader

import (
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// A waiting job with a day out of reach is left out of passes. The home notes one such day, so
// that each pass can ask whether it is back at a cost that does not grow with the job's range.

// noteLackOfData notes a day of a waiting job that has no copy within reach, if there is one.
func (l *leader) noteLackOfData(waiter *pb.Waiter) {
	days := waiter.Claim.Days()
	if l.stillLacksData(waiter) || !l.lacksData(waiter, days) {
		return
	}
	for days.First < days.Last {
		if half := (day.Range{First: days.First, Last: days.First + (days.Last-days.First)/2}); l.lacksData(waiter, half) {
			days = half
		} else {
			days.First = half.Last + 1
		}
	}
	l.noteOn(waiter.Key()).lacking = new(days.First)
}

// stillLacksData reports whether a job has a noted day that is out of reach, and forgets one that is back.
func (l *leader) stillLacksData(waiter *pb.Waiter) bool {
	note := l.notes[waiter.Key()]
	if note == nil || note.lacking == nil {
		return false
	}
	if !l.lacksData(waiter, day.Range{First: *note.lacking, Last: *note.lacking}) {
		note.lacking = nil
	}
	return note.lacking != nil
}

func (t *termState) lacksData(waiter *pb.Waiter, days day.Range) bool {
	claim := &pb.Claim{Dataset: waiter.Claim.Dataset, First: int32(days.First), Last: int32(days.Last)}
	return t.env.Pin(claim, t.DataVersion(claim), func() *pb.Tables { return t.Record(waiter.Key()).Job.Reads }) == nil
}
