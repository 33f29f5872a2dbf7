package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A span has a copy in each of its years, and its successor may have other years. So no one year can tell which span without
// a key succeeds which. A trial counts each such span as removed, and at its end pairs as many as it can of each patient's.

// A spanName tells one of a patient's spans from the others, in all of its years. twin counts the equal ones before it.
type spanName struct {
	hash uint64
	twin int
}

// A goneSpan is a stored span that needs a successor.
type goneSpan struct {
	spanName
	dates day.Range
	years []*Tally // that count a copy of it as removed
}

// A newSpan is one of the load's that may be a successor.
type newSpan struct {
	dates     day.Range
	droppedIn []*Tally
	succeeds  *goneSpan
}

// nameSpans yields the names of one patient's rows of a year, among which equal ones are neighbours.
func (c *chooser) nameSpans(rows []row, visit func(row, spanName)) {
	var name spanName
	for i, r := range rows {
		if hash := c.spanHash(uint64(r.number()), r); i > 0 && hash == name.hash {
			name.twin++
		} else {
			name = spanName{hash: hash}
		}
		visit(r, name)
	}
}

// noteGoneSpans remembers the leaving spans without a key that pairOff has left.
func (c *chooser) noteGoneSpans(year *Tally) {
	c.nameSpans(c.leaving, func(r row, name spanName) {
		if r.paired || r.key() != 0 {
			return
		}
		own := c.departed.spans[r.number()]
		if i := slices.IndexFunc(own, func(gone *goneSpan) bool { return gone.spanName == name }); i >= 0 {
			own[i].years = append(own[i].years, year)
		} else {
			c.departed.spans[r.number()] = append(own, &goneSpan{name, c.datesOf(r), []*Tally{year}})
		}
	})
}

func (c *chooser) noteBusySpans(winners []row) {
	c.nameSpans(winners, func(r row, name spanName) {
		if r.paired {
			c.departed.busySpans[name.hash] = max(c.departed.busySpans[name.hash], name.twin+1)
		}
	})
}

// countRevisedSpans ends a trial. It counts a gone span as changed if it has a successor.
func (a *applier) countRevisedSpans() error {
	if len(a.chooser.departed.spans) == 0 {
		return nil
	}
	candidates, err := a.listNewSpans()
	for number, own := range a.chooser.departed.spans {
		for _, gone := range own {
			if gone.findSuccessor(candidates[number], map[*newSpan]bool{}) {
				for _, year := range gone.years {
					year.Changed, year.Removed = year.Changed+1, year.Removed-1
				}
			}
		}
	}
	return err
}

// listNewSpans returns, for each patient with a gone span, the load's spans that are stored and not busy.
func (a *applier) listNewSpans() (map[uint32][]*newSpan, error) {
	c, byPatient, byName := a.chooser, map[uint32][]*newSpan{}, map[spanName]*newSpan{}
	return byPatient, a.eachRun(func(_ day.Run, _ day.Range, sent []DayRows) error {
		for _, rows := range sent {
			year, twins, coded := &a.tallies[rows.Day-a.load.Days.First], map[uint64]int{}, &segment.Rows{Keys: rows.Keys, Values: rows.Codes}
			for _, isDropped := range []bool{false, true} { // of equal spans, the first are the stored ones
				for position, patient := range rows.Patients {
					if year.drops(position) != isDropped {
						continue
					}
					number, found := a.state.numbers.find(patient)
					r := row{rows: coded, position: int32(position)}
					if !found || c.departed.spans[number] == nil || c.departed.keys[patientKey{number, r.key()}] != nil {
						continue
					}
					hash := c.spanHash(uint64(number), r)
					name := spanName{hash, twins[hash]}
					switch twins[hash]++; {
					case byName[name] == nil && !isDropped && name.twin >= c.departed.busySpans[hash]:
						byName[name] = &newSpan{dates: c.datesOf(r)}
						byPatient[number] = append(byPatient[number], byName[name])
					case byName[name] != nil && isDropped:
						byName[name].droppedIn = append(byName[name].droppedIn, year)
					}
				}
			}
		}
		return nil
	})
}

// findSuccessor gives a gone span one that overlaps it, and that is dropped in none of its years. It may take another's, if that one finds a new successor.
func (g *goneSpan) findSuccessor(candidates []*newSpan, tried map[*newSpan]bool) bool {
	for _, span := range candidates {
		if g.dates.Intersect(span.dates).Len() == 0 || tried[span] || slices.ContainsFunc(span.droppedIn, func(year *Tally) bool { return slices.Contains(g.years, year) }) {
			continue
		}
		if tried[span] = true; span.succeeds == nil || span.succeeds.findSuccessor(candidates, tried) {
			span.succeeds = g
			return true
		}
	}
	return false
}
