package query

import (
	"slices"

	"ration/internal/column"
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
	for _, key := range keys {
		periods = append(periods, key.Periods(dayVariable)...)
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
