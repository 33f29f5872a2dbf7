package ingest

import (
	"fmt"
	"slices"
)

// habits are what one file shows of the program that wrote it. They settle the values that have
// two readings. Each file of a folder, or of several that were joined, may be from another program,
// so each is judged alone.
type habits struct {
	firstLine, lastLine int64 // of a run within one file

	numbers   numberReader
	midnights []midnights // for each field
	exponents exponents
}

// midnights counts a date column's timestamps that have an offset. Programs without a type for
// dates store one as midnight UTC, and in America that instant is the evening before.
type midnights struct {
	zoned int64
	moved int64 // those at midnight that fall on another day in the schema's zone
	first doubt
}

func newHabits(l *layout) *habits {
	return &habits{numbers: numberReader{mark: l.decimalMark}, midnights: make([]midnights, len(l.fields))}
}

func (h *habits) merge(other *habits) {
	h.numbers.merge(&other.numbers)
	h.exponents.merge(other.exponents)
	for field, counted := range other.midnights {
		total := &h.midnights[field]
		total.zoned, total.moved = total.zoned+counted.zoned, total.moved+counted.moved
		total.first.merge(counted.first)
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
	return nil
}

func (h *habits) check(p *plan, l *layout) error {
	if open := h.numbers.settle(); open.line != 0 {
		return fmt.Errorf("%s: %s is %s, where the mark could set off thousands or a fraction; give %s point or %[4]s comma%s",
			l.file.Where(open.line), open.header, open.text, l.flag("decimal-mark"), h.numbers.contradiction())
	}
	if open := h.exponents.settle(); open.line != 0 {
		return fmt.Errorf("%s: %s is %q, %w", l.file.Where(open.line), open.header, open.text, errDoubtful)
	}
	for _, counted := range h.midnights {
		first, mostly := counted.first, 2*counted.moved > counted.zoned
		switch {
		case mostly && p.options.Midnight == "":
			return fmt.Errorf("%s: %s is %q, and most of that column is at midnight, which is on another day in %s; "+
				"give --midnight date if these stand for the dates as written, or --midnight instant if they are real times",
				l.file.Where(first.line), first.header, first.text, p.schema.Day.Zone)
		case !mostly && counted.moved > 0 && p.options.Midnight == MidnightIsDate:
			return fmt.Errorf("%s: %s is %q, among real times, and --midnight date would move it to another day; "+
				"export the dates without a time, and leave that flag out", l.file.Where(first.line), first.header, first.text)
		}
	}
	return nil
}
