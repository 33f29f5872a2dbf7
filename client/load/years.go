package load

import (
	"cmp"
	"context"
	"strings"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
)

// offerYears has a load of lasting spans send every day that its table has. The node covers those that it needs.
func (l *loader) offerYears(stored client.Dataset, declared *client.Table) {
	if _, _, lasts := declared.Ends(); !lasts {
		return
	}
	l.named = &apitypes.Span{From: l.days.First, To: l.days.Last}
	loaded := stored.LoadedTables[declared.Name]
	if len(stored.Schema.Tables) == 1 {
		loaded = stored.Loaded
	}
	for _, span := range loaded {
		l.days = day.Range{First: min(l.days.First, span.From), Last: max(l.days.Last, span.To)}
	}
	l.options.From, l.options.To = l.days.First, l.days.Last
}

// beginWithMoreYears is for a source's token whose days were refused. It can't know which days are needed, since it
// is shown those of dismissed loads too. A steward can, and gets the refusal.
func (l *loader) beginWithMoreYears(ctx context.Context, refusal error) (none apitypes.LoadTicket, _ error) {
	if !l.days.First.IsNewYear() {
		return none, refusal
	}
	stored, err := l.cluster.DatasetToLoad(ctx, l.dataset)
	if err != nil {
		return none, refusal
	}
	for _, declared := range stored.Schema.Tables {
		if len(stored.Schema.Tables) == 1 || strings.EqualFold(declared.Name, cmp.Or(l.options.Table, stored.Name)) {
			l.offerYears(stored, declared)
		}
	}
	if ticket, err := l.begin(ctx); err == nil && ticket.TakesNamedDays && !ticket.SeesCounts {
		return ticket, nil
	}
	return none, refusal
}

// skipUncovered counts a report's rows outside some days as those of other days.
func (l *loader) skipUncovered(report *Report, covered day.Range) {
	report.From, report.To = covered.First, covered.Last
	for _, rows := range l.files() {
		for i, count := range rows.Counts() {
			if !covered.Contains(l.days.First + day.Day(i)) {
				report.OtherDays += int64(count)
			}
		}
	}
}
