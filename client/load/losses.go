package load

import (
	"fmt"
	"strings"

	"ration/internal/schema"
	"ration/internal/trim"
)

// ExcessLoss means that a load stopped because the schema's limits or bounds would take too much from some year.
// It holds counts from the rows.
type ExcessLoss struct {
	trim.Excess
	ColumnName   string  // of a sum that lost too much
	Groups       []Group // of this file, that lose most
	restoresSome bool
	rowLimits    string // the names of the table's
}

func (e *ExcessLoss) Error() string {
	const acceptLoss = "To accept the loss, give --max-loss %d%%, which answers will then quote"
	var text strings.Builder
	switch e.Kind {
	case trim.DroppedRows:
		fmt.Fprintf(&text, "%s and days_per_year would have dropped %.0f of the %d rows", e.rowLimits, e.Lost, e.Rows)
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
	if e.Kind == trim.DroppedRows && e.restoresSome {
		fmt.Fprintf(&text, "With --restore some, each lost day counts against every patient, for good. First mount any disk that may still have those days. "+
			"Don't load them into another dataset, which would give their patients a second cap. "+acceptLoss, e.enough())
		return text.String()
	}
	if e.Kind == trim.DroppedRows {
		text.WriteString("Check that no two people share an ID, as they do where two senders each number their own patients.\n")
	}
	fmt.Fprintf(&text, `To keep the data, use a new dataset with wider limits, which "ration dataset draft" proposes. `+acceptLoss, e.enough())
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

func newExcessLoss(table *schema.Schema, found *trim.Excess, groups []Group, restoresSome bool) *ExcessLoss {
	excess := &ExcessLoss{Excess: *found, Groups: groups, restoresSome: restoresSome, rowLimits: "rows_per_day"}
	if table.SpanDays() {
		excess.rowLimits = "the limits on rows"
	}
	if excess.Kind == trim.ClampedSum {
		excess.ColumnName = table.Columns[table.NumericColumns()[excess.Column]].Name
	}
	return excess
}
