package query

import (
	"slices"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/query/expr"
)

// ends is a set of the two ends of a range of days.
type ends uint8

const (
	firstEnd ends = 1 << iota
	lastEnd
)

// cutPeriods returns the scanned days of the week, month or year that reaches past each end of
// the range, if one does. A row is partial if each of its keys allows some day of one such period.
func (p *planner) cutPeriods(keys []*expr.Node) (cut [2]column.Span) {
	var periods []*expr.Node
	p.noteSteps = maxSteps
	for _, key := range keys {
		parts := key.Periods(dayVariable)
		if parts == nil {
			if part := key.Find(p.actsAsPeriod); part != nil {
				parts = append(parts, part)
			}
		}
		periods = append(periods, parts...)
	}
	// Under sampler 1, the period was the tuple of the keys that read the date alone.
	first := slices.DeleteFunc(slices.Clone(keys), func(key *expr.Node) bool { return key.Reads != dayVariable })
	isDate := func(key *expr.Node) bool { return key.Op == expr.Variable }
	byDate := slices.ContainsFunc(first, isDate) // then no row is cut short
	if !slices.ContainsFunc(first, isPeriodic) {
		first = nil
	}
	if periods == nil || byDate || !slices.Equal(periods, first) && !p.revise() {
		periods = first
	}
	if len(periods) == 0 {
		return cut
	}

	lastCode := p.lastCode(dayVariable)
	if days := p.daysOfCutPeriod(periods, int64(p.Days.First), 1); days > 0 {
		p.cutEnds, cut[0] = p.cutEnds|firstEnd, column.Span{Last: days - 1}
		p.note("The first period is partial: its days before %v are not counted.", p.Days.First)
	}
	if days := p.daysOfCutPeriod(periods, int64(p.Days.Last), -1); days > 0 {
		p.cutEnds, cut[1] = p.cutEnds|lastEnd, column.Span{First: lastCode + 1 - days, Last: lastCode}
		p.note("The last period is partial: its days after %v are not counted.", p.Days.Last)
	}
	return cut
}

func isPeriodic(key *expr.Node) bool {
	return key.Find(func(n *expr.Node) bool { return n.Function != nil && n.Function.Periodic }) != nil
}

// actsAsPeriod reports whether, around both ends of the range, an expression has one value for just a
// week, month, quarter or year. That finds periods which are made from a date's text, or by arithmetic.
func (p *planner) actsAsPeriod(n *expr.Node) bool {
	valueOn := func(d day.Day) expr.Value {
		p.values[dayVariable] = expr.Whole(int64(d))
		return n.Eval(p.values)
	}
	holdsFor := func(first, next day.Day) bool {
		if !p.maySearch(3*n.Size) || valueOn(first-1) == valueOn(first) {
			return false
		}
		d, value := first+1, valueOn(first)
		for d <= next && p.maySearch(n.Size) && valueOn(d) == value {
			d++
		}
		return d == next && p.noteSteps >= 0
	}
	around := func(d day.Day) bool {
		year, month, _ := d.Time().Date()
		return slices.ContainsFunc([]day.Day{0, 1, 2, 3, 4, 5, 6}, func(back day.Day) bool { return holdsFor(d-back, d-back+7) }) ||
			slices.ContainsFunc([]time.Month{1, 3, 12}, func(months time.Month) bool {
				start := month - (month-1)%months
				return holdsFor(day.Date(year, start, 1), day.Date(year, start+months, 1))
			})
	}
	return p.noteSteps >= 0 && n.Reads == dayVariable && n.Op != expr.Variable && n.Type != expr.Boolean && around(p.Days.First) && around(p.Days.Last)
}

// skippedWeekdays counts the days just past one end whose weekday WHERE rules out all through the range.
// No period has those, so none is short for lack of them.
func (p *planner) skippedWeekdays(inwards int64) (days int64) {
	size := int64(p.size(dayVariable))
	if size < 3*7 { // a shorter range may lack a weekday for its holidays alone
		return 0
	}
	var counted [7]bool // by days from the end
	for _, span := range p.allowed(p.where, dayVariable) {
		for code := int64(span.First); code <= min(int64(span.Last), int64(span.First)+6); code++ {
			if inwards > 0 {
				counted[code%7] = true
			} else {
				counted[(size-1-code)%7] = true
			}
		}
	}
	for days < 6 && !counted[6-days] {
		days++
	}
	return days
}

// daysOfCutPeriod counts the scanned days of the period at one end, or returns 0 if the period stops there too.
func (p *planner) daysOfCutPeriod(periods []*expr.Node, end, inwards int64) (days uint32) {
	valuesOn := func(dayNumber int64) (values []expr.Value) {
		p.values[dayVariable] = expr.Whole(dayNumber)
		for _, period := range periods {
			p.spend(period, period.Size)
			values = append(values, period.Eval(p.values))
		}
		return values
	}
	const longestPeriod = 371
	outside := valuesOn(end - inwards)
	for days < min(p.size(dayVariable), longestPeriod) && slices.Equal(outside, valuesOn(end+inwards*int64(days))) {
		days++
	}
	if skipped := p.skippedWeekdays(inwards); days > 0 && skipped > 0 && !slices.Equal(outside, valuesOn(end-inwards*(1+skipped))) && p.revise() {
		return 0
	}
	return days
}

// markGroups notes which groups of a dimension can have rows on the cut days at each end.
func (p *planner) markGroups(d *dimension, cut [2]column.Span) {
	mark := func(group uint32, days ...column.Span) {
		for i, end := range []ends{firstEnd, lastEnd} {
			if intersection(days, cut[i:i+1]) != nil {
				d.reaches[group] |= end
			}
		}
	}
	if p.cutEnds == 0 || d.key.Cases == nil && (d.key.Column != column.DayColumn || d.key.Bands == nil) || d.key.Cases != nil && p.sampler == 1 {
		return
	}
	d.reaches = make([]ends, d.key.Groups)
	for _, c := range d.key.Cases {
		mark(c.Group, p.allowed(c.When, dayVariable)...)
	}
	for _, band := range d.key.Bands {
		width := band.Width
		if width == 0 {
			width = band.Last - band.First + 1
		}
		for first := band.First; first <= band.Last; first += width {
			mark(band.Group+(first-band.First)/width, column.Span{First: first, Last: min(first+width-1, band.Last)})
		}
	}
}
