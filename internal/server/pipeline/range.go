package pipeline

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A request may say "today", or leave one end of its range open. Its first try fixes both: the stored job has the date
// and the whole range, and a retry is compared with the job under those. See journal/postgres-catalog.md.

// Today is what CURRENT_DATE stands for, unless a session has its own zone.
func Today() day.Day { return day.Of(time.Now().UTC()) }

func lacksRange(request apitypes.JobRequest) bool {
	return request.From == apitypes.FromWhere || request.To == apitypes.FromWhere
}

func readsClock(resolved apitypes.JobRequest) bool {
	return slices.ContainsFunc(resolved.Views, syntax.View.IsToday)
}

// withRange fills in the missing ends of a request's range from its query. One that the query leaves open is the end of the loaded days,
// and a query that reads the clock stops there too. For a retry, those are as its job fixed them. After an error, the request is as it was.
func withRange(
	request apitypes.JobRequest, statement *query.Statement, dataset *catalog.Dataset, fixed *day.Range,
) (_ apitypes.JobRequest, followsLoads bool, _ error) {
	if !lacksRange(request) {
		return request, false, nil
	}
	span, err := statement.Days(dataset.Schema)
	if err != nil {
		return request, false, err
	}
	whole := request
	if whole.From == apitypes.FromWhere && span.First != nil {
		whole.From = *span.First
	}
	if whole.To == apitypes.FromWhere && span.Last != nil {
		whole.To = *span.Last
	}
	hasFirst, hasLast := whole.From != apitypes.FromWhere, whole.To != apitypes.FromWhere
	if stopsEarly := request.To == apitypes.FromWhere && readsClock(request); hasFirst != hasLast || hasLast && stopsEarly {
		loaded := fixed
		if fixed == nil {
			loaded = loadedDays(dataset, statement, span.Reads, request)
		}
		if loaded != nil {
			if followsLoads = true; !hasFirst {
				whole.From = min(loaded.First, whole.To)
			}
			if end := max(loaded.Last, whole.From); !hasLast || stopsEarly && end < whole.To {
				whole.To = end
			}
		}
	}
	if lacksRange(whole) {
		advice := "give from and to"
		if columns := statement.DayColumns(dataset.Schema); columns != nil {
			advice += ", or bound " + strings.Join(columns, " and ") + " in WHERE"
		}
		return request, false, apitypes.Errorf(http.StatusBadRequest, CodeNoRange, "say which days to read: %s", advice)
	}
	if err := CheckOrder(whole.Days()); err != nil {
		return request, false, err
	}
	return whole, followsLoads, nil
}

// loadedDays returns the range to which a statement's open ends are cut, or nil if it reads no dated table that has any day.
// That ends where the first table runs out that would be read further. But it keeps each loaded day that the statement names,
// so a job that needs such a day of a table that lacks it is refused.
func loadedDays(dataset *catalog.Dataset, statement *query.Statement, reads []query.TableDays, request apitypes.JobRequest) *day.Range {
	later := reads
	if len(reads) > 1 && readsClock(request) {
		later = readsYearsLater(dataset, statement, request)
	}
	cut, kept := cutRange(dataset, reads, reads, later)
	if kept != nil && *kept != cut { // which is rare, so few statements are bound again
		if written, err := statement.WrittenReads(dataset.Schema); err == nil && len(written) == len(reads) {
			_, kept = cutRange(dataset, reads, written, later)
		}
	}
	return kept
}

// cutRange returns where the tables run out, and that range with the days that are named. An end names none if it is open in written, or is not in later.
func cutRange(dataset *catalog.Dataset, reads, written, later []query.TableDays) (cut day.Range, kept *day.Range) {
	cut, named, hasDays := day.Range{First: expr.FirstDay, Last: expr.LastDay}, day.Range{First: expr.LastDay, Last: expr.FirstDay}, false
	for i, read := range reads {
		table := dataset.Schema.Tables[read.Table]
		runs := dataset.TableDays(read.Table, day.Range{First: max(expr.FirstDay, dataset.UnretiredDays().First), Last: dataset.Newest})
		if table.IsUndated() || len(runs) == 0 {
			continue
		}
		first, last := runs[0].First, runs[len(runs)-1].Last
		if hasDays = true; read.Days.First < first {
			cut.First = max(cut.First, first)
		}
		if read.Days.Last > last {
			cut.Last = min(cut.Last, last)
		}
		if table.HasEvents() && !query.IsOpenEnd(written[i].Days.First) {
			named.First = min(named.First, max(read.Days.First, first))
		}
		isSame := func(other query.TableDays) bool {
			return other.Table == read.Table && other.Days.Last == read.Days.Last
		}
		if !query.IsOpenEnd(written[i].Days.Last) && slices.ContainsFunc(later, isSame) {
			named.Last = max(named.Last, min(read.Days.Last, last))
		}
	}
	if !hasDays {
		return cut, nil
	}
	return cut, &day.Range{First: min(cut.First, named.First), Last: max(cut.Last, named.Last)}
}

// readsYearsLater returns what a statement would read on a later date. An end that is the same there does not follow the clock.
func readsYearsLater(dataset *catalog.Dataset, statement *query.Statement, request apitypes.JobRequest) []query.TableDays {
	const later = 800 // days
	request.Views = slices.Clone(request.Views)
	clock := &request.Views[slices.IndexFunc(request.Views, syntax.View.IsToday)]
	today, _ := day.Parse(clock.SQL) // the statement was read with it
	clock.SQL = (today + later).String()
	statement, err := parse(request, statement.Sharer())
	if err != nil {
		return nil
	}
	reads, _ := statement.Reads(dataset.Schema) // if no day is left, its ends follow the clock
	return reads
}

// followsTime reports whether a request that was sent under an ID of its client's may have had other days at an earlier try.
// The ID of a connection's job follows from its date and its days.
func (r resolved) followsTime() bool {
	return (r.followsLoads || readsClock(r.asked)) && r.asked.Mark != ledger.ConnectionMark
}
