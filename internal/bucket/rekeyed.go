package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A key may include the patient's ID. A row that its sender now has under a merged person's other ID then has another key,
// and would count beside the stored one. It may also be a further row, if each ID had a visit number 1. So the load must stop.

// A likeKey is what two rows of a merged person share if their keys differ only in the ID.
type likeKey struct {
	number uint32
	values uint64
}

// findRekeyed looks on a load's days for a stored row of its source that one of its rows may be meant to repeat, correct or delete, and doesn't.
func (s *State) findRekeyed(load Load, files Files) (_ *Unreached, err error) {
	table := load.Table
	if load.WasMerged == nil || !table.DeclaresKey() || !slices.Contains(table.KeyNames(), table.Unit.Column) || load.Kind != Append && !load.Kind.GoesByKey() {
		return nil, nil
	}
	a := &applier{load: load, files: files}
	if a.state, err = s.readPatients(files); err != nil {
		return nil, err
	}
	likeKeyOf := func(number uint32, of day.Day, r row) likeKey {
		hash := uint64(1)
		for _, name := range table.KeyNames() {
			if column := table.Index(name); column >= 0 {
				hash = mix(hash, uint64(r.value(column))<<1)
			} else if name != table.Unit.Column {
				hash = mix(hash, uint64(uint32(of))<<1)
			}
		}
		return likeKey{number, hash}
	}
	sought, isSought := map[likeKey][]sentKey{}, RowSet(nil)
	err = a.eachRun(func(_ day.Run, _ day.Range, sent []DayRows) error {
		for _, rows := range sent {
			for position, key := range rows.Keys {
				if key == 0 || !load.WasMerged(rows.Patients[position]) {
					continue
				}
				if number, isKnown := a.state.numbers.find(rows.Patients[position]); isKnown {
					like := likeKeyOf(number, rows.Day, row{rows: &segment.Rows{Values: rows.Codes}, position: int32(position)})
					sought[like] = append(sought[like], sentKey{key: key, day: rows.Day})
					isSought.Add(int(number))
				}
			}
		}
		return nil
	})
	if err != nil || len(sought) == 0 {
		return nil, err
	}
	var suspects []Unreached
	isStored := map[uint64]bool{}
	for run, days := range load.Days.Runs() {
		e := a.state.edit(table, run, files)
		for of := days.First; of <= days.Last; of++ {
			stored, err := e.day(of)
			if err != nil {
				return nil, err
			}
			own := stored.filter(func(number uint32) bool { return isSought.Has(int(number)) })
			for position, number := range own.Patients {
				if r := (row{rows: &own, position: int32(position)}); r.source() == load.Source && r.key() != 0 {
					isStored[r.key()] = true
					for _, sent := range sought[likeKeyOf(number, of, r)] {
						suspects = append(suspects, Unreached{Day: of, SentDay: sent.day, Key: sent.key, IsOwn: true, IsRekeyed: true})
					}
				}
			}
		}
	}
	if i := slices.IndexFunc(suspects, func(suspect Unreached) bool { return !isStored[suspect.Key] }); i >= 0 {
		return &suspects[i], nil
	}
	return nil, nil
}
