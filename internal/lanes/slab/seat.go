package slab

import (
	"errors"
	"math"
	"slices"

	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
)

// ErrNoRoom says that a shape lacks a lane that is tall enough for some patient.
var ErrNoRoom = errors.New("the slabs have no room for a patient")

// nobody is the patient of a lane that is free.
const nobody = math.MaxUint32

// A ranking gives each patient a lane by their present rows alone. Those who need the tallest slabs come first.
// So one more patient moves at most one other into each tier, which is all that a job's jitter allows for.
type ranking struct {
	lowest []int8 // by patient, the last tier that they fit, or -1 if they need no lane
	next   []int  // by that tier, the next lane. Its last entry is the number of lanes in use.
}

// rank makes no list grow, since that is a step which can't pause, and whose length would follow the rows.
func rank(l *Layout, patients int, rowsOf func(patient int) []int, tiers shape.Shape, proceed func() bool) (ranking, error) {
	r := ranking{make([]int8, patients), make([]int, len(tiers)+1)}
	for patient := range paced(patients, proceed) {
		rows := rowsOf(patient)
		if r.lowest[patient] = -1; !l.needsLane(rows) {
			continue
		}
		if r.lowest[patient] = int8(lowestTier(rows, tiers)); r.lowest[patient] < 0 {
			return r, ErrNoRoom
		}
		r.next[r.lowest[patient]+1]++
	}
	lanes := 0
	for i, tier := range tiers {
		if r.next[i+1], lanes = r.next[i+1]+r.next[i], lanes+tier.Slabs*circuit.Lanes; r.next[i+1] > lanes {
			return r, ErrNoRoom
		}
	}
	return r, nil
}

// take returns a patient's lane, or -1. It must be called once for each, in the order of their numbers.
func (r ranking) take(patient int) int {
	tier := r.lowest[patient]
	if tier < 0 {
		return -1
	}
	r.next[tier]++
	return r.next[tier] - 1
}

// seat returns the patient of each lane of each slab, until all have one.
func seat(l *Layout, counts Counts, tiers shape.Shape, proceed func() bool) ([]uint32, error) {
	r, err := rank(l, counts.Patients(), counts.Of, tiers, proceed)
	if err != nil {
		return nil, err
	}
	seated := make([]uint32, lanesIn(tiers))[:r.next[len(tiers)]]
	for patient := range paced(counts.Patients(), proceed) {
		if lane := r.take(patient); lane >= 0 {
			seated[lane] = uint32(patient)
		}
	}
	return seated, nil
}

// reseat returns the patient of each lane, or nobody. Each gets the tier that seat would give them, and keeps a lane that is in it.
func (e *Earlier) reseat(l *Layout, counts Counts, tiers shape.Shape, proceed func() bool) ([]uint32, error) {
	rows := make([]int, len(l.Tables))
	r, err := rank(l, counts.Patients(), func(patient int) []int {
		for table, count := range counts.Of(patient) {
			rows[table] = count + e.kept[patient*len(rows)+table].count()
		}
		return rows
	}, tiers, proceed)
	if err != nil {
		return nil, err
	}
	var tierOf []int8 // by slab
	free := make([]int, len(tiers))
	for i, tier := range tiers {
		free[i], tierOf = len(tierOf)*circuit.Lanes, append(tierOf, slices.Repeat([]int8{int8(i)}, tier.Slabs)...)
	}
	wanted := r.lowest // the tier of each patient who has no lane yet, or else -1
	for patient := range paced(len(wanted), proceed) {
		if lane := r.take(patient); lane >= 0 {
			wanted[patient] = tierOf[lane/circuit.Lanes]
		}
	}
	seats := slices.Repeat([]uint32{nobody}, lanesIn(tiers))
	for lane := range paced(min(len(e.Seats), len(seats)), proceed) {
		if patient := e.Seats[lane]; patient != nobody && int(patient) < len(wanted) && wanted[patient] == tierOf[lane/circuit.Lanes] {
			seats[lane], wanted[patient] = patient, -1
		}
	}
	for patient := range paced(len(wanted), proceed) {
		if tier := wanted[patient]; tier >= 0 {
			for ; seats[free[tier]] != nobody; free[tier]++ {
				if free[tier]%circuit.Lanes == 0 {
					proceed()
				}
			}
			seats[free[tier]] = uint32(patient)
		}
	}
	return seats, nil
}

func (l *Layout) needsLane(rows []int) bool {
	for table, count := range rows {
		if count > 0 && !l.Tables[table].IsUndated() {
			return true
		}
	}
	return false
}

// lowestTier returns the last tier that has room for a patient's rows, or -1.
func lowestTier(rows []int, tiers shape.Shape) int {
	if tooLow := slices.IndexFunc(tiers, func(tier shape.Tier) bool { return !fits(rows, tier.Heights) }); tooLow >= 0 {
		return tooLow - 1
	}
	return len(tiers) - 1
}

func fits(rows, heights []int) bool {
	for table, count := range rows {
		if count > heights[table] {
			return false
		}
	}
	return true
}

func lanesIn(tiers shape.Shape) (lanes int) {
	for _, tier := range tiers {
		lanes += tier.Slabs * circuit.Lanes
	}
	return lanes
}

// lanesOf returns the seats of the slabs from first up to end.
func lanesOf(seats []uint32, first, end int) []uint32 {
	return seats[min(first*circuit.Lanes, len(seats)):min(end*circuit.Lanes, len(seats))]
}
