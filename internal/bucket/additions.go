package bucket

import (
	"errors"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A history often comes in many loads, each of which covers all days. Such a load puts its rows beside the stored ones, and doesn't
// even read those unless it has some of their patients. That changes when a segment is written, and never what it holds.

// An addition is rows that a run holds beside those of its file. It is immutable.
type addition struct {
	data []byte // nil once it has been spilled to the file
	file stored
}

// additionFormat lists days. Each has its number, its keys, its number of columns, and then what appendPackedLists makes
// of its patients, sources and columns. Only the node that wrote such a file reads it.
const additionFormat = 1

// owners has at least the patients and the sources of a run's rows. It is immutable.
type owners struct{ patients, sources RowSet }

// ownersOf returns the owners of the edited run. It reads the run, unless an earlier load has.
func (e *editor) ownersOf() (*owners, error) {
	if e.part.owners != nil {
		return e.part.owners, nil
	}
	if err := errors.Join(e.readFile(), e.readAdditions()); err != nil {
		return nil, err
	}
	all := slices.Concat(slices.Concat(slices.Collect(maps.Values(e.additions))...), slices.Concat(slices.Collect(maps.Values(e.part.changed))...))
	if e.merged != nil {
		merged, err := e.merged.Owners()
		if err != nil {
			return nil, err
		}
		all = all.with(merged)
	}
	found := new(owners)
	for _, c := range all {
		for position, number := range c.Patients {
			found.patients.Add(int(number))
			found.sources.Add(int(at(c.Sources, position)))
		}
	}
	e.part.owners = found
	return found, nil
}

// with returns the owners after a load. numbers is what admit returned. Unknown owners stay so.
func (o *owners) with(source uint32, numbers [][]uint32) *owners {
	if o == nil {
		return nil
	}
	next := &owners{slices.Clone(o.patients), slices.Clone(o.sources)}
	next.sources.Add(int(source))
	for _, ofDay := range numbers {
		for _, number := range ofDay {
			if number < ofErased {
				next.patients.Add(int(number))
			}
		}
	}
	return next
}

// addsBeside reports whether the load may leave its rows beside the stored ones. A night's loads are quicker to share their few days in memory.
func (a *applier) addsBeside() bool {
	return (a.load.Kind == Replace || !a.load.Kind.Folds()) && a.load.Days.Len() > day.RunDays
}

// extends reports whether a day has all rows of another that has some, and then more. It must have been made from that one.
func (d openDay) extends(before openDay) bool {
	return len(before) > 0 && len(d) > len(before) && d[:len(before)].len() == before.len()
}

// bystanders returns the owners of a run's rows if the load can neither remove any of those nor has to count them, and otherwise nil.
func (a *applier) bystanders(e *editor) *owners {
	if !a.addsBeside() || a.load.follows(OpensYear) || e.part.withRows == 0 || a.arrivals != nil { // a merge reads every day, whoever has rows there
		return nil
	}
	o, err := e.ownersOf()
	if err != nil || a.load.Kind == Replace && (o.sources.Has(int(a.load.Source)) || o.sources.Has(0)) {
		return nil // reading a day meets the same error
	}
	return o
}

// areStrangersTo reports whether none of some patients has a row in the run.
func (o *owners) areStrangersTo(numbers []uint32) bool {
	return o != nil && !slices.ContainsFunc(numbers, func(number uint32) bool { return o.patients.Has(int(number)) })
}

// add gives a day more rows, without reading those that it has.
func (e *editor) add(of day.Day, more openDay) {
	if before, isOpen := e.part.changed[of]; isOpen {
		e.set(of, before, slices.Concat(before, more))
		return
	}
	e.state.counting.replace(e.part.partKey, nil, more)
	if !e.hasAdded {
		e.hasAdded, e.part.additions = true, append(slices.Clip(e.part.additions), addition{data: appendUint32s(nil, additionFormat)})
	}
	rows, last := more.joined(), &e.part.additions[len(e.part.additions)-1]
	last.data = appendUint32s(appendList(appendUint32s(last.data, uint32(of)), rows.Keys), uint32(len(rows.Values)))
	last.data = appendPackedLists(last.data, append([][]uint32{rows.Patients, rows.Sources}, rows.Values...))
	e.part.rows, e.part.unspilledRows = e.part.rows+more.len(), e.part.unspilledRows+more.len()
	e.part.withRows, e.part.added = e.part.withRows|maskOfDay(of), e.part.added|maskOfDay(of)
}

// readAdditions sets the editor's additions. It needn't see its own, since a load visits each day once.
func (e *editor) readAdditions() (err error) {
	if e.additions != nil {
		return nil
	}
	days := map[day.Day]openDay{}
	for _, one := range e.part.additions {
		if one.file.exists() {
			if one.data, err = e.files.Read(one.file.name); err != nil {
				return err
			}
		}
		d, err := newDecoder("added rows", one.data, additionFormat)
		if err != nil {
			return err
		}
		for len(d.rest) > 0 {
			of, keys, columns := day.Day(d.uint32()), d.list(), d.uint32()
			rows := segment.Rows{Keys: keys, Patients: d.packedList(), Sources: d.packedList()}
			for ; columns > 0 && !d.failed; columns-- {
				rows.Values = append(rows.Values, d.packedList())
			}
			d.bytes(packedSlack)
			days[of] = append(days[of], chunk{Rows: &rows, left: len(rows.Patients)})
		}
		if err := d.finish(); err != nil {
			return err
		}
	}
	e.additions = days
	return nil
}

// rowsToBuild returns what segment.Build needs of a day, once the part's file has been read.
func (e *editor) rowsToBuild(of day.Day) (segment.Rows, error) {
	if _, isChanged := e.part.changed[of]; !isChanged && e.merged != nil {
		if err := e.readAdditions(); err != nil {
			return segment.Rows{}, err
		}
		if further := e.additions[of].joined(); e.merged.CanSplice(e.part.schema, e.part.header, of, further) {
			further.AreFurther = true
			return further, nil
		}
	}
	rows, err := e.day(of)
	return rows.joined(), err
}

// spill returns the Part with the additions that it has in memory moved to one file.
func (p *Part) spill(files Files) (*Part, error) {
	next, pieces := *p, [][]byte{appendUint32s(nil, additionFormat)}
	next.additions, next.unspilledRows = nil, 0
	for _, one := range p.additions {
		if one.file.exists() {
			next.additions = append(next.additions, one)
		} else {
			pieces = append(pieces, one.data[len(pieces[0]):])
		}
	}
	file, err := write(files, slices.Concat(pieces...))
	next.additions = append(next.additions, addition{file: file})
	return &next, err
}
