package load

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/trim"
)

// ExcessLoss means that a load stopped because the schema's limits or bounds would take too much from some year.
// It holds counts from the rows.
type ExcessLoss struct {
	trim.Excess
	ColumnName string  // of a sum that lost too much
	Groups     []Group // of this file, that lose most
}

func (e *ExcessLoss) Error() string {
	var text strings.Builder
	switch e.Kind {
	case trim.DroppedRows:
		fmt.Fprintf(&text, "rows_per_day and days_per_year would have dropped %.0f of the %d rows", e.Lost, e.Rows)
	case trim.ClampedRows:
		fmt.Fprintf(&text, "the columns' min and max would have clamped %.0f of the %d rows", e.Lost, e.Rows)
	case trim.ClampedSum:
		fmt.Fprintf(&text, "the min and max of %s would have clamped too much of its sum over the %d rows", e.ColumnName, e.Rows)
	}
	fmt.Fprintf(&text, " of %s to %s, counting earlier loads. That is %.1f%%, and answers promise at most %d%%.\n", e.From, e.To, e.Percent(), e.Bound)
	if len(e.Groups) > 0 {
		text.WriteString("These groups of the file lose most:\n")
	}
	for _, group := range e.Groups {
		fmt.Fprintf(&text, "  %s = %q: %d of %d rows (%.1f%%)\n", group.Column, group.Value, group.Dropped+group.Clamped, group.Rows, group.Percent())
	}
	if e.Kind == trim.DroppedRows {
		text.WriteString("Check that no two people share an ID, as they do where two senders each number their own patients.\n")
	}
	fmt.Fprintf(&text, `To keep the data, use a new dataset with wider limits, which "ration dataset draft" proposes. `+
		"To accept the loss, give --max-loss %d%%, which answers will then quote", e.enough())
	return text.String()
}

// enough returns a bound that allows the loss. The bound will be public, so it is coarse.
func (e *ExcessLoss) enough() trim.Bound {
	for _, bound := range []trim.Bound{5, 10, 20, 30, 50, 75, 90} {
		if e.Percent() <= float64(bound) {
			return bound
		}
	}
	return trim.Everything
}

// losses returns what a commit says of the rows that were trimmed. Every day must have been uploaded.
func (l *loader) losses(ticket apitypes.LoadTicket) apitypes.Losses {
	if !ticket.CountsLosses {
		return apitypes.Losses{}
	}
	return apitypes.Losses{Tallies: l.rows.Tallies(), MaxLoss: trim.Bound(l.options.MaxLossPercent)}
}

// findExcess returns the worst loss beyond the bound, or nil. A cluster that is still being upgraded
// keeps no counts, so there the file is judged by itself.
func (l *loader) findExcess(ctx context.Context, ticket apitypes.LoadTicket) (*trim.Excess, error) {
	if ticket.CountsLosses {
		check, err := l.cluster.CheckLosses(ctx, l.dataset, ticket.ID, l.losses(ticket))
		return check.Excess, err
	}
	var days []trim.LoadedDay
	for i, tally := range l.rows.Tallies() {
		days = append(days, trim.LoadedDay{Day: l.days.First + day.Day(i), Total: new(trim.Total{}.Add(tally))})
	}
	return cmp.Or(trim.Bound(l.options.MaxLossPercent), trim.Default).Check(days, l.days), nil
}

// checkLosses returns an *ExcessLoss if the load loses too much.
func (l *loader) checkLosses(ctx context.Context, ticket apitypes.LoadTicket) error {
	found, err := l.findExcess(ctx, ticket)
	if err != nil || found == nil {
		return err
	}
	excess := &ExcessLoss{Excess: *found}
	if excess.Kind == trim.ClampedSum {
		excess.ColumnName = ticket.Schema.Columns[ticket.Schema.NumericColumns()[excess.Column]].Name
	}
	if excess.Groups, err = l.rows.WorstGroups(ctx); err != nil {
		return err
	}
	return excess
}

// worstGroups spares a second pass over a file that loses next to nothing.
func (l *loader) worstGroups(ctx context.Context) (groups []Group, err error) {
	var lost, rows int64
	for _, tally := range l.rows.Tallies() {
		lost, rows = lost+tally.Dropped+tally.Clamped, rows+tally.Stored+tally.Dropped
	}
	const quickRows = 1 << 20 // the pass over these takes a small part of a second
	if lost > 0 && (l.options.DryRun || rows <= quickRows || 100*lost > rows) {
		groups, err = l.rows.WorstGroups(ctx)
	}
	return groups, err
}

func newExcessLoss(table *schema.Schema, found *trim.Excess, groups []Group) *ExcessLoss {
	excess := &ExcessLoss{Excess: *found, Groups: groups}
	if excess.Kind == trim.ClampedSum {
		excess.ColumnName = table.Columns[table.NumericColumns()[excess.Column]].Name
	}
	return excess
}
