package upload

import (
	"context"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
)

// The record of the days that each patient was ever kept on is in the blocks themselves. A block
// that replaces another lists the patients who have no rows any more, so the record only grows,
// and the one change that lets jobs read a day also records it. The steward's machine applies
// the limit, since only it has all of a load's days together, and a node checks the result.

// keptBytes is what a reply of Kept counts for in memory.
const keptBytes = 32 << 20

// Kept returns the patients who were ever kept on some days, as of a load's beginning.
func (s *Service) Kept(ctx context.Context, dataset *catalog.Dataset, id string, request apitypes.KeptRequest) (reply apitypes.Kept, err error) {
	t, err := parseTicket(id, dataset.ID)
	if err != nil {
		return reply, err
	}
	days, mostDays := day.Range{First: request.From, Last: request.To}, apitypes.MaxKeptDays
	if len(request.Filter) == 0 {
		mostDays = apitypes.MaxUnfilteredKeptDays
	}
	if days.Len() == 0 || days.Len() > mostDays {
		return reply, apitypes.Errorf(http.StatusBadRequest, "bad_range", "ask for 1 to %d days at once", mostDays)
	}
	memory, err := s.admission.Memory.Take(ctx, keptBytes)
	if err != nil {
		return reply, err
	}
	defer memory.Release()
	dataset, err = s.base(ctx, t)
	if err != nil {
		return reply, err
	}
	lists, unread := s.store.EverKept(ctx, dataset, days, request.Filter)
	return apitypes.Kept{Days: lists}, s.checkUnread(dataset, t, unread...)
}

// checkUnread says whether a load may go on without some days' record. Only one that restores lost
// days may: their own file is the last evidence of who was kept on them. Earlier days go first, so it
// can also do without later ones, unless it has a day that is not lost, which could take their room.
func (s *Service) checkUnread(dataset *catalog.Dataset, t ticket, unread ...day.Day) error {
	for _, of := range unread {
		switch {
		case !s.store.Lost(dataset, day.Range{First: of, Last: of}):
			return apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", "no node that can be reached has %s, and "+
				`days_per_year needs to know who was kept on it; check the nodes with "ration status"`, of)
		case t.Appends || of < t.Days.First || of > t.Days.Last && !s.allLost(dataset, t.Days):
			return apitypes.Errorf(http.StatusConflict, apitypes.CodeDayLost, "every copy of %s is lost, and days_per_year needs to know "+
				"who was kept on it; first load the lost days again from the rows that they had, all in one load, "+
				"or oldest first in loads of no other day", of)
		}
	}
	return nil
}

func (s *Service) allLost(dataset *catalog.Dataset, days day.Range) bool {
	for of := days.First; of <= days.Last; of++ {
		if !s.store.Lost(dataset, day.Range{First: of, Last: of}) {
			return false
		}
	}
	return true
}

// formerPatients returns those who were ever kept on a day, and have none of its new rows.
func formerPatients(stored *column.Block, rows column.Rows) []uint64 {
	former, present := column.ListedPatients(stored.EverKept(nil)), make(map[uint64]struct{}, len(rows.Patients))
	for _, patient := range rows.Patients {
		present[patient] = struct{}{}
	}
	former = slices.DeleteFunc(former, func(patient uint64) bool {
		_, found := present[patient]
		return found
	})
	slices.Sort(former)
	return slices.Compact(former)
}
