package ingest

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"ration/internal/schema"
)

// habits are what one file shows of the program that wrote it. They settle the values that have
// two readings. Each file of a folder, or of several that were joined, may be from another program,
// so each is judged alone.
type habits struct {
	firstLine, lastLine int64 // of a run within one file
	rows                int64 // of the runs that were merged into these

	numbers   []numberReader // for each field
	midnights []midnights    // for each field
	evenDates []evenDates    // for each field
	damage    []damage       // for each field, and then for the patients' IDs
}

func newHabits(l *layout) *habits {
	fields := len(l.fields)
	return &habits{
		numbers: slices.Repeat([]numberReader{{mark: l.decimalMark}}, fields), midnights: make([]midnights, fields),
		evenDates: make([]evenDates, fields), damage: make([]damage, fields+1),
	}
}

func (h *habits) merge(other *habits) {
	h.rows += other.lastLine - other.firstLine + 1
	for field := range other.damage {
		h.damage[field].merge(&other.damage[field])
	}
	for field := range other.midnights {
		h.numbers[field].merge(&other.numbers[field])
		h.midnights[field].merge(&other.midnights[field])
		h.evenDates[field].merge(&other.evenDates[field])
	}
}

// partStarts returns the line on which each file starts, also where files were joined.
func partStarts(coders []*coder) []int64 {
	starts := coders[0].layout.file.Starts()
	for _, coder := range coders {
		starts = append(starts, coder.headers...)
	}
	slices.Sort(starts)
	return starts
}

// checkHabits refuses a value that its own file leaves in doubt.
func checkHabits(coders []*coder) error {
	plan, layout, starts := coders[0].plan, coders[0].layout, partStarts(coders)
	parts := make([]*habits, len(starts))
	for i := range parts {
		parts[i] = newHabits(layout)
	}
	for _, coder := range coders {
		for _, run := range coder.runs {
			after, _ := slices.BinarySearch(starts, run.firstLine+1)
			parts[after-1].merge(run)
		}
	}
	for _, part := range parts {
		if err := part.check(plan, layout); err != nil {
			return err
		}
	}
	return cmp.Or(checkEvenDates(plan, layout, parts), checkDaysOfMidnights(coders, parts))
}

func (h *habits) check(p *plan, l *layout) error {
	h.trustLiteralPoints(l)
	all := numberReader{mark: l.decimalMark}
	for field := range h.numbers {
		all.merge(&h.numbers[field])
	}
	if err := all.check(l); err != nil {
		return err
	}
	for field, numbers := range h.numbers {
		if numbers.mark == 0 && !numbers.commaInDoubt && isFarBelowThousands(l.fields[field].column) {
			continue
		}
		if err := numbers.check(l); err != nil {
			return err
		}
	}
	for _, damage := range slices.Backward(h.damage) {
		if err := damage.check(l); err != nil {
			return err
		}
	}
	for field := range h.midnights {
		if err := h.midnights[field].checkColumn(p, l, field); err != nil {
			return err
		}
	}
	return nil
}

// trustLiteralPoints ends the doubt about 1.234 in a literal column, unless some number of the file has a comma.
func (h *habits) trustLiteralPoints(l *layout) {
	if l.decimalMark == ',' || slices.ContainsFunc(h.numbers, func(r numberReader) bool { return r.sawComma || r.commaInDoubt }) {
		return
	}
	for i, f := range l.fields {
		if f.column != nil && f.column.Literal {
			h.numbers[i].doubtful = doubt{}
		}
	}
}

func (r *numberReader) check(l *layout) error {
	open := r.settle()
	if open.line == 0 {
		return nil
	}
	return fmt.Errorf("%s: %s is %s, where the mark could set off thousands or a fraction; give %s point or %[4]s comma%s",
		l.file.Where(open.line), open.header, open.text, l.flag("decimal-mark"), r.contradiction())
}

// isFarBelowThousands reports whether a column's bounds speak against reading 1.015 as 1015, so that other columns may show its mark.
func isFarBelowThousands(column *schema.Column) bool {
	const most = 100
	return column != nil && float64(max(column.Max, -column.Min)) <= most*math.Pow10(column.Places)
}
