package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A chooser decides what each day holds after a load. A patient has rows_per_day places on the day.
// First the load's kind removes some stored rows. The others keep their places, and so do those that the load brings again.
// Then the rest of its rows, less the repeats, draw lots for the places that are free. Each patient is decided alone.
type chooser struct {
	load       Load
	firstNulls []uint32
	limit      *rowLimit // which may leave a patient fewer places
	// These list positions of columns. visitColumns decide whether two rows are equal. They lack those that come
	// only from the patient file and the day, since that file may change between loads. ownColumns owe nothing to that file.
	allColumns, visitColumns, ownColumns []int

	keys          map[patientKey]bool // of the load's rows
	keyedPatients RowSet              // the numbers in keys

	staying, leaving, rivals, claims, revised []row // one patient's rows

	spanColumns [2]int          // the positions of a span's start and end
	lostSpans   map[uint64]int  // how many of the load's spans with a spanHash the last year had no room for
	resentSpans map[uint64]bool // the spanHash of each of the load's spans without a key that equals a stored one
	// These count, by spanHash, the load's spans that repeat another feed's: in the last year, and so far in this one.
	sharedBefore, shared map[uint64]int

	reread      map[day.Day][]int // what Load.Reread has returned
	ownReserves map[uint32]row    // in a trial on a table of patients, the source's rows that wait
	departed    *departures       // nil unless this is a trial
	lastRepeat  uint64            // see weighRepeat

	// Room that each day uses again:
	sorter numberSorter
	kept   []int32
	spare  []uint32
	ranks  []uint64
	byKey  []*row
}

type patientKey struct {
	number uint32
	key    uint64
}

// A row points to a stored row, or to one of the load's.
type row struct {
	rows     *segment.Rows
	position int32
	leaves   bool // the load removes this stored row
	paired   bool // see pairOff
	lot      uint64
}

func (r row) isPaired() bool          { return r.paired }
func (r row) number() uint32          { return r.rows.Patients[r.position] }
func (r row) value(column int) uint32 { return at(at(r.rows.Values, column), int(r.position)) }
func (r row) key() uint64             { return at(r.rows.Keys, int(r.position)) }
func (r row) source() uint32          { return at(r.rows.Sources, int(r.position)) }

func newChooser(load Load, firstNulls []uint32) *chooser {
	c := &chooser{load: load, firstNulls: firstNulls, keys: map[patientKey]bool{}, resentSpans: map[uint64]bool{}, reread: map[day.Day][]int{}}
	c.spanColumns = [2]int{load.Table.Index(load.Table.Day.Span.Start), load.Table.Index(load.Table.Day.Span.End)}
	for position := range load.Table.Columns {
		declared := &load.Table.Columns[position]
		c.allColumns = append(c.allColumns, position)
		if !load.Table.IsOfPatientAndDay(declared) {
			c.visitColumns = append(c.visitColumns, position)
		}
		if !declared.ReadsPatientFile() {
			c.ownColumns = append(c.ownColumns, position)
		}
	}
	return c
}

func (c *chooser) noteKey(number uint32, key uint64) {
	c.keys[patientKey{number, key}] = true
	c.keyedPatients.Add(int(number))
}

// removes reports whether the load removes a stored row.
func (c *chooser) removes(number uint32, stored row) bool {
	switch c.load.Kind {
	case Replace:
		return stored.source() == c.load.Source
	case Correct, Delete:
		return c.keyedPatients.Has(int(number)) && stored.source() == c.load.Source && c.keys[patientKey{number, stored.key()}]
	}
	return c.load.Kind.Folds()
}

// choose returns a day's rows after the load. numbers is what admit returned for the day. It overwrites the codes in sent.
func (c *chooser) choose(before openDay, sent DayRows, numbers []uint32, tally *Tally) (after openDay, changed bool) {
	order, visiting := c.sorter.empty(len(numbers)), RowSet(nil)
	for position, number := range numbers {
		switch number {
		case beyondDays:
			tally.BeyondDays.Add(position)
		case ofErased:
			tally.Erased++
		default:
			if c.isVoid(sent, position) {
				continue
			}
			if order = append(order, placed{number, int32(position)}); len(before) > 0 {
				visiting.Add(int(number))
			}
		}
	}
	after, stored := c.remove(before, visiting)
	if c.load.follows(OpensYear) {
		tally.Unsent = after.countOf(c.load.Source)
	}
	if c.load.follows(RepeatsWholeSpans) && sent.Day.IsNewYear() {
		c.sharedBefore, c.shared = c.shared, map[uint64]int{}
	}
	if c.load.Kind.GoesByKey() {
		tally.Displaced = int64(before.len() - after.len())
	}
	for i, one := range stored {
		order = append(order, placed{one.rows.Patients[one.position], int32(len(numbers) + i)})
	}

	incoming := &segment.Rows{Patients: numbers, Keys: sent.Keys, Values: sent.Codes}
	c.kept = slices.Grow(c.kept[:0], len(numbers))
	kept := c.kept
	order = c.sorter.sort(order)
	for start, end := 0, 0; start < len(order); start = end {
		for end < len(order) && order[end].number == order[start].number {
			end++
		}
		places := c.limit.places(order[start].number, sent.Day, c.load.Table.Unit.RowsPerDay)
		if hasStored := int(order[end-1].position) >= len(numbers); !hasStored && len(c.lostSpans)+len(c.sharedBefore) == 0 && (end-start <= places || c.load.Kind == Adopt) {
			for _, one := range order[start:end] {
				kept = append(kept, one.position)
			}
			continue
		}
		c.sortOut(order[start:end], incoming, stored)
		for _, winner := range c.fillPlaces(at(sent.Patients, int(order[start].position)), sent.Day, places, tally) {
			kept = append(kept, winner.position)
		}
	}
	tally.Stored, tally.Dropped = int64(len(kept)), int64(tally.BeyondRows.Len()+tally.BeyondDays.Len())
	c.noteLostSpans(sent, tally)
	c.sketchDrops(sent, tally)

	added := c.take(incoming, kept)
	if added.Sources = appendPicked(nil, 0, sent.sources, kept); added.Sources == nil {
		added.Sources = slices.Repeat([]uint32{c.load.Source}, len(kept))
	}
	return after.with(added), len(kept) > 0 || after.len() < before.len()
}

// take returns the rows at some positions. If those are most of the rows, it moves their values within the memory that they have.
func (c *chooser) take(rows *segment.Rows, positions []int32) segment.Rows {
	if 8*len(positions) <= 7*len(rows.Patients) {
		return appendRows(segment.Rows{}, rows, positions)
	}
	taken := appendRows(segment.Rows{}, &segment.Rows{Patients: rows.Patients, Keys: rows.Keys}, positions)
	taken.Values = make([][]uint32, len(rows.Values))
	for column, values := range rows.Values {
		if len(values) > 0 {
			c.spare = append(c.spare[:0], values...)
			taken.Values[column] = values[:len(positions):len(positions)]
			pick(taken.Values[column], c.spare, positions)
		}
	}
	return taken
}

// remove returns a day without the rows that the load removes. It lists those rows, and the others of some patients.
func (c *chooser) remove(before openDay, visiting RowSet) (after openDay, listed []row) {
	after = make(openDay, 0, len(before))
	for _, old := range before {
		next := old
		for position, number := range old.Patients {
			stored := row{rows: old.Rows, position: int32(position)}
			if stored.leaves = c.removes(number, stored); !stored.leaves && !visiting.Has(int(number)) || old.removed.Has(position) {
				continue
			}
			if listed = append(listed, stored); !stored.leaves {
				continue
			}
			if next.left == old.left {
				next.removed = slices.Clone(old.removed)
			}
			next.removed.Add(position)
			next.left--
		}
		if next.left > 0 {
			after = append(after, next)
		}
	}
	return after, listed
}

// sortOut divides one patient's rows among rivals, staying and leaving.
func (c *chooser) sortOut(own []placed, incoming *segment.Rows, stored []row) {
	c.staying, c.leaving, c.rivals = c.staying[:0], c.leaving[:0], c.rivals[:0]
	for _, one := range own {
		switch i := int(one.position) - len(incoming.Patients); {
		case i < 0:
			c.rivals = append(c.rivals, row{rows: incoming, position: one.position})
		case stored[i].leaves:
			c.leaving = append(c.leaving, stored[i])
		default:
			c.staying = append(c.staying, stored[i])
		}
	}
}

// fillPlaces returns the rivals that get one of the patient's places.
func (c *chooser) fillPlaces(patient uint64, of day.Day, places int, tally *Tally) []row {
	taken := len(c.staying)
	free := max(0, places-taken)
	disjoint := c.disjointSpans()
	var claims []row
	if c.load.follows(KeepsPlaces) && len(c.leaving) > 0 {
		claims = c.takeClaims(patient)
	}
	if c.load.Kind != AppendRepeats && taken > 0 {
		c.leaveOutRepeats(of, free-len(claims), tally)
	}
	c.leaveOutSharedSpans(tally)
	c.leaveOutLostSpans(patient, tally)
	isCrowded := len(claims)+len(c.rivals) > free && c.load.Kind != Adopt
	if isCrowded {
		c.rankRivals(patient, of, taken)
	}
	var unmatched []row
	if isCrowded && c.load.follows(KeepsPlaces) && len(c.leaving) > len(claims) {
		unmatched = c.preferRevisions()
	}
	c.rivals = slices.Insert(c.rivals, 0, claims...)
	winners := c.rivals
	if isCrowded {
		for _, loser := range winners[free:] {
			tally.BeyondRows.Add(int(loser.position))
		}
		tally.Unmatched += c.countRevisedBy(unmatched, winners[free:])
		winners = winners[:free]
	}
	tally.Overlaps += c.countOverlaps(winners, disjoint, of)
	if len(c.leaving) > 0 && c.departed != nil {
		c.countGone(winners, tally)
	}
	return winners
}

// leaveOutRepeats lets each stored row that stays cancel one equal rival.
func (c *chooser) leaveOutRepeats(of day.Day, free int, tally *Tally) {
	c.staying = slices.DeleteFunc(c.staying, func(r row) bool { return !c.mayHaveSent(r.source()) })
	tally.MeetsUnnamed = tally.MeetsUnnamed || c.load.Kind == Replace && len(c.staying) > 0
	tally.Repeated += int64(pairOff(c.staying, c.rivals, c.visitColumns))
	for _, r := range c.rivals {
		if r.paired && r.key() == 0 && free > 0 {
			tally.Repeats, free = tally.Repeats+1, free-1
		}
		if r.paired && c.departed != nil {
			c.weighRepeat(r, tally)
		}
	}
	c.noteRepeatedSpans(tally)
	c.staying, c.rivals = slices.DeleteFunc(c.staying, row.isPaired), slices.DeleteFunc(c.rivals, row.isPaired)
	switch {
	case of == Undated && c.load.Source != 0 && len(c.staying) > 0 && c.staying[0].source() == 0:
		tally.Unsure += c.countUnlikeUnnamed()
	case !slices.ContainsFunc(c.rivals, func(r row) bool { return r.key() == 0 }):
		tally.Unsure += pairOff(c.staying, c.rivals, nil)
	case c.load.Kind == Append && c.load.Table.Unit.RowsPerDay > 1:
		if len(c.ownColumns) < len(c.visitColumns) {
			tally.Unsure += pairOff(c.staying, c.rivals, c.ownColumns)
		}
		tally.Unsure += c.countRecoded(of)
		c.noteOverlap(tally)
	case c.load.Kind == Replace && c.load.Source == 0:
		tally.Unsure += max(c.countRecoded(of), c.countOverlapping())
	}
}

// pairOff sorts two lists, and marks pairs of one row from each that are equal in their key and in some columns.
func pairOff(a, b []row, columns []int) (pairs int) {
	compare := func(x, y row) int { return compareRows(x, y, columns) }
	slices.SortFunc(a, compare)
	slices.SortFunc(b, compare)
	for len(a) > 0 && len(b) > 0 {
		order := compare(a[0], b[0])
		if order == 0 {
			a[0].paired, b[0].paired, pairs = true, true, pairs+1
		}
		if order <= 0 {
			a = a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
	}
	return pairs
}

func compareRows(a, b row, columns []int) int {
	for _, column := range columns {
		if order := cmp.Compare(a.value(column), b.value(column)); order != 0 {
			return order
		}
	}
	return cmp.Compare(a.key(), b.key())
}
