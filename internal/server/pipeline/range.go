package pipeline

import (
	"cmp"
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
	first, last, err := statement.Days(dataset.Schema)
	if err != nil {
		return request, false, err
	}
	whole := request
	if whole.From == apitypes.FromWhere && first != nil {
		whole.From = *first
	}
	if whole.To == apitypes.FromWhere && last != nil {
		whole.To = *last
	}
	hasFirst, hasLast := whole.From != apitypes.FromWhere, whole.To != apitypes.FromWhere
	if stopsEarly := request.To == apitypes.FromWhere && readsClock(request); hasFirst != hasLast || hasLast && stopsEarly {
		if loaded := cmp.Or(fixed, loadedDays(dataset, statement)); loaded != nil {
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

// loadedDays returns the first and the last day that all of a statement's dated tables have, or nil if it names none that has any.
func loadedDays(dataset *catalog.Dataset, statement *query.Statement) (loaded *day.Range) {
	for _, name := range statement.Tables() {
		table := dataset.Schema.Table(name[strings.Index(name, ".")+1:])
		if table == nil || table.IsUndated() {
			continue
		}
		if runs := dataset.TableDays(table.Position, day.Range{First: max(expr.FirstDay, dataset.UnretiredDays().First), Last: dataset.Newest}); len(runs) > 0 {
			own := day.Range{First: runs[0].First, Last: runs[len(runs)-1].Last}
			loaded = cmp.Or(loaded, &own)
			*loaded = day.Range{First: max(loaded.First, own.First), Last: min(loaded.Last, own.Last)}
		}
	}
	return loaded
}

// followsTime reports whether a request that was sent under an ID of its client's may have had other days at an earlier try.
// The ID of a connection's job follows from its date and its days.
func (r resolved) followsTime() bool {
	return (r.followsLoads || readsClock(r.asked)) && r.asked.Mark != ledger.ConnectionMark
}
