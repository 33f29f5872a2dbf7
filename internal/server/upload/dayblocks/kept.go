package dayblocks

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
	records, unread := s.store.EverKept(ctx, dataset, days, request.Filter)
	for _, record := range records {
		kept, doubted := column.SplitRecord(record)
		reply.Days, reply.Doubted = append(reply.Days, kept), append(reply.Doubted, doubted)
	}
	reply.Lost = unread
	return reply, s.checkUnread(dataset, t, unread...)
}

// checkUnread says whether a load may go on without some days' record. Only one that restores
// them may, since its file is the last evidence of who could have been kept on them.
func (s *Service) checkUnread(dataset *catalog.Dataset, t ticket, unread ...day.Day) error {
	for _, of := range unread {
		switch {
		case !s.store.Lost(dataset, day.Range{First: of, Last: of}):
			return apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", "no node that can be reached has %s, and "+
				`days_per_year needs to know who was kept on it; check the nodes with "ration status"`, of)
		case t.Appends || !t.Days.Contains(of):
			return apitypes.Errorf(http.StatusConflict, apitypes.CodeDayLost, "every copy of %s is lost, and days_per_year needs to know "+
				"who was kept on it; first load the lost days again, all in one load, with --restore", of)
		}
	}
	return nil
}

// formerPatients returns those who were ever kept on a day, and have none of its new rows.
func formerPatients(everKept []byte, rows column.Rows) []uint64 {
	former, present := column.ListedPatients(everKept), make(map[uint64]struct{}, len(rows.Patients))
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
