package bucket

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

// An erasure with the rule Merges first appends the rows that its parcels bring from other IDs. journal/merges.md has the argument.

// takeIn returns the State with a bucket's arriving rows, and a Tally of Stored and Dropped rows for each table. It writes no segment.
func (s *State) takeIn(erasure Load, arrivals Transfer, files Files) (_ *State, byTable []Tally, err error) {
	if erasure.follows(CarriesHistory) {
		if s, err = s.carryDays(erasure, arrivals, files); err != nil {
			return nil, nil, err
		}
	}
	for _, table := range erasure.Revisions[0].Tables {
		load := erasure.appendingTo(table, s.storedDays(table))
		a := &applier{load: load, files: files, mostIdleRows: mostIdleRows, arrivals: arrivals, tallies: make([]Tally, load.Days.Len())}
		if load.Days.Len() > 0 {
			if err := a.apply(s); err != nil {
				return nil, nil, err
			}
			s = a.state
		}
		var sum Tally
		for i, tally := range a.tallies {
			sum.Stored, sum.Dropped = sum.Stored+tally.Stored, sum.Dropped+tally.Dropped
			sum.MergeDrops = append(sum.MergeDrops, dropsAmong(arrivals[tableDay{table.Position, load.Days.First + day.Day(i)}], table.Position, &tally)...)
		}
		byTable = append(byTable, sum)
	}
	return s, byTable, nil
}

// A MergeDrop counts the rows of one source and day for which the kept IDs had no room.
type MergeDrop struct {
	Table  int
	Source uint32
	Day    day.Day
	Rows   int64
}

func dropsAmong(sent DayRows, table int, tally *Tally) (drops []MergeDrop) {
	bySource := map[uint32]int64{}
	for position := range sent.Patients {
		if tally.drops(position) {
			bySource[at(sent.sources, position)]++
		}
	}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		drops = append(drops, MergeDrop{table, source, sent.Day, bySource[source]})
	}
	return drops
}

// appendingTo returns the part of a merge that appends to one table, which has rows only within some days. No two tables share a draw.
func (l *Load) appendingTo(table *schema.Schema, days day.Range) Load {
	load := *l
	load.Rules, load.Seed = UsualRules|l.Rules&CarriesHistory, l.seedFor(table.Position)
	if load.Table, load.Kind, load.Days = table, AppendRepeats, days; !table.IsUndated() {
		load.Days = days.Intersect(l.Days)
	}
	return load
}

func (l *Load) seedFor(table int) Seed {
	hash := sha256.Sum256(appendUint32s(slices.Clone(l.Seed[:]), uint32(table)))
	return Seed(hash[:len(Seed{})])
}

// storedDays spans a table's segments. Which those are follows from the loads' ranges.
func (s *State) storedDays(table *schema.Schema) day.Range {
	keys := slices.DeleteFunc(s.partKeys(), func(key partKey) bool { return key.table != table.Position })
	switch {
	case len(keys) == 0:
		return noDays
	case table.IsUndated():
		return day.UndatedRange
	}
	return day.Range{First: keys[0].run.Days().First, Last: keys[len(keys)-1].run.Days().Last}
}

// eachRunOfArrivals is eachRun for a merge. It passes over the runs that have no segment, from which no row can come.
func (a *applier) eachRunOfArrivals(visit func(run day.Run, days day.Range, sent []DayRows) error) error {
	table := a.load.Table.Position
	for run, days := range a.load.Days.Runs() {
		if a.before.parts[partKey{table, run}] == nil {
			continue
		}
		sent := make([]DayRows, days.Len())
		for i := range sent {
			sent[i] = a.arrivals[tableDay{table, days.First + day.Day(i)}]
			sent[i].Day = days.First + day.Day(i)
		}
		if err := visit(run, days, sent); err != nil {
			return err
		}
	}
	return nil
}

// takeInPatients is storePatients for a merge. A source has one row of a patient, and the kept ID's stays.
// Among several arriving rows from one source the first wins, and an ID that had no row shows its first: see SortByRank.
// Release 0.6.0 took the lowest key, stored the kept ID as its key, and showed the lowest source.
func (a *applier) takeInPatients(e *editor, before, reserved openDay, sent DayRows, numbers []uint32) (taken int64) {
	type place struct{ number, source uint32 }
	var receives RowSet
	var positions []int32
	for position, number := range numbers {
		if number < ofErased {
			receives.Add(int(number))
			positions = append(positions, int32(position))
		}
	}
	isTaken, stored := map[place]bool{}, slices.Concat(before, reserved).filter(func(number uint32) bool { return receives.Has(int(number)) })
	for position, number := range stored.Patients {
		isTaken[place{number, at(stored.Sources, position)}] = true
	}
	keys := sent.Keys
	if !a.load.follows(CarriesHistory) {
		slices.SortFunc(positions, func(a, b int32) int { return cmp.Compare(at(sent.Keys, int(a)), at(sent.Keys, int(b))) })
		keys = sent.Patients
	}
	positions = slices.DeleteFunc(positions, func(position int32) bool {
		own := place{numbers[position], at(sent.sources, int(position))}
		wasTaken := isTaken[own]
		isTaken[own] = true
		return wasTaken
	})
	arriving := appendRows(segment.Rows{}, &segment.Rows{Patients: numbers, Sources: sent.sources, Keys: keys, Values: sent.Codes}, positions)
	var shown, waiting openDay
	if all := reserved.with(arriving).joined(); a.load.follows(CarriesHistory) {
		shown, waiting = promoteBy(before, all, cmp.Compare)
	} else {
		shown, waiting = promote(before, all)
	}
	e.set(Undated, before, shown)
	e.set(reserveDay, reserved, waiting)
	return int64(len(positions))
}

// withoutMerges is for loads that can't be applied. It takes each merge for a load of every table's loaded days, and then a plain erasure.
func withoutMerges(later []Load, loaded []day.Range) (loads []Load) {
	for _, load := range later {
		for i := 0; load.follows(Merges) && i < len(load.Revisions[0].Tables); i++ {
			for _, days := range loaded {
				if part := load.appendingTo(load.Revisions[0].Tables[i], days); part.Table.IsUndated() == (days == day.UndatedRange) && part.Days.Len() > 0 {
					loads = append(loads, part)
				}
			}
		}
		load.Rules &^= Merges
		loads = append(loads, load)
	}
	return loads
}
