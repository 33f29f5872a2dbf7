package total

import (
	"math/bits"
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// binding returns the program's limits, less those that no patient can reach.
func (d *derived) binding() cohort.Limits {
	unless := func(limit int, most func() int) int {
		if limit == 0 || limit >= most() {
			return 0
		}
		return limit
	}
	l := d.program.Limits
	return cohort.Limits{
		RowsPerDay:   unless(l.RowsPerDay, d.mostInDay),
		Days:         unless(l.Days, func() int { return d.mostDifferent(d.day) }),
		Groups:       unless(l.Groups, func() int { return d.mostDifferent(d.group) }),
		RowsPerGroup: unless(l.RowsPerGroup, d.mostInGroup),
		Rows:         unless(l.Rows, func() int { return d.Most }),
	}
}

// limit masks the rows that are past a limit.
func (d *derived) limit() {
	l := d.binding()
	if l == (cohort.Limits{}) {
		return
	}
	// The order within a day matters only if a limit can part its rows.
	tieBreak := circuit.Zero
	if l != (cohort.Limits{Days: l.Days}) && d.mostInDay() > 1 {
		tieBreak = d.tieBreak()
	}
	// With no limit on rows, a few groups can be found with no order at all.
	slots, place := d.Mask.Rows(), circuit.Join(d.group.Bits, tieBreak, d.day.Bits)
	takingLeast := int64(min(l.Groups, slots)) * int64(slots) * int64(2*place.Width()+d.group.Bits.Width())
	if l != (cohort.Limits{Days: l.Days, Groups: l.Groups}) || l.Groups == 0 || d.inOrder(tieBreak) || takingLeast > circuit.SortGates(slots, place.Width(), 2) {
		d.limitInOrder(l, tieBreak)
		return
	}
	if l.Days > 0 {
		d.limitInOrder(cohort.Limits{Days: l.Days}, circuit.Zero)
	}
	d.Mask = limiter{d.b, l}.firstGroups(d.Mask, d.group.Bits, func(left circuit.Value) circuit.Value {
		return d.b.Min(left, place).Bits(0, d.group.Bits.Width())
	})
}

// inOrder reports whether the real rows are in the limits' order already.
func (d *derived) inOrder(tieBreak circuit.Value) bool {
	return tieBreak.Width() == 0 && (isSteady(d.day.Bits) || d.Ascending != nil && d.Ascending(d.program.Day))
}

// limitInOrder applies limits to the rows in their order, among which masked slots may lie anywhere.
// It then takes the mask back to the rows' own slots, so that no other column moves.
func (d *derived) limitInOrder(l cohort.Limits, tieBreak circuit.Value) {
	b, slots, ties := d.b, d.Mask.Rows(), 0
	day, group := d.day.Bits.Broadcast(slots), d.group.Bits.Broadcast(slots)
	if d.inOrder(tieBreak) {
		d.Mask = limiter{b, l}.keep(d.Mask, day, group)
		return
	}
	if d.program.Day != nil && d.Ties != nil {
		ties = d.Ties(d.program.Day)
	}
	var order circuit.Order
	if ties > 0 && 4*ties < slots {
		// Masked slots get their day's least key, so that only the last few slots of a day can be out of place.
		day = d.c.Eval(d.program.Day, d.Columns).Bits.Broadcast(slots)
		order = b.SortNear(circuit.Join(b.Mask(d.Mask, tieBreak), day), ties-1)
	} else {
		order = b.Sort(circuit.Join(tieBreak, day))
	}
	kept := limiter{b, l}.keep(b.Apply(order, d.Mask), order.Key.Bits(tieBreak.Width(), order.Key.Width()), b.Apply(order, group))
	d.Mask = b.Undo(order, kept)
}

// tieBreak returns a value that orders rows by their codes, column by column. A value that is not listed comes first, and NULL last.
func (d *derived) tieBreak() circuit.Value {
	var keys []circuit.Value
	for position, x := range slices.Backward(d.values) {
		if isSteady(circuit.Join(x.Bits, x.Null)) {
			continue
		}
		if size := int64(d.program.Columns[position].Size); x.Least < 0 || x.Most >= size {
			null := x.Null
			x = d.c.Apply(cohort.Coalesce, d.c.Declared(d.code(position)), integer.Constant(-1))
			x.Null = null
		}
		keys = append(keys, d.c.SortKey(x, false, true))
	}
	return circuit.Join(keys...)
}

// A limiter applies limits to rows that are in their order.
type limiter struct {
	b *circuit.Builder
	cohort.Limits
}

func (l limiter) keep(mask, day, group circuit.Value) circuit.Value {
	b := l.b
	if l.RowsPerDay > 0 || l.Days > 0 {
		// A day starts in its first real row, whatever the masked slots before it hold.
		before := b.Shift(b.RunningLast(mask, circuit.Join(circuit.Yes, day), circuit.No), 1)
		starts := b.AndNot(mask, b.Equal(before, circuit.Join(circuit.Yes, day)))
		mask = b.And(mask, l.upTo(l.RowsPerDay, mask, starts), l.upTo(l.Days, starts, circuit.No))
	}
	slots := mask.Rows()
	if l.RowsPerGroup == 0 && l.Groups > 0 && int64(l.Groups)*int64(slots)*int64(2*group.Width()) <= circuit.SortGates(slots, group.Width()+bits.Len(uint(slots)), 4) {
		mask = l.firstGroups(mask, group, func(left circuit.Value) circuit.Value { return b.First(left, group) })
	} else if l.RowsPerGroup > 0 || l.Groups > 0 {
		mask = l.byGroup(mask, group)
	}
	return b.And(mask, l.upTo(l.Rows, mask, circuit.No))
}

// upTo is whether a row and those before it, back to a restart, have at most so many marks. A limit of 0 is none.
func (l limiter) upTo(limit int, marks, restart circuit.Value) circuit.Value {
	if limit == 0 {
		return circuit.Yes
	}
	// The count has just the bits to pass the limit once, and may wrap after that.
	count := l.b.RunningSum(marks, restart, bits.Len(uint(limit+1)))
	return l.b.RunningOr(l.b.Equal(count, circuit.Number(uint64(limit+1))), restart).Not()
}

// firstGroups takes one group in each round: that of the first row which is left.
func (l limiter) firstGroups(mask, group circuit.Value, first func(left circuit.Value) circuit.Value) circuit.Value {
	b := l.b
	left := b.Fold(circuit.Zero.Broadcast(l.Groups), mask, func(left, _ circuit.Value) circuit.Value {
		return b.AndNot(left, b.Equal(group, first(left)))
	})
	return b.AndNot(mask, left)
}

// byGroup applies both limits on groups, by putting each group's rows side by side.
func (l limiter) byGroup(mask, group circuit.Value) circuit.Value {
	b, places := l.b, l.b.RowNumbers(mask.Rows())
	order := b.Sort(circuit.Join(places, group))
	mask = b.Apply(order, mask)
	starts := startsOfRuns(b, order.Key.Bits(places.Width(), order.Key.Width()))
	kept := b.And(mask, l.upTo(l.RowsPerGroup, mask, starts))
	if l.Groups > 0 {
		firsts := firstInRun(b, mask, starts)
		early := b.Apply(order, l.upTo(l.Groups, b.Undo(order, firsts), circuit.No))
		kept = b.And(kept, b.RunningLast(firsts, early, circuit.No))
	}
	return b.Undo(order, kept)
}

// startsOfRuns marks the rows whose key differs from the row's before. The first row may go unmarked.
func startsOfRuns(b *circuit.Builder, key circuit.Value) circuit.Value {
	return b.Equal(key, b.Shift(key, 1)).Not()
}

// firstInRun keeps each bit of x only in the first row of a run that has it.
func firstInRun(b *circuit.Builder, x, starts circuit.Value) circuit.Value {
	const isFirst = circuit.A & (circuit.B | ^circuit.C)
	return b.Gate(isFirst, x, starts.Spread(x.Width()), b.Shift(b.RunningOr(x, starts), 1))
}
