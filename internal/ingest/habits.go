package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// habits are what one file shows of the program that wrote it. They settle the values that have
// two readings. Each file of a folder, or of several that were joined, may be from another program,
// so each is judged alone.
type habits struct {
	firstLine, lastLine int64 // of a run within one file

	numbers   []numberReader // for each field
	midnights []midnights    // for each field
	damage    damage         // of the IDs
}

// midnights counts a date column's timestamps that have an offset. Programs without a type for
// dates store one as midnight UTC, and in America that instant is the evening before.
type midnights struct {
	zoned      int64
	atMidnight int64
	moved      int64 // those at midnight that fall on another day in the schema's zone, as London's do only in summer
	first      doubt
}

func (m *midnights) note(atMidnight, moves bool, line int64, header string, text []byte) {
	m.zoned++
	if atMidnight {
		m.atMidnight++
	}
	if moves {
		m.moved++
		m.first.note(line, header, text)
	}
}

func (m *midnights) merge(other *midnights) {
	m.zoned, m.atMidnight, m.moved = m.zoned+other.zoned, m.atMidnight+other.atMidnight, m.moved+other.moved
	m.first.merge(other.first)
}

func newHabits(l *layout) *habits {
	return &habits{numbers: slices.Repeat([]numberReader{{mark: l.decimalMark}}, len(l.fields)), midnights: make([]midnights, len(l.fields))}
}

func (h *habits) merge(other *habits) {
	h.damage.merge(other.damage)
	for field := range other.midnights {
		h.numbers[field].merge(&other.numbers[field])
		h.midnights[field].merge(&other.midnights[field])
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
	if err := checkOtherMidnights(coders); err != nil {
		return err
	}
	// Files that each have only dates or only times need no other's evidence for --midnight date.
	mixes := func(part *habits) bool { return part.midnights[0].mixed() }
	if layout.ofPatients || plan.options.Midnight == MidnightIsDate && !slices.ContainsFunc(parts, mixes) {
		return nil
	}
	return checkDaysOfMidnights(coders)
}

func (h *habits) check(p *plan, l *layout) error {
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
	if err := h.damage.check(l); err != nil {
		return err
	}
	for field, counted := range h.midnights {
		if err := counted.check(p, l, "that column"); err != nil {
			return err
		}
		if field == 0 && !l.ofPatients {
			continue // checkDaysOfMidnights does the rest
		}
		if err := counted.checkAreDates(p, l); err != nil {
			return err
		}
	}
	return nil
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

// mostly counts the midnights that stay only in a column of nothing else. Beside real times they say nothing of those that move.
func (m *midnights) mostly() bool { return 2*m.moved > m.zoned || m.moved > 0 && !m.mixed() }

func (m *midnights) mixed() bool { return m.moved > 0 && m.atMidnight < m.zoned }

func (m *midnights) check(p *plan, l *layout, among string) error {
	if !m.mostly() || p.options.Midnight != "" {
		return nil
	}
	return fmt.Errorf("%s: %s is %q, and most of %s is at midnight, which is on another day in %s; "+
		"give --midnight date if these stand for the dates as written, or --midnight instant if they are real times",
		l.file.Where(m.first.line), m.first.header, m.first.text, among, p.schema.Day.Zone)
}

// checkAreDates refuses --midnight date where it would move real times.
func (m *midnights) checkAreDates(p *plan, l *layout) error {
	if m.mostly() || m.moved == 0 || p.options.Midnight != MidnightIsDate {
		return nil
	}
	return fmt.Errorf("%s: %s is %q, among real times, and --midnight date would move it to another day; "+
		"export the dates without a time, and leave that flag out", l.file.Where(m.first.line), m.first.header, m.first.text)
}

// checkDaysOfMidnights judges the day's column for each date as written, since a file may have times only
// before or since a change of system. Dates with too few midnights to show a pattern are judged together,
// and so is the one after the last day, if the file may have only its first hours.
func checkDaysOfMidnights(coders []*coder) error {
	plan, layout, days := coders[0].plan, coders[0].layout, map[day.Day]*midnights{}
	for _, coder := range coders {
		for of, counted := range coder.midnightsOn {
			days[of] = cmp.Or(days[of], &midnights{})
			days[of].merge(counted)
		}
	}
	_, goesOn := days[plan.options.Days.Last+2]
	delete(days, plan.options.Days.Last+2)
	var rest midnights
	for _, of := range slices.Sorted(maps.Keys(days)) {
		counted := days[of]
		if counted.moved < fewRows && (counted.moved == 0 || counted.mostly()) || of > plan.options.Days.Last && !goesOn {
			rest.merge(counted)
			continue
		}
		if err := cmp.Or(counted.check(plan, layout, "that date"), counted.checkAreDates(plan, layout)); err != nil {
			return err
		}
	}
	return rest.checkAreDates(plan, layout)
}

// fieldOn is the position of a field, and a date as it is written there.
type fieldOn struct {
	field int
	date  day.Day
}

// checkOtherMidnights judges each date of the columns that are not the day's. As a whole they have mostly
// real times, or another check has stopped the load, so --midnight date would be refused.
func checkOtherMidnights(coders []*coder) error {
	plan, layout, dates := coders[0].plan, coders[0].layout, map[fieldOn]*midnights{}
	if plan.options.Midnight != "" {
		return nil
	}
	for _, coder := range coders {
		for on, counted := range coder.otherMidnights {
			dates[on] = cmp.Or(dates[on], &midnights{})
			dates[on].merge(counted)
		}
	}
	var first doubt
	for _, counted := range dates {
		if counted.moved >= fewRows && counted.mostly() {
			first.merge(counted.first)
		}
	}
	if first.line == 0 {
		return nil
	}
	return fmt.Errorf("%s: %s is %q, and most of that date is at midnight, which is on another day in %s; "+
		"export these without a time if they stand for the dates as written, or give --midnight instant if they are real times",
		layout.where(first.line), first.header, first.text, plan.schema.Day.Zone)
}
