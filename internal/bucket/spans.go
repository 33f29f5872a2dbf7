package bucket

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// This file has what is special about a span, which has a copy in each of its years. See journal/patients-and-enrolment.md.

// isVoid reports whether a row of a correction only removes the copies that have its key. Such a row runs from the last declared date to the first.
func (c *chooser) isVoid(sent DayRows, position int) bool {
	if c.load.Kind != Correct {
		return false
	}
	start, end, lasts := c.load.Table.Ends()
	if !lasts {
		return false
	}
	declared := &c.load.Table.Columns[start]
	return int64(at(at(sent.Codes, start), position)) == declared.Max-declared.Min+1 && at(at(sent.Codes, end), position) == 1
}

// rankRivals puts the rivals in the order in which they get a patient's free places.
// Spans that end later come first, and the rest of their order is the same in each year.
func (c *chooser) rankRivals(patient uint64, of day.Day, taken int) {
	_, end, lasts := c.load.Table.Ends()
	if !lasts {
		c.drawLots(patient, of, taken)
		return
	}
	c.drawLots(patient, 0, 0)
	slices.SortStableFunc(c.rivals, func(a, b row) int { return cmp.Compare(b.value(end)-1, a.value(end)-1) }) // NULL is 0, which wraps around
}

// datesOf returns the days from a span's start to its end. One that ends before it starts has the day of its start.
func (c *chooser) datesOf(span row) day.Range {
	var dates [2]day.Day
	for i, column := range c.spanColumns {
		if dates[i] = math.MaxInt32 / 2; span.value(column) != 0 {
			dates[i] = day.Day(c.load.Table.Columns[column].Min + int64(span.value(column)) - 1)
		}
	}
	return day.Range{First: dates[0], Last: max(dates[0], dates[1])}
}

// outlasts reports whether some span reaches a year after the load's. It goes by the rows that were sent, so it tells nothing of the stored ones.
func (c *chooser) outlasts(sent DayRows) bool {
	rows := &segment.Rows{Values: sent.Codes}
	for position := range sent.Patients {
		if c.datesOf(row{rows: rows, position: int32(position)}).Last >= c.load.Days.Last.NewYear(1) {
			return true
		}
	}
	return false
}

// spanHash is the same for all copies of one patient's span.
func (c *chooser) spanHash(patient uint64, span row) uint64 {
	hash := mix(patient+1, span.key())
	for _, column := range c.visitColumns {
		hash = mix(hash, uint64(span.value(column))<<1)
	}
	return hash
}

// noteLostSpans remembers the spans that a year has dropped.
//
// A job sees a span only by its first copy in the job's range, so it would miss this one in all later years too.
// Dropping it from those makes each of them count as a loss, and gives every range the same answer.
func (c *chooser) noteLostSpans(sent DayRows, tally *Tally) {
	if _, _, lasts := c.load.Table.Ends(); !lasts || !sent.Day.IsNewYear() || !c.load.follows(KeepsSpansWhole) {
		return
	}
	c.lostSpans = map[uint64]int{}
	rows := &segment.Rows{Keys: sent.Keys, Values: sent.Codes}
	for position, patient := range sent.Patients {
		if tally.drops(position) {
			c.lostSpans[c.spanHash(patient, row{rows: rows, position: int32(position)})]++
		}
	}
}

// leaveOutLostSpans drops the rivals that the year before has dropped.
func (c *chooser) leaveOutLostSpans(patient uint64, tally *Tally) {
	if len(c.lostSpans) == 0 {
		return
	}
	c.rivals = slices.DeleteFunc(c.rivals, func(span row) bool {
		hash := c.spanHash(patient, span)
		if c.lostSpans[hash] == 0 {
			return false
		}
		c.lostSpans[hash]--
		tally.BeyondRows.Add(int(span.position))
		return true
	})
}

// noteRepeatedSpans goes through the stored spans of one patient that the load repeats.
func (c *chooser) noteRepeatedSpans(tally *Tally) {
	for i := 0; c.shared != nil && i < len(c.staying); i++ {
		switch span := c.staying[i]; {
		case span.paired && span.source() != c.load.Source:
			hash := c.spanHash(uint64(span.number()), span)
			if c.shared[hash]++; c.sharedBefore[hash] > 0 {
				c.sharedBefore[hash]--
			}
		case span.paired && c.load.follows(OpensYear):
			tally.Unsent--
		}
	}
}

// leaveOutSharedSpans takes the rivals for repeats that were so in the year before, though the other feed lacks this year.
// One feed must own all copies of a span, or a load could remove the first and leave the later ones, which no longer range would see.
func (c *chooser) leaveOutSharedSpans(tally *Tally) {
	if len(c.sharedBefore) == 0 {
		return
	}
	c.rivals = slices.DeleteFunc(c.rivals, func(span row) bool {
		hash := c.spanHash(uint64(span.number()), span)
		if c.sharedBefore[hash] == 0 {
			return false
		}
		c.sharedBefore[hash]--
		c.shared[hash]++
		tally.Repeated++
		return true
	})
}

// noteOverlap fills in a tally's SharedMonths from one patient's rivals.
func (c *chooser) noteOverlap(tally *Tally) {
	if !c.load.Table.HasSpans() || tally.SharedMonths != nil {
		return
	}
	if i := slices.IndexFunc(c.rivals, func(r row) bool { return r.key() == 0 && c.overlapsStaying(r) }); i >= 0 {
		tally.SharedMonths = []day.Range{c.datesOf(c.rivals[i])}
	}
}

// disjointSpans returns the dates of one patient's spans that stay, if this is a trial and no other span may overlap them.
func (c *chooser) disjointSpans() (dates []day.Range) {
	for i := 0; c.departed != nil && c.load.Table.Day.Span.Disjoint && i < len(c.staying); i++ {
		dates = append(dates, c.datesOf(c.staying[i]))
	}
	return dates
}

// countOverlaps counts the spans that share a day with some others, in the first of the load's years in which they do.
func (c *chooser) countOverlaps(spans []row, others []day.Range, year day.Day) (count int) {
	for i := 0; len(others) > 0 && i < len(spans); i++ {
		if slices.ContainsFunc(others, func(other day.Range) bool {
			common := other.Intersect(c.datesOf(spans[i]))
			return common.Len() > 0 && max(common.First, c.load.Days.First).NewYear(0) == year
		}) {
			count++
		}
	}
	return count
}

func (c *chooser) overlapsStaying(span row) bool {
	dates := c.datesOf(span)
	return slices.ContainsFunc(c.staying, func(stored row) bool { return c.datesOf(stored).Intersect(dates).Len() > 0 })
}

// countOverlapping counts the rivals that share a day with a span that stays, and so may be corrections of it.
func (c *chooser) countOverlapping() (count int) {
	if !c.load.Table.HasSpans() {
		return 0
	}
	for _, rival := range c.rivals {
		if len(c.leaving) == 0 && c.resentSpans[c.spanHash(uint64(rival.number()), rival)] { // a stored span's copy for a new year
			continue
		}
		if c.overlapsStaying(rival) {
			count++
		}
	}
	return count
}
