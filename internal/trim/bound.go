package trim

import (
	"fmt"

	"ration/internal/day"
)

// A Bound is the percentage of a year's rows that may be trimmed. It is public.
type Bound int

const (
	// Unknown is the bound of days whose losses were never measured.
	Unknown Bound = 0
	// Default holds until a steward states another bound.
	Default Bound = 2
	// Everything allows any loss.
	Everything Bound = 100

	// FreeRows may be trimmed in any year, so that a few odd rows never stop a small dataset.
	FreeRows = 200
	// YearDays is the length of the periods that are checked.
	YearDays = 365
)

// IsValid reports whether a steward may state the bound.
func (b Bound) IsValid() bool { return Default <= b && b <= Everything }

// Note tells an analyst what the bound means for an answer.
func (b Bound) Note() string {
	if b == Unknown {
		return "Loading may have dropped rows and clamped values, which the intervals leave out. On some of these days that was not measured."
	}
	return fmt.Sprintf("Loading may have dropped or clamped up to %d%% of a year's rows (or %d rows of each source), which the intervals leave out. "+
		"That bound is the whole table's: a subgroup or a shorter period may have lost more.", b, FreeRows)
}

// A Kind is a way to lose data. Each is held to the bound by itself.
type Kind string

// The kinds.
const (
	DroppedRows Kind = "dropped_rows"
	ClampedRows Kind = "clamped_rows"
	// ClampedSum is what clamping took from a column's sum. A few large values can be much of it.
	ClampedSum Kind = "clamped_sum"
)

// An Excess is a loss beyond a bound. It comes from the rows, so it is for stewards alone.
type Excess struct {
	From   day.Day `json:"from"`
	To     day.Day `json:"to"`
	Kind   Kind    `json:"kind" enum:"dropped_rows,clamped_rows,clamped_sum"`
	Column int     `json:"column" doc:"For clamped_sum, the position among the columns of numbers."`
	Rows   int64   `json:"rows" doc:"All that those days were given, by any load."`
	Lost   float64 `json:"lost" doc:"How many of them are lost. For clamped_sum, how many average rows the loss is worth."`
	Bound  Bound   `json:"max_loss" doc:"The percentage that is allowed."`
}

// Percent returns the share that is lost.
func (e *Excess) Percent() float64 { return min(100, 100*e.Lost/float64(e.Rows)) }

// A LoadedDay is a day with its total.
type LoadedDay struct {
	Day day.Day
	*Total
}

// Check returns the worst loss beyond the bound in any year that has one of the changed days, or nil.
// The days are in order, and include every loaded day within a year of a changed one.
//
// A year is the loaded days among any 365 in a row. One that is only a part of another is passed over:
// the first day of a dataset is judged with the 364 after it, and not alone.
func (b Bound) Check(days []LoadedDay, changed day.Range) (worst *Excess) {
	var sums year
	first := 0
	for last, newest := range days {
		sums.add(newest.Total, +1)
		for ; days[first].Day <= newest.Day-YearDays; first++ {
			sums.add(days[first].Total, -1)
		}
		period := day.Range{First: days[first].Day, Last: newest.Day}
		isPart := last+1 < len(days) && days[last+1].Day < period.First+YearDays
		if isPart || period.Intersect(changed).Len() == 0 {
			continue
		}
		loss := sums.largestLoss()
		if loss.Lost > FreeRows && loss.Percent() > float64(b) && (worst == nil || loss.Percent() > worst.Percent()) {
			loss.From, loss.To, loss.Bound = period.First, period.Last, b
			worst = new(loss)
		}
	}
	return worst
}

// A year adds up the totals of a period as it slides along the days.
type year struct {
	rows, dropped, clamped int64
	columns                []struct{ sum, cut float64 }
}

func (y *year) add(total *Total, sign int64) {
	y.rows += sign * (total.stored + total.dropped)
	y.dropped += sign * total.dropped
	y.clamped += sign * total.clamped
	for len(y.columns) < max(len(total.sums), len(total.cuts)) {
		y.columns = append(y.columns, struct{ sum, cut float64 }{})
	}
	// These products are exact, so a processor that fuses them with the addition gets the same bits.
	for i, sum := range total.sums {
		y.columns[i].sum += float64(sign) * float64(sum)
	}
	for i, cut := range total.cuts {
		y.columns[i].cut += float64(sign) * float64(cut)
	}
}

func (y *year) largestLoss() Excess {
	largest := Excess{Kind: DroppedRows, Rows: y.rows, Lost: float64(y.dropped)}
	if y.clamped > y.dropped {
		largest.Kind, largest.Lost = ClampedRows, float64(y.clamped)
	}
	for i, column := range y.columns {
		if worth := column.cut / (column.sum + column.cut) * float64(y.rows); y.clamped > 0 && worth > largest.Lost {
			largest.Kind, largest.Column, largest.Lost = ClampedSum, i, worth
		}
	}
	return largest
}
