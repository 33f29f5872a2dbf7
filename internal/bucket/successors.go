package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
)

// A stored row that a load removes may have a successor among the load's rows of its patient: an equal row, or else the one with its key.
// A row without a key is succeeded by any other of its day, and a span without one by a span that overlaps it. A row with no successor is lost.

// takeClaims takes from the rivals those that equal a leaving row or have its key, and returns them. It marks those leaving rows.
// A changed span claims no place if the year before has dropped it, since no job would see it from there.
func (c *chooser) takeClaims(patient uint64) []row {
	pairOff(c.leaving, c.rivals, c.visitColumns)
	c.pairByKey(c.rivals, func(sent row) bool { return len(c.lostSpans) == 0 || c.lostSpans[c.spanHash(patient, sent)] == 0 })
	c.claims = c.claims[:0]
	for _, r := range c.rivals {
		if r.paired {
			c.claims = append(c.claims, r)
		}
		if r.paired && r.key() == 0 && c.spanColumns[0] != c.spanColumns[1] {
			c.resentSpans[c.spanHash(uint64(r.number()), r)] = true
		}
	}
	c.rivals = slices.DeleteFunc(c.rivals, row.isPaired)
	return c.claims
}

// preferRevisions moves to the front the ranked rivals that revise a leaving row without a key.
// The most alike are paired first, so a row that an update has had read in another way keeps its place.
// It returns the leaving rows that no rival is like. The ranking alone gives those a successor.
func (c *chooser) preferRevisions() (unmatched []row) {
	unpair(c.rivals)
	c.revised = slices.DeleteFunc(append(c.revised[:0], c.leaving...), func(r row) bool { return r.paired || r.key() != 0 })
	for columns := c.load.Table.Columns; len(columns) > 0 && columns[len(columns)-1].Optional; {
		columns = columns[:len(columns)-1]
		c.pairAsOf(len(columns))
	}
	if len(c.revised) > mostComparedRows && c.load.follows(PairsLargeDays) {
		for _, column := range c.visitColumns {
			c.pairApartFrom(column)
		}
		c.revised = slices.DeleteFunc(c.revised, row.isPaired)
	}
	for most := 0; most <= mostTellingChanges && len(c.revised) <= mostComparedRows; most++ {
		pairWhere(c.revised, c.rivals, func(stored, sent row) bool { return c.changesAtMost(most, stored, sent) && c.revises(stored, sent) })
	}
	unmatched = slices.DeleteFunc(slices.Clone(c.revised), row.isPaired)
	pairWhere(c.revised, c.rivals, c.revises)
	others := slices.DeleteFunc(slices.Clone(c.rivals), row.isPaired)
	c.rivals = append(slices.DeleteFunc(c.rivals, func(r row) bool { return !r.paired }), others...)
	return unmatched
}

// countRevisedBy counts the stored rows that one of some others may revise.
func (c *chooser) countRevisedBy(stored, sent []row) (count int) {
	for _, old := range stored {
		if slices.ContainsFunc(sent, func(r row) bool { return c.revises(old, r) }) {
			count++
		}
	}
	return count
}

// These bound the work on a crowded day. Rows that differ in more values are unlike. So are those that differ in two, if more rows than this do.
const mostTellingChanges, mostComparedRows = 2, 64

// pairAsOf pairs revised rows with the rivals that would have been just those when the table had so many columns.
func (c *chooser) pairAsOf(columns int) {
	older, _ := slices.BinarySearch(c.visitColumns, columns)
	c.pairEqualIn(c.visitColumns[:older], func(stored row) bool {
		return !slices.ContainsFunc(c.visitColumns[older:], func(column int) bool { return stored.value(column) != 0 })
	})
}

// pairApartFrom pairs revised rows with the rivals that differ from them only in one column.
func (c *chooser) pairApartFrom(column int) {
	c.pairEqualIn(slices.DeleteFunc(slices.Clone(c.visitColumns), func(other int) bool { return other == column }), func(row) bool { return true })
}

// pairEqualIn pairs the revised rows that pass a test with rivals that equal them in some columns. Its time is linear in the rows.
func (c *chooser) pairEqualIn(columns []int, test func(stored row) bool) {
	hashOf := func(r row) uint64 {
		hash := uint64(1)
		for _, column := range columns {
			hash = mix(hash, uint64(r.value(column))<<1)
		}
		return hash
	}
	byHash := map[uint64][]*row{}
	for i, stored := range c.revised {
		if !stored.paired && test(stored) {
			hash := hashOf(stored)
			byHash[hash] = append(byHash[hash], &c.revised[i])
		}
	}
	for i, sent := range c.rivals {
		if hash := hashOf(sent); !sent.paired && len(byHash[hash]) > 0 && c.revises(*byHash[hash][0], sent) {
			byHash[hash][0].paired, c.rivals[i].paired = true, true
			byHash[hash] = byHash[hash][1:]
		}
	}
}

// changesAtMost does not count a NULL that gets a value, as in an added column.
func (c *chooser) changesAtMost(values int, stored, sent row) bool {
	for _, column := range c.visitColumns {
		if old := stored.value(column); old != 0 && old != sent.value(column) {
			if values--; values < 0 {
				return false
			}
		}
	}
	return true
}

// pairByKey gives each unpaired row of a load that passes a test, in order, the first unpaired leaving row with its key.
func (c *chooser) pairByKey(sent []row, test func(sent row) bool) {
	c.byKey = c.byKey[:0]
	for i, stored := range c.leaving {
		if !stored.paired && stored.key() != 0 {
			c.byKey = append(c.byKey, &c.leaving[i])
		}
	}
	slices.SortStableFunc(c.byKey, func(a, b *row) int { return cmp.Compare(a.key(), b.key()) })
	for j, r := range sent {
		i, found := slices.BinarySearchFunc(c.byKey, r.key(), func(stored *row, key uint64) int {
			if stored.paired && stored.key() == key { // of rows with one key, the paired ones come first
				return -1
			}
			return cmp.Compare(stored.key(), key)
		})
		if found && !r.paired && test(r) {
			c.byKey[i].paired, sent[j].paired = true, true
		}
	}
}

// revises is false of a span that an earlier year has stored as it is. That one is its own successor, also in a year that had no room for it.
func (c *chooser) revises(stored, sent row) bool {
	if stored.key() != 0 || !c.load.Table.HasSpans() {
		return stored.key() == 0
	}
	return c.datesOf(stored).Intersect(c.datesOf(sent)).Len() > 0 && !c.resentSpans[c.spanHash(uint64(sent.number()), sent)]
}

// pairWhere gives each unpaired row of a load, in order, the first unpaired stored row that passes a test with it.
func pairWhere(stored, sent []row, test func(stored, sent row) bool) {
	for j := range sent {
		for len(stored) > 0 && stored[0].paired {
			stored = stored[1:]
		}
		for i := 0; i < len(stored) && !sent[j].paired; i++ {
			if !stored[i].paired && test(stored[i], sent[j]) {
				stored[i].paired, sent[j].paired = true, true
			}
		}
	}
}

func unpair(rows []row) {
	for i := range rows {
		rows[i].paired = false
	}
}

// departures are what a trial remembers of the rows that have left earlier days.
type departures struct {
	// keys has the rows whose day has no successor for them, each as the tally that counts it. Another day may have one.
	keys map[patientKey][]*Tally
	// spans has, by patient's number, the lasting spans without a key that no row of the load equals. See spansuccessors.go.
	spans map[uint32][]*goneSpan
	// busySpans says how many of the load's spans with a spanHash succeed a stored one by being equal, or by their key.
	busySpans map[uint64]int
}

func newDepartures() *departures {
	return &departures{map[patientKey][]*Tally{}, map[uint32][]*goneSpan{}, map[uint64]int{}}
}

// mostDepartedKeys bounds the memory of a load that replaces whole days. Any further rows count as removed.
const mostDepartedKeys = 1 << 20

// countGone counts the leaving rows that no winner equals.
func (c *chooser) countGone(winners []row, tally *Tally) {
	for _, r := range c.leaving {
		tally.Replaced, tally.ReplacedOfNamed = tally.Replaced+1, tally.ReplacedOfNamed+int(min(1, r.source()))
	}
	unpair(c.leaving)
	unpair(winners)
	pairOff(c.leaving, winners, c.visitColumns)
	c.noteBlanked(winners, tally)
	_, _, lasts := c.load.Table.Ends()
	if lasts {
		c.noteGoneSpans(tally)
	}
	c.leaving = slices.DeleteFunc(c.leaving, row.isPaired)
	if c.pairByKey(winners, func(row) bool { return true }); lasts {
		c.noteBusySpans(winners)
	}
	if slices.ContainsFunc(c.leaving, func(r row) bool { return r.key() == 0 }) {
		pairWhere(c.leaving, winners, c.revises)
	}
	tally.Unlike += c.countUnlike(winners)
	for _, r := range c.leaving {
		tally.noteGone(r.source())
		if r.paired && (!lasts || r.key() != 0) { // countRevisedSpans decides on the others
			tally.Changed++
			continue
		}
		tally.Removed++
		if keys := c.departed.keys; r.key() != 0 && (c.load.Kind == Correct || c.load.Kind != Delete && len(keys) < mostDepartedKeys) {
			key := patientKey{r.number(), r.key()}
			keys[key] = append(keys[key], tally)
		}
	}
}

// countMoved ends a trial. It counts a removed row as changed if its key is on another day now, and as unplaced if that day, or any of a span's years, had no room for it.
func (a *applier) countMoved() error {
	departed, isUnplaced := a.chooser.departed.keys, map[patientKey]bool{} // of the keys that the load has
	if len(departed) == 0 {
		return nil
	}
	err := a.eachRun(func(_ day.Run, _ day.Range, sent []DayRows) error {
		for _, rows := range sent {
			tally := &a.tallies[rows.Day-a.load.Days.First]
			for position, hash := range rows.Keys {
				number, found := a.state.numbers.find(rows.Patients[position])
				if key := (patientKey{number, hash}); found && departed[key] != nil {
					isUnplaced[key] = isUnplaced[key] || tally.drops(position) && !a.chooser.isVoid(rows, position)
				}
			}
		}
		return nil
	})
	for key, unplaced := range isUnplaced {
		for _, left := range departed[key] {
			if unplaced {
				left.Unplaced++
			} else {
				left.Changed, left.Removed = left.Changed+1, left.Removed-1
			}
		}
	}
	return err
}
