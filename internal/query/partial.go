package query

import (
	"fmt"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
)

// A row is partial if one period has days that belong in the row both inside the range and outside it.
//
// A period is a run of days on which some part of a key keeps its value: a month, a season, a bin of
// ten days. Periods are found by evaluating the keys, so it does not matter how they are written. For
// example, take GROUP BY year, is_winter up to 30 September. The year has winter days in January, inside
// the range, and in October, outside it, so that row is partial. See journal/partial-periods.md.

const (
	// longestPeriodDays bounds a period on each side of an end of the range. A longer run, such as all days after a date, is no period.
	longestPeriodDays = 5 * 366
	// calendarDays is the 28 years after which dates have the same weekdays again.
	calendarDays    = 28*365 + 7
	maxPartialSteps = 4 * maxSteps

	mayBePartialNote = "Rows near either end of the range may be partial, even if they are not marked: the keys have too many cases to tell."
)

// cutNotes returns the notes which say that periods are cut short at some ends.
func cutNotes(days day.Range, cut answer.RangeEnds) (notes []string) {
	if cut&answer.FirstEnd != 0 {
		notes = append(notes, fmt.Sprintf("The first period is partial: its days before %v are not counted.", days.First))
	}
	if cut&answer.LastEnd != 0 {
		notes = append(notes, fmt.Sprintf("The last period is partial: its days after %v are not counted.", days.Last))
	}
	return notes
}

// markPartialRows finds the partial rows, and puts them in place of those that the older samplers mark.
func (p *planner) markPartialRows(keys []*expr.Node, where *expr.Node) {
	if !slices.ContainsFunc(keys, readsDay) {
		return
	}
	s := periodSearch{draft: p.draft(), condition: where, rows: answer.PartialRows{Names: map[string]bool{}}, kinds: map[day.Day]string{}, periods: map[period]periodDays{}}
	finished := p.search(maxPartialSteps, func() { s.run(keys) })
	unchanged := false
	p.search(maxPartialSteps, func() {
		unchanged = finished && s.cut == p.result.CutEnds && (&periods030{draft: s.draft}).marksAsBefore(s.rows)
	})
	if !unchanged {
		p.rules.ChangedIn(expr.Sampler040)
	}
	if !p.rules.Has(expr.Sampler040) {
		return
	}
	older := cutNotes(p.Days, p.result.CutEnds)
	p.Notes = append(slices.DeleteFunc(p.Notes, func(note string) bool { return slices.Contains(older, note) }), cutNotes(p.Days, s.cut)...)
	if p.result.PartialRows = s.rows; !finished {
		p.note(mayBePartialNote)
	}
}

func readsDay(n *expr.Node) bool {
	return n.Reads == domain.Day || n.Reads == expr.ManyVariables && slices.ContainsFunc(n.Args, readsDay)
}

// periodSearch looks for the periods that reach over an end of the range.
type periodSearch struct {
	draft
	condition *expr.Node // WHERE, or nil

	keys      []*expr.Node // that decide whether a row is partial
	parts     []*expr.Node // of the keys: all that read the day
	dateParts []*expr.Node // of the keys: the largest that read nothing else

	kinds   map[day.Day]string    // see kindOf
	periods map[period]periodDays // see daysOf

	rows answer.PartialRows
	cut  answer.RangeEnds
}

// run searches once for each case of the other columns in the keys, since they can shift a date, as in visit_date + stay.
func (s *periodSearch) run(keys []*expr.Node) {
	dated := slices.DeleteFunc(slices.Clone(keys), func(key *expr.Node) bool { return !readsDay(key) || key.Find(s.isYearOfBirth) != nil })
	shifts := singleParts(dated...)
	for i, key := range keys {
		if slices.Contains(dated, key) || slices.ContainsFunc(shifts, func(part *expr.Node) bool { return part.Reads == key.Reads }) {
			s.keys, s.rows.Slots = append(s.keys, key), append(s.rows.Slots, s.result.KeySlot(i))
			s.addParts(key)
		}
	}
	var columnParts []*expr.Node
	for _, part := range singleParts(s.keys...) {
		if part.Reads == domain.Day {
			s.dateParts = append(s.dateParts, part)
		} else {
			columnParts = append(columnParts, part)
		}
	}
	s.forEachWantedCase(columnParts, func() {
		s.markEnd(answer.FirstEnd, s.TableDays.First, -1)
		s.markEnd(answer.LastEnd, s.TableDays.Last, 1)
	})
	for _, part := range s.parts {
		if shiftsDate(part) {
			s.markOverlap(part, columnParts, answer.FirstEnd, s.TableDays.First, -1)
			s.markOverlap(part, columnParts, answer.LastEnd, s.TableDays.Last, 1)
		}
	}
}

// shiftsDate reports whether n is a date of which several arguments vary, as in visit_date + stay.
func shiftsDate(n *expr.Node) bool {
	varying := slices.DeleteFunc(slices.Clone(n.Args), func(arg *expr.Node) bool { return arg.Op == expr.Constant })
	return n.Type == expr.Date && n.Reads == expr.ManyVariables && len(varying) > 1
}

// forEachWantedCase is forEachCase, less the cases that WHERE rules out on every day.
func (s *periodSearch) forEachWantedCase(parts []*expr.Node, visit func()) {
	if s.condition == nil || parts == nil {
		s.forEachCase(parts, visit)
		return
	}
	tests := slices.DeleteFunc(singleParts(s.condition), func(test *expr.Node) bool {
		return !slices.ContainsFunc(parts, func(part *expr.Node) bool { return part.Reads == test.Reads })
	})
	ranges := s.unknownRow()
	s.forEachCase(slices.Concat(parts, tests), func() {
		for _, part := range parts {
			ranges[part.Reads] = expr.Only(s.values[part.Reads])
		}
		if s.spend(s.condition, s.condition.Size); s.condition.Bound(ranges).Truths()&expr.True != 0 {
			visit()
		}
	})
}

// unknownRow returns a range for each variable that allows it any value.
func (s *periodSearch) unknownRow() []expr.Range {
	return slices.Repeat([]expr.Range{{HasValue: true, HasNull: true}}, s.FirstSlot())
}

// markOverlap marks the rows whose shifted date a day outside the range also reaches, by another shift. For example, the
// first days of visit_date + stay lack the long stays that began before the range, though no run of days is cut.
func (s *periodSearch) markOverlap(date *expr.Node, columnParts []*expr.Node, end answer.RangeEnds, edge, outwards day.Day) {
	// distance grows outwards. It is NaN for a NULL date, so that every comparison fails.
	distance := func(d day.Day) float64 {
		if value := s.on(d, date); !value.IsNull() {
			return value.Float() * float64(outwards)
		}
		return math.NaN()
	}
	forEachMovingCase := func(visit func()) {
		s.forEachWantedCase(columnParts, func() {
			if distance(edge+outwards) < distance(edge+outwards*calendarDays) {
				visit()
			}
		})
	}
	innermost, outermost := math.Inf(1), math.Inf(-1)
	forEachMovingCase(func() {
		reached := distance(edge + outwards)
		innermost, outermost = min(innermost, reached), max(outermost, reached)
	})
	if innermost >= outermost { // every row is shifted alike
		return
	}
	rowAndDate, missing := append(slices.Clone(s.keys), date), map[string]bool{}
	forEachMovingCase(func() {
		for d := edge + outwards; distance(d) < outermost; d += outwards {
			missing[s.nameOn(d, rowAndDate)] = true
		}
	})
	forEachMovingCase(func() {
		for d := edge; s.TableDays.Contains(d) && distance(d) >= innermost; d -= outwards {
			name := s.nameOn(d, rowAndDate)
			if !missing[name] {
				continue
			}
			delete(missing, name)
			// A row that comes back with the calendar, as a weekday does, is no period.
			if row := s.nameOn(d, s.keys); row != s.nameOn(d+outwards*calendarDays, s.keys) {
				s.rows.Names[row], s.cut = true, s.cut|end
			}
		}
	})
}

func (s *periodSearch) addParts(n *expr.Node) {
	if s.spend(n, 1); n.Op != expr.Variable && readsDay(n) {
		s.parts = append(append(s.parts, n), n.FormatParts()...)
		for _, arg := range n.Args {
			s.addParts(arg)
		}
	}
}

// isYearOfBirth reports whether n is the year less another column. That describes a patient, and not a period.
func (s *periodSearch) isYearOfBirth(n *expr.Node) bool {
	return n.Function == expr.Minus && n.Reads == expr.ManyVariables && n.Args[0].Reads == domain.Day &&
		math.Abs(s.on(s.TableDays.First, n.Args[0]).Float()-float64(s.TableDays.First.Time().Year())) <= 1
}

// on evaluates n on a day, in the present case of the other columns.
func (s *periodSearch) on(d day.Day, n *expr.Node) expr.Value {
	s.spend(n, n.Size)
	s.values[domain.Day] = expr.Whole(int64(d))
	return n.Eval(s.values)
}

func (s *periodSearch) nameOn(d day.Day, nodes []*expr.Node) string {
	name := make([]byte, 0, 64)
	for _, n := range nodes {
		name = answer.AppendName(name, s.on(d, n))
	}
	return string(name)
}

// kindOf returns the same name for days that no key can tell apart, so that only one of them need be tried.
func (s *periodSearch) kindOf(d day.Day) string {
	if s.spend(nowhere, 1); s.kinds[d] == "" {
		s.kinds[d] = s.nameOn(d, s.dateParts)
	}
	return s.kinds[d]
}

// markEnd marks the rows that have days of one period on both sides of an end. outwards is the step that leaves the range there.
func (s *periodSearch) markEnd(end answer.RangeEnds, edge, outwards day.Day) {
	var tried []period
	for _, part := range s.parts {
		cut, found := s.periodAcross(part, edge, outwards)
		if !found || slices.Contains(tried, cut) {
			continue
		}
		tried = append(tried, cut)
		days, inside := s.daysOf(cut), map[string]bool{}
		for _, d := range days.inside {
			inside[s.nameOn(d, s.keys)] = true
		}
		for _, d := range days.missing {
			if row := s.nameOn(d, s.keys); inside[row] {
				s.rows.Names[row], s.cut = true, s.cut|end
			}
		}
	}
}

// period is a run of days that an end of the range cuts after the day edge, going outwards.
type period struct {
	day.Range
	edge, outwards day.Day
}

// periodAcross returns the period of a part that has both the day at an end of the range and the next one outside.
func (s *periodSearch) periodAcross(part *expr.Node, edge, outwards day.Day) (_ period, found bool) {
	value := s.on(edge, part)
	endOfRun := func(step day.Day) (day.Day, bool) {
		for d := edge; d != edge+step*longestPeriodDays; d += step {
			if s.kindOf(d+step) != s.kindOf(d) && s.on(d+step, part) != value {
				return d, true
			}
		}
		return edge, false
	}
	outer, _ := endOfRun(outwards)
	if outer == edge {
		return period{}, false
	}
	inner, found := endOfRun(-outwards)
	run := day.Range{First: min(inner, outer), Last: max(inner, outer)}
	// A value that comes back each week, such as "weekend", is a kind of day and not a period.
	weekly := run.Len() < 7 && (s.on(edge-7, part) == value || s.on(edge+7, part) == value)
	return period{run, edge, outwards}, found && !weekly
}

// periodDays has one day of each kind from a period.
type periodDays struct {
	inside  []day.Day // of those in the range
	missing []day.Day // of those past its end that WHERE wants
}

func (s *periodSearch) daysOf(cut period) periodDays {
	days, known := s.periods[cut]
	if known {
		return days
	}
	wants := s.wantedDays(cut)
	inside, missing := map[string]bool{}, map[string]bool{}
	for d := cut.First; d <= cut.Last; d++ {
		switch kind := s.kindOf(d); {
		case s.TableDays.Contains(d) && !inside[kind]:
			inside[kind], days.inside = true, append(days.inside, d)
		case (d-cut.edge)*cut.outwards > 0 && !missing[kind] && wants(d) && !s.isPastZero(d):
			missing[kind], days.missing = true, append(days.missing, d)
		}
	}
	s.periods[cut] = days
	return days
}

// isPastZero reports whether a key's integer division has the day on one side of zero and the whole range on the other.
// Such a division puts the six days before a start in week 0 of (visit_date - start) / 7, but nobody misses them.
func (s *periodSearch) isPastZero(d day.Day) bool {
	return slices.ContainsFunc(s.parts, func(part *expr.Node) bool {
		if !part.IsWholeDivision() || part.Reads != domain.Day {
			return false
		}
		sign := func(d day.Day) int { return expr.Compare(s.on(d, part.Args[0]), expr.Whole(0)) }
		first, last, outside := sign(s.TableDays.First), sign(s.TableDays.Last), sign(d)
		return outside < 0 && min(first, last) >= 0 || outside > 0 && first+last < 0
	})
}

// wantedDays returns a test of whether WHERE would take a day of a period, were it not for the range.
//
// A test of the date that varies within the period, and within as many days before it and after it, shapes
// all periods alike, as "no weekends" does weeks. It is kept. Any other only bounds the range or skips a
// holiday, so it is given the outcome that it has on the range's last day inside the period.
func (s *periodSearch) wantedDays(cut period) func(day.Day) bool {
	if s.condition == nil {
		return func(day.Day) bool { return true }
	}
	length := day.Day(max(cut.Len(), 7))
	variesFrom := func(first day.Day, test *expr.Node) bool {
		outcome := s.on(first, test)
		for d := first + 1; d < first+length; d++ {
			if s.on(d, test) != outcome {
				return true
			}
		}
		return false
	}
	isTest := func(n *expr.Node) bool {
		return n.Type == expr.Boolean && n.Op != expr.IsNull && n.Function != expr.Not && readsDay(n)
	}
	atEdge := func(n *expr.Node) *expr.Node {
		if n.Reads != domain.Day {
			return nil
		}
		return expr.NewConstant(s.on(cut.edge, n), n.Type, n.Offset)
	}
	pattern := s.condition.Rewrite(func(n *expr.Node) *expr.Node {
		switch s.spend(n, n.Size); {
		case !readsDay(n):
			return n
		case !isTest(n) || slices.ContainsFunc(n.Args, func(arg *expr.Node) bool { return arg.Find(isTest) != nil }):
			return nil
		case n.Reads == domain.Day && variesFrom(cut.First, n) && variesFrom(cut.First-length, n) && variesFrom(cut.First+length, n):
			return n
		}
		return n.Rewrite(atEdge)
	})
	ranges := s.unknownRow()
	return func(d day.Day) bool {
		s.spend(pattern, pattern.Size)
		ranges[domain.Day] = expr.Only(expr.Whole(int64(d)))
		return pattern.Bound(ranges).Truths()&expr.True != 0
	}
}
