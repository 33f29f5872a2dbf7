package bucket

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"

	"ration/internal/day"
	"ration/internal/schema"
)

// A twin is a bucket written as plainly as possible: a list of rows, and a set of kept days.
// With a mistake planted in it, it must disagree with the real bucket.
type twin struct {
	mistake string
	rows    []twinRow
	kept    map[twinDay]bool
	erased  []uint64
	begins  *day.Day
}

type twinRow struct {
	table   int
	day     day.Day
	patient uint64
	source  uint32
	key     uint64
	values  [3]uint32 // value numbers
}

type twinDay struct {
	patient uint64
	day     day.Day
	table   int // 0, unless by mistake, or twinDoubted
}

const twinDoubted = -1

type twinTally struct{ stored, repeated, beyondRows, beyondDays, erased, changed, removed, unplaced int }

func (w twin) apply(load Load, sent []twinRow) (twin, []twinTally) {
	w.kept = maps.Collect(maps.All(w.kept))
	if w.begins == nil || load.Days.First < *w.begins && w.mistake != "the first day never moves" {
		w.begins = &load.Days.First
	}
	var leaving []twinRow
	w.rows, leaving = divide(w.rows, func(r twinRow) bool { return !w.removes(load, sent, r) })
	if w.mistake == "a removed row frees its day" {
		for _, r := range leaving {
			delete(w.kept, twinDay{r.patient, r.day, 0})
		}
	}
	if load.Kind == Delete {
		sent = nil
	}
	named := map[twinDay]bool{}
	for _, r := range slices.Concat(sent, leaving) {
		named[twinDay{r.patient, r.day, r.table}] = true
	}
	tallies := make([]twinTally, load.Days.Len())
	var removed, dropped []twinRow
	for _, one := range slices.SortedFunc(maps.Keys(named), func(a, b twinDay) int { return cmp.Compare(a.day, b.day) }) {
		own := func(rows []twinRow) []twinRow {
			found, _ := divide(rows, func(r twinRow) bool { return twinDay{r.patient, r.day, r.table} == one })
			return found
		}
		tally := &tallies[one.day-load.Days.First]
		winners, losers := w.choose(load, w.places(load, one, leaving, sent), own(w.rows), own(leaving), own(sent), tally)
		w.rows, dropped = append(w.rows, winners...), append(dropped, losers...)
		gone := without(own(leaving), winners)
		_, others, unclaimed := claims(own(leaving), winners)
		keyless, keyed := divide(unclaimed, func(r twinRow) bool { return r.key == 0 })
		removed = slices.Concat(removed, keyed, keyless[min(len(keyless), len(others)):])
		tally.stored, tally.changed = tally.stored+len(winners), tally.changed+len(gone)
	}
	for _, r := range removed {
		count := func(rows []twinRow) int {
			found, _ := divide(rows, func(s twinRow) bool { return r.key != 0 && s.key == r.key && s.patient == r.patient })
			return len(found)
		}
		if tally := &tallies[r.day-load.Days.First]; count(sent) == 0 || count(dropped) > 0 {
			tally.changed, tally.removed, tally.unplaced = tally.changed-1, tally.removed+1, tally.unplaced+min(1, count(sent))
		}
	}
	return w, tallies
}

// places tries every 365 days around a patient's day. A leaving row of a later day counts if one of the load's may claim its place.
func (w twin) places(load Load, one twinDay, leaving, sent []twinRow) int {
	byDay := func(rows []twinRow) map[day.Day]int {
		counts := map[day.Day]int{}
		for _, r := range rows {
			if r.patient == one.patient && r.table == one.table && r.day != one.day && (r.day < one.day || w.mistake != "later rows don't count") {
				counts[r.day]++
			}
		}
		return counts
	}
	counts, brought, places := byDay(w.rows), byDay(sent), load.Table.Unit.RowsPerDay
	for of, rows := range byDay(leaving) {
		if of > one.day && w.mistake == "leaving rows keep their room" {
			counts[of] += rows
		} else if of > one.day && load.follows(KeepsPlaces) && w.mistake != "a new row takes a resent one's room" {
			counts[of] += min(rows, brought[of])
		}
	}
	within := func(days day.Range) (rows int) {
		for of, count := range counts {
			if days.Contains(of) {
				rows += count
			}
		}
		return rows
	}
	for first := one.day - 364; first <= one.day && load.Table.RowsPerYear > 0; first++ {
		places = min(places, load.Table.RowsPerYear-within(day.Range{First: first, Last: first + 364}))
	}
	if load.Table.RowsPerPatient > 0 {
		places = min(places, load.Table.RowsPerPatient-within(longHistoryDays))
	}
	return places
}

func (w twin) removes(load Load, sent []twinRow, r twinRow) bool {
	if r.table != load.Table.Position || !load.Days.Contains(r.day) {
		return false
	}
	isOwn := r.source == load.Source || w.mistake == "a source removes others' rows"
	switch load.Kind {
	case Replace:
		return isOwn
	case Correct, Delete:
		return isOwn && r.key != 0 && slices.ContainsFunc(sent, func(s twinRow) bool {
			return s.key == r.key && (s.patient == r.patient || w.mistake == "a key reaches another patient") &&
				(s.day == r.day || w.mistake != "a correction stays on its day")
		})
	}
	return load.Kind == ReplaceAll
}

// claims divides a patient-day's sent rows into those that equal a leaving row or have its key, and the others. It also returns the other leaving rows.
func claims(leaving, sent []twinRow) (claiming, others, unclaimed []twinRow) {
	unequal := without(sent, leaving)
	claiming, unclaimed = without(sent, unequal), without(leaving, sent)
	slices.SortFunc(unequal, func(a, b twinRow) int { return slices.Compare(a.values[:], b.values[:]) })
	for _, r := range unequal {
		if i := slices.IndexFunc(unclaimed, func(old twinRow) bool { return old.key == r.key && r.key != 0 }); i >= 0 {
			claiming, unclaimed = append(claiming, r), slices.Delete(unclaimed, i, i+1)
		} else {
			others = append(others, r)
		}
	}
	return claiming, others, unclaimed
}

func (w twin) choose(load Load, places int, staying, leaving, sent []twinRow, tally *twinTally) (winners, losers []twinRow) {
	switch {
	case len(sent) == 0:
		return nil, nil
	case slices.Contains(w.erased, sent[0].patient) && w.mistake != "an erased patient comes back":
		tally.erased += len(sent)
		return nil, nil
	case !w.keepsDay(load, sent[0]):
		tally.beyondDays += len(sent)
		return nil, sent
	}
	var unclaimed []twinRow
	if load.follows(KeepsPlaces) && w.mistake != "a row that comes again draws lots" {
		winners, sent, unclaimed = claims(leaving, sent)
	}
	if load.Kind != AppendRepeats {
		comparable, _ := divide(staying, func(r twinRow) bool {
			return r.source == load.Source || (r.source == 0 || load.Source == 0) && !load.follows(KeepsApart) || w.mistake == "two sources repeat each other"
		})
		fresh := without(sent, comparable)
		tally.repeated, sent = tally.repeated+len(sent)-len(fresh), fresh
	}
	if w.mistake == "each source has its own places" {
		staying, _ = divide(staying, func(r twinRow) bool { return r.source == load.Source })
	}
	byLot := map[uint64]twinRow{}
	for i, r := range sent {
		equal, _ := divide(sent[:i], func(other twinRow) bool { return other.key == r.key && other.values == r.values })
		byLot[twinLot(r, len(equal), len(staying))] = r
	}
	for _, lot := range revisionsFirst(byLot, unclaimed) {
		if len(staying)+len(winners) < places {
			winners = append(winners, byLot[lot])
		} else {
			losers = append(losers, byLot[lot])
		}
	}
	tally.beyondRows += len(losers)
	return winners, losers
}

// revisionsFirst orders the lots. Those of rows that revise a leaving row without a key come first, and the most alike rows are paired first.
func revisionsFirst(byLot map[uint64]twinRow, leaving []twinRow) (lots []uint64) {
	slices.SortFunc(leaving, func(a, b twinRow) int { return slices.Compare(a.values[:], b.values[:]) })
	others := slices.Sorted(maps.Keys(byLot))
	for most := range len(twinRow{}.values) + 1 {
		others = slices.DeleteFunc(others, func(lot uint64) bool {
			i := slices.IndexFunc(leaving, func(old twinRow) bool {
				changed := 0
				for column, value := range old.values {
					if value != 0 && value != byLot[lot].values[column] {
						changed++
					}
				}
				return old.key == 0 && changed <= most
			})
			if i >= 0 {
				leaving, lots = slices.Delete(leaving, i, i+1), append(lots, lot)
			}
			return i >= 0
		})
	}
	slices.Sort(lots)
	return append(lots, others...)
}

// twinLot is the lot of release 0.3.0, for rows that such a release could hold. Both tables start with two columns of two values.
func twinLot(r twinRow, twins, taken int) uint64 {
	words := []uint64{uint64(uint32(r.day))}
	for column, value := range r.values {
		if column < 2 && value <= 2 {
			words = append(words, uint64(value+2)%3)
		} else if value != 0 {
			words = append(words, uint64(column+1)<<32|uint64(value))
		}
	}
	lot := r.patient
	for _, word := range append(words, r.key) {
		high, low := bits.Mul64(lot^word, 0x9e3779b97f4a7c15)
		lot = high ^ low
	}
	if twins+taken == 0 {
		return lot
	}
	return siphash.Hash(lot, uint64(taken)<<32|uint64(twins), nil)
}

// keepsDay walks to a row's day from both ends of time, one day at a step.
func (w twin) keepsDay(load Load, r twinRow) bool {
	wanted, unit := twinDay{r.patient, r.day, 0}, load.Table.Unit
	if w.mistake == "each table has its own days" {
		wanted.table = r.table
	}
	if w.kept[wanted] || !unit.ProtectsPatient() {
		return true
	}
	return w.fits(newDayLimit(unit).staggered(r.patient, *w.begins), wanted)
}

// carryDays lets one patient's days count against another.
func (w *twin) carryDays(unit schema.Unit, from, into uint64, moving []twinRow) {
	w.kept = maps.Collect(maps.All(w.kept))
	keepEach := func(isWanted func(day.Day) bool) {
		for of := historyDays.First; of <= historyDays.Last; of++ {
			if wanted := (twinDay{into, of, 0}); unit.ProtectsPatient() && !w.kept[wanted] && isWanted(of) {
				w.fits(newDayLimit(unit), wanted)
			}
		}
	}
	keepEach(func(of day.Day) bool { return slices.ContainsFunc(moving, func(r twinRow) bool { return r.day == of }) })
	keepEach(func(of day.Day) bool { return w.kept[twinDay{from, of, 0}] })
	for of := historyDays.First; of <= historyDays.Last; of++ {
		if w.kept[twinDay{from, of, 0}] || w.kept[twinDay{from, of, twinDoubted}] {
			w.kept[twinDay{into, of, twinDoubted}] = true
		}
	}
}

func (w twin) fits(limit dayLimit, wanted twinDay) bool {
	spend := func(debt int64, of day.Day) int64 {
		if w.kept[twinDay{wanted.patient, of, wanted.table}] || w.kept[twinDay{wanted.patient, of, twinDoubted}] {
			return min(debt+limit.cost, limit.size)
		}
		return debt
	}
	earn := func(debt int64, of day.Day) int64 {
		if limit.pause.Contains(of) {
			return debt
		}
		return max(0, debt-limit.refill)
	}
	var earlier, later int64
	for of := historyDays.First; of < wanted.day; of++ {
		if of >= wanted.day-2*day.RunDays || w.mistake != "old days are forgotten" {
			earlier = earn(spend(earlier, of), of)
		}
	}
	for of := historyDays.Last; of > wanted.day && w.mistake != "later days don't count"; of-- {
		later = earn(spend(later, of), of-1)
	}
	w.kept[wanted] = earlier+limit.cost+later <= limit.size
	return w.kept[wanted]
}

func divide(rows []twinRow, test func(twinRow) bool) (passing, others []twinRow) {
	for _, r := range rows {
		if test(r) {
			passing = append(passing, r)
		} else {
			others = append(others, r)
		}
	}
	return passing, others
}

// without takes from some rows of a patient-day one equal row for each of some others.
func without(rows, others []twinRow) []twinRow {
	rows = slices.Clone(rows)
	for _, other := range others {
		if i := slices.IndexFunc(rows, func(r twinRow) bool { return r.key == other.key && r.values == other.values }); i >= 0 {
			rows = slices.Delete(rows, i, i+1)
		}
	}
	return rows
}
