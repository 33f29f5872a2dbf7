package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

// A key may include the patient's ID. A row that its sender now has under a merged person's other ID then has another key,
// and would count beside the stored one. It may also be a further row, if each ID had a visit number 1. So the load must stop.

// A likeKey is what two rows of a merged person share if their keys differ only in the ID.
type likeKey struct {
	number uint32
	values uint64
}

// findRekeyed looks for a stored row of its sender's that one of its rows may be meant to repeat, correct or delete, and doesn't.
func (s *State) findRekeyed(load Load, files Files) (found *Unreached, err error) {
	table := load.Table
	if load.WasMerged == nil || !table.DeclaresKey() || !slices.Contains(table.KeyNames(), table.Unit.Column) {
		return nil, nil
	}
	if load.Kind == AppendRepeats || load.Kind == Append && load.follows(KeepsRekeyed) {
		return nil, nil
	}
	replaces := load.Kind != Append && !load.Kind.GoesByKey()
	if replaces && (keyHasDay(table) || table.HasSpans()) { // it removes every row that one of its own could be
		return nil, nil
	}
	k := &keySearch{chooser: newChooser(load, nil)}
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
					r := row{rows: &segment.Rows{Values: rows.Codes}, position: int32(position)}
					like := likeKeyOf(number, rows.Day, r)
					sought[like] = append(sought[like], sentKey{key: key, day: rows.Day, values: k.valuesHash(r)})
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
	isStored, isOwnKey := map[uint64]bool{}, map[uint64]bool{}
	err = a.eachStoredRow(isSought, func(of day.Day, r row) {
		isOwn := r.source() == load.Source
		if !k.mayHaveSent(r.source()) || r.key() == 0 {
			return
		}
		isStored[r.key()], isOwnKey[r.key()] = true, isOwnKey[r.key()] || isOwn
		for _, sent := range sought[likeKeyOf(r.number(), of, r)] {
			// A replacement removes the rows of its days, and has no flag to say that a row is a further one.
			if !replaces || !load.Days.Contains(of) && sent.values == k.valuesHash(r) {
				suspects = append(suspects, Unreached{Day: of, SentDay: sent.day, Key: sent.key, IsOwn: isOwn, IsRekeyed: isOwn})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for _, suspect := range suspects {
		if !isStored[suspect.Key] || suspect.IsOwn && !isOwnKey[suspect.Key] {
			found = found.Or(&suspect)
		}
	}
	return found, nil
}

func keyHasDay(table *schema.Schema) bool {
	return slices.ContainsFunc(table.KeyNames(), func(name string) bool { return table.Index(name) < 0 && name != table.Unit.Column })
}

// eachStoredRow visits some patients' rows on all days where a key of the load may be. It decodes only the days that have one.
func (a *applier) eachStoredRow(patients RowSet, visit func(day.Day, row)) error {
	table := a.load.Table
	isWanted := func(number uint32) bool { return patients.Has(int(number)) }
	earlier := &earlierRows{before: a.state, load: &a.load, files: a.files}
	for _, key := range a.state.partKeys() {
		isLoaded := key.run.Days().Intersect(a.load.Days).Len() > 0
		if key.table != table.Position || keyHasDay(table) && !isLoaded {
			continue
		}
		owners, err := earlier.owners(key.run)
		if err != nil && isLoaded && a.load.Kind == ReplaceAll { // which may restore days that can't be read
			continue
		} else if err != nil {
			return err
		}
		e := &editor{files: a.files, part: *a.state.parts[key]}
		for i, numbers := range owners {
			if !slices.ContainsFunc(numbers, isWanted) {
				continue
			}
			of := key.run.Days().First + day.Day(i)
			stored, err := e.day(of)
			if err != nil {
				return err
			}
			own := stored.filter(isWanted)
			for position := range own.Patients {
				visit(of, row{rows: &own, position: int32(position)})
			}
		}
	}
	return nil
}
