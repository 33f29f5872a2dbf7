package leader

import (
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// makeupFor answers with the levels of a range, or with one column's fullest values.
func (r *reader) makeupFor(read *pb.ReadMakeup) *pb.Reply {
	d := r.Dataset(read.Dataset)
	if d == nil {
		return &pb.Reply{Status: pb.Status_STATUS_BEHIND}
	}
	days, reply := ledger.Days(read.First, read.Last), &pb.Makeup{}
	if read.FullestOf != 0 {
		for _, peak := range d.Book().Fullest(days, read.FullestOf, int(read.MostPeaks)) {
			reply.Peaks = append(reply.Peaks, &pb.Makeup_Peak{First: peak.Values.First, Last: peak.Values.Last, Amount: int64(peak.Amount)})
		}
		return &pb.Reply{Makeup: reply}
	}
	makeup := d.Book().Makeup(days, read.Columns)
	reply.FullestDay = int32(makeup.FullestDay)
	for _, level := range makeup.Levels {
		reply.Levels = append(reply.Levels, &pb.Makeup_Level{OnFullestDay: int64(level.OnFullestDay), Largest: int64(level.Largest)})
	}
	return &pb.Reply{Makeup: reply}
}
