package bucket

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"ration/internal/schema"
	"ration/internal/segment"
)

// Split cuts a bucket into merged States, one for each of some ranges that divide its own. Each numbers its
// patients afresh, so that its arrays are shorter. dataset is the revision at the State's version.
func (s *State) Split(dataset *schema.Dataset, ranges []Range, files Files) (_ []*State, err error) {
	if !s.hashes.isDividedBy(ranges) {
		return nil, fmt.Errorf("the ranges %x don't divide the bucket", ranges)
	}
	if s, err = s.readPatients(files); err != nil {
		return nil, err
	}
	var halves []*half
	for _, hashes := range ranges {
		halves = append(halves, s.newHalf(dataset, hashes))
	}
	for _, run := range slices.Sorted(maps.Keys(s.kept)) {
		days, err := s.kept[run].read(files)
		if err != nil {
			return nil, err
		}
		for _, h := range halves {
			h.kept[run] = newKeptRun(&keptDays{h.masks(days.kept), h.masks(days.doubted), days.everybody}, stored{})
		}
	}
	for _, key := range s.partKeys() {
		whole := s.edit(dataset.Tables[key.table], key.run, files)
		for _, h := range halves {
			if err := h.takeRows(whole); err != nil {
				return nil, err
			}
		}
	}
	for i := 0; i < len(halves) && s.census != nil; i++ {
		if halves[i].census, err = s.census.cut(halves[i], files); err != nil {
			return nil, err
		}
		halves[i].counting = nil
	}
	merged := make([]*State, len(halves))
	for i, h := range halves {
		if merged[i], err = h.Merge(files); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func (r Range) isDividedBy(ranges []Range) bool {
	for i, one := range ranges {
		if one.Last < one.First || i > 0 && (one.First == 0 || one.First-1 != ranges[i-1].Last) {
			return false
		}
	}
	return len(ranges) > 1 && ranges[0].First == r.First && ranges[len(ranges)-1].Last == r.Last
}

// A half is one of the States that Split is making, of which there are usually two.
type half struct {
	*State
	renumbered []uint32 // by a patient's number in the whole bucket
	sorter     numberSorter
	unwritten  backlog
}

const inOtherHalf = math.MaxUint32

func (s *State) newHalf(dataset *schema.Dataset, hashes Range) *half {
	h := &half{State: Empty(hashes), renumbered: slices.Repeat([]uint32{inOtherHalf}, int(s.Numbers()))}
	h.begins, h.seed, h.firstNulls, h.unrecorded, h.erased = s.begins, s.seed, s.firstNulls, s.unrecorded, s.erased.with(nil, hashes)
	h.prepared, h.drawsRoom, h.isCompact = s.prepared, s.drawsRoom, s.isCompact
	if s.census != nil {
		h.counting = new(rankEditor)
	}
	if s.Numbers() == 0 { // no load has brought a seed yet, so any noise would be known
		return h
	}
	patients := slices.DeleteFunc(s.numbers.list(0, s.Numbers()), func(one numbered) bool { return !hashes.Contains(one.patient) })
	visitors := make([]visitor, len(patients))
	for i, one := range patients {
		visitors[i].patient = one.patient
	}
	h.numbers = h.numbers.assign(visitors, 0, newDraws(dataset.Tables[0].Sizing(), s.seed, hashes, 0))
	for i, one := range patients {
		h.renumbered[one.number] = visitors[i].number
	}
	return h
}

func (h *half) masks(whole maskTable) maskTable {
	all := whole.list()
	order := h.sorter.empty(len(all))
	for position, one := range all {
		if number := h.renumbered[one.number]; number != inOtherHalf {
			order = append(order, placed{number, int32(position)})
		}
	}
	own := make([]numberedMask, len(order))
	for i, one := range h.sorter.sort(order) {
		own[i] = numberedMask{one.number, all[one.position].mask}
	}
	return maskTable{}.with(own)
}

// takeRows writes the half's segment for one run of the whole bucket.
func (h *half) takeRows(whole *editor) error {
	key := whole.part.partKey
	e := h.edit(whole.part.schema, key.run, whole.files)
	for left := whole.part.withRows; left != 0; left &= left - 1 {
		stored, err := whole.day(left.first(key.run))
		if err != nil {
			return err
		}
		rows := stored.joined()
		positions, count := make([]int32, len(rows.Patients)), 0
		for position, number := range rows.Patients {
			positions[count] = int32(position)
			count += isBelow(uint64(h.renumbered[number]), inOtherHalf)
		}
		own := appendRows(segment.Rows{}, &rows, positions[:count])
		for i, number := range own.Patients {
			own.Patients[i] = h.renumbered[number]
		}
		e.set(left.first(key.run), nil, openDay{}.with(own))
	}
	e.setLost(whole.part.lost)
	e.finish()
	return h.unwritten.add(h.State, key, whole.files)
}
