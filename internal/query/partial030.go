package query

import (
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// This file has the marks of samplers 1 and 2, which partial.go replaces. Do not mend it: jobs that
// were charged under those samplers must keep their bytes.

// periods030 finds the periods that the range cuts short, as those samplers did.
type periods030 struct {
	draft
	sideSearch
}

// marksAsBefore reports whether the older rule marks exactly these rows, so that its answers can be reused.
func (p *periods030) marksAsBefore(rows answer.PartialRows) bool {
	values := make([]expr.Value, p.FirstSlot()+p.result.Slots)
	var agree func(dimensions []answer.Dimension, cut answer.RangeEnds) bool
	agree = func(dimensions []answer.Dimension, cut answer.RangeEnds) bool {
		if len(dimensions) == 0 {
			return rows.Has(values) == (cut != 0)
		}
		d := &dimensions[0]
		if d.CutEnds == nil && !slices.Contains(rows.Slots, d.Slots[0]) {
			return agree(dimensions[1:], cut)
		}
		for group := range d.Key.Groups {
			p.spend(nowhere, 1+len(d.Slots))
			if p.result.LoadKeys(d, values, group); !agree(dimensions[1:], cut&d.EndsReached(group)) {
				return false
			}
		}
		return true
	}
	return p.result.CutEnds == 0 && len(rows.Names) == 0 || agree(p.result.Dimensions, p.result.CutEnds)
}

// cutPeriods returns the scanned days of the week, month or year that reaches past each end of
// the range, if one does. A row is partial if each of its keys allows some day of one such period.
func (p *periods030) cutPeriods(keys []*expr.Node, where *expr.Node) (cut [2]scan.Span) {
	p.sideSearch = sideSearch{maxSteps, &p.pauser}
	dated := slices.DeleteFunc(slices.Clone(keys), func(key *expr.Node) bool { return key.Reads != domain.Day })
	atFirst, atLast := p.periodsAt(p.TableDays.First, keys, dated), p.periodsAt(p.TableDays.Last, keys, dated)

	lastCode := p.LastCode(domain.Day)
	if days := p.daysOfCutPeriod(atFirst, dated, where, int64(p.TableDays.First), 1); days > 0 {
		p.result.CutEnds, cut[0] = p.result.CutEnds|answer.FirstEnd, scan.Span{Last: days - 1}
		p.note("%s", cutNotes(p.TableDays, answer.FirstEnd)[0])
	}
	if days := p.daysOfCutPeriod(atLast, dated, where, int64(p.TableDays.Last), -1); days > 0 {
		p.result.CutEnds, cut[1] = p.result.CutEnds|answer.LastEnd, scan.Span{First: lastCode + 1 - days, Last: lastCode}
		p.note("%s", cutNotes(p.TableDays, answer.LastEnd)[0])
	}
	return cut
}

// periodsAt returns the parts of the keys that name the period at one end. Those in dated read the date alone.
func (p *periods030) periodsAt(end day.Day, keys, dated []*expr.Node) (periods []*expr.Node) {
	for _, key := range partsOfDate(keys) {
		parts := key.Periods(domain.Day)
		if parts == nil {
			if part := key.Find(func(n *expr.Node) bool { return p.actsAsPeriod(n, end) }); part != nil {
				parts = append(parts, part)
			}
		}
		periods = append(periods, parts...)
	}
	first := dated // the period under sampler 1
	if !slices.ContainsFunc(first, isPeriodic) {
		first = nil
	}
	byDate := slices.ContainsFunc(dated, func(key *expr.Node) bool { return key.Op == expr.Variable }) // then no row is cut short
	if periods == nil || byDate || slices.Equal(periods, first) {
		return first
	}
	p.rules.ChangedIn(expr.Sampler030)
	if !p.rules.Has(expr.Sampler030) {
		return first
	}
	return periods
}

// partsOfDate returns the largest parts of some keys that read the date alone. It leaves out those in
// a difference with another column, such as the year less the age, which is no period.
func partsOfDate(keys []*expr.Node) (parts []*expr.Node) {
	for _, key := range keys {
		if key.Reads == domain.Day {
			parts = append(parts, key)
		} else if key.Reads == expr.ManyVariables && key.Function != expr.Minus {
			parts = append(parts, partsOfDate(key.Args)...)
		}
	}
	return parts
}

func isPeriodic(key *expr.Node) bool {
	return key.Find(func(n *expr.Node) bool { return n.Function != nil && n.Function.Periodic }) != nil
}

// actsAsPeriod reports whether, around one end of the range, an expression has one value for just a
// week, month, quarter or year. That finds periods which are made from a date's text, or by arithmetic.
func (p *periods030) actsAsPeriod(n *expr.Node, end day.Day) bool {
	valueOn := func(d day.Day) expr.Value {
		p.values[domain.Day] = expr.Whole(int64(d))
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
		return d == next && p.searchSteps >= 0
	}
	around := func(d day.Day) bool {
		year, month, _ := d.Time().Date()
		return slices.ContainsFunc([]day.Day{0, 1, 2, 3, 4, 5, 6}, func(back day.Day) bool { return holdsFor(d-back, d-back+7) }) ||
			slices.ContainsFunc([]time.Month{1, 3, 12}, func(months time.Month) bool {
				start := month - (month-1)%months
				return holdsFor(day.Date(year, start, 1), day.Date(year, start+months, 1))
			})
	}
	return p.searchSteps >= 0 && n.Reads == domain.Day && n.Op != expr.Variable && n.Type != expr.Boolean && around(end)
}

// weekdays is a set of the remainders of day numbers by 7.
type weekdays uint8

const everyWeekday weekdays = 1<<7 - 1

func weekdayOf(dayNumber int64) weekdays { return 1 << ((dayNumber%7 + 7) % 7) }

// weekdaysFor returns the weekdays on which a condition may have some truth. Only a test that comes out the same in
// each of the five weeks around a day rules any out, so neither a holiday nor the end of a range does.
func (p *periods030) weekdaysFor(n *expr.Node, truth expr.Truths, near int64) weekdays {
	switch {
	case n == nil || n.Reads != domain.Day && n.Reads != expr.ManyVariables:
		return everyWeekday
	case n.Function == expr.Not:
		return p.weekdaysFor(n.Args[0], truth.Negated(), near)
	case n.Op == expr.And || n.Op == expr.Or:
		inAll, inAny := everyWeekday, weekdays(0)
		for _, arg := range n.Args {
			days := p.weekdaysFor(arg, truth, near)
			inAll, inAny = inAll&days, inAny|days
		}
		if (n.Op == expr.And) == (truth == expr.True) {
			return inAll
		}
		return inAny
	}
	const daysAround = 17
	var may, mayNot weekdays
	ranges := slices.Repeat([]expr.Range{{HasValue: true, HasNull: true}}, len(p.ranges))
	for d := near - daysAround; d <= near+daysAround; d++ {
		if !p.maySearch(n.Size) {
			return everyWeekday
		}
		if ranges[domain.Day] = expr.Only(expr.Whole(d)); n.Bound(ranges).Truths()&truth != 0 {
			may |= weekdayOf(d)
		} else {
			mayNot |= weekdayOf(d)
		}
	}
	if may == 0 || may&mayNot != 0 {
		return everyWeekday
	}
	return may
}

// daysOfCutPeriod counts the scanned days of the period at one end. It returns 0 unless one of their
// rows lacks a day of that period, on a weekday that WHERE wants.
func (p *periods030) daysOfCutPeriod(periods, dated []*expr.Node, where *expr.Node, end, inwards int64) (days uint32) {
	if len(periods) == 0 {
		return 0
	}
	valuesOn := func(dayNumber int64, parts []*expr.Node) (values []expr.Value) {
		p.values[domain.Day] = expr.Whole(dayNumber)
		for _, part := range parts {
			values = append(values, part.Eval(p.values))
		}
		return values
	}
	periodOn := func(dayNumber int64) []expr.Value {
		for _, period := range periods {
			p.spend(period, period.Size)
		}
		return valuesOn(dayNumber, periods)
	}
	const longestPeriod = 371
	outside := periodOn(end - inwards)
	for days < min(p.Size(domain.Day), longestPeriod) && slices.Equal(outside, periodOn(end+inwards*int64(days))) {
		days++
	}
	if days == 0 {
		return 0
	}

	steps := 0
	for _, part := range slices.Concat(periods, dated) {
		steps += part.Size
	}
	var rows [][]expr.Value
	for i := int64(0); i < int64(days) && p.maySearch(steps); i++ {
		rows = append(rows, valuesOn(end+inwards*i, dated))
	}
	wanted := p.weekdaysFor(where, expr.True, end)
	for d := end - inwards; p.maySearch(steps + len(rows)); d -= inwards {
		if !slices.Equal(outside, valuesOn(d, periods)) {
			p.rules.ChangedIn(expr.Sampler030)
			if p.rules.Has(expr.Sampler030) {
				return 0
			}
			break
		}
		row := valuesOn(d, dated)
		if wanted&weekdayOf(d) != 0 && slices.ContainsFunc(rows, func(other []expr.Value) bool { return slices.Equal(row, other) }) {
			break
		}
	}
	return days
}

// markGroups notes which groups of a dimension can have rows on the cut days at each end.
func (p *periods030) markGroups(d *answer.Dimension, cut [2]scan.Span) {
	mark := func(group uint32, days ...scan.Span) {
		for i, end := range []answer.RangeEnds{answer.FirstEnd, answer.LastEnd} {
			if intersection(days, cut[i:i+1]) != nil {
				d.CutEnds[group] |= end
			}
		}
	}
	if p.result.CutEnds == 0 || d.Key.Cases == nil && (d.Key.Column != scan.DayColumn || d.Key.Bands == nil) || d.Key.Cases != nil && !p.rules.Has(expr.Sampler030) {
		return
	}
	d.CutEnds = make([]answer.RangeEnds, d.Key.Groups)
	for _, c := range d.Key.Cases {
		mark(c.Group, p.allowed(c.When, domain.Day)...)
	}
	for _, band := range d.Key.Bands {
		width := band.Width
		if width == 0 {
			width = band.Last - band.First + 1
		}
		for first := band.First; first <= band.Last; first += width {
			mark(band.Group+(first-band.First)/width, scan.Span{First: first, Last: min(first+width-1, band.Last)})
		}
	}
}
