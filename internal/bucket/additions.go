package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A history often comes in many loads, each with all days of other patients. Such a load needs none of the stored rows, so it
// leaves them unread and puts its own beside them. That changes when a segment is written, and never what it holds.

// An addition is rows that a run holds beside those of its file. It is immutable.
type addition struct {
	days map[day.Day]segment.Rows // nil once they have been spilled
	file stored
}

// owners has at least the patients and the sources of a run's rows. It is immutable.
type owners struct{ patients, sources RowSet }

// ownersOf returns the owners of the edited run. It reads the run, unless an earlier load has.
func (e *editor) ownersOf() (*owners, error) {
	if e.part.owners != nil {
		return e.part.owners, nil
	}
	found := new(owners)
	for left := e.part.withRows; left != 0; left &= left - 1 {
		open, err := e.day(left.first(e.part.run))
		if err != nil {
			return nil, err
		}
		for _, c := range open {
			for position, number := range c.Patients {
				found.patients.Add(int(number))
				found.sources.Add(int(at(c.Sources, position)))
			}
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

// bystanders returns the owners of a run's rows if the load can neither remove any of those nor has to count them, and otherwise nil.
// It is nil for a night's load too, which is quicker to read its few days.
func (a *applier) bystanders(e *editor) *owners {
	if a.load.Kind.Folds() && a.load.Kind != Replace || a.load.Days.Len() <= day.RunDays || e.part.withRows == 0 {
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
	if e.adding == nil {
		e.adding = map[day.Day]segment.Rows{}
		e.part.additions = append(slices.Clip(e.part.additions), addition{days: e.adding})
	}
	e.touched, e.adding[of] = true, more.joined()
	e.part.rows, e.part.withRows, e.part.added = e.part.rows+more.len(), e.part.withRows|maskOfDay(of), e.part.added|maskOfDay(of)
}

// withAdditions returns a day's rows from the file, with those that were added beside them.
func (e *editor) withAdditions(open openDay, of day.Day) (_ openDay, err error) {
	for _, one := range e.part.additions {
		if one.file.exists() {
			if e.unspilled == nil {
				e.unspilled = map[Name]map[day.Day]segment.Rows{}
			}
			if e.unspilled[one.file.name] == nil {
				if e.unspilled[one.file.name], err = readSpilled(one.file, e.files); err != nil {
					return nil, err
				}
			}
			one.days = e.unspilled[one.file.name]
		}
		if rows := one.days[of]; len(rows.Patients) > 0 {
			open = append(open, chunk{Rows: &rows, left: len(rows.Patients)})
		}
	}
	return open, nil
}

// spilledFormat lists days, each with its number, its keys, its number of columns, and then its patients, sources and columns.
// Only the node that wrote such a file reads it.
const spilledFormat = 1

// spill returns the Part with the additions that it has in memory moved to one file.
func (p *Part) spill(files Files) (*Part, error) {
	next, data := *p, appendUint32s(nil, spilledFormat)
	next.additions = slices.DeleteFunc(slices.Clone(p.additions), func(one addition) bool { return !one.file.exists() })
	for left := p.added; left != 0; left &= left - 1 {
		var open openDay
		for _, one := range p.additions {
			open = open.with(one.days[left.first(p.run)])
		}
		rows := open.joined()
		data = appendUint32s(appendList(appendUint32s(data, uint32(left.first(p.run))), rows.Keys), uint32(len(rows.Values)))
		for _, list := range append([][]uint32{rows.Patients, rows.Sources}, rows.Values...) {
			data = appendUint32s(appendUint32s(data, uint32(len(list))), list...)
		}
	}
	file, err := write(files, data)
	next.additions = append(next.additions, addition{file: file})
	return &next, err
}

func readSpilled(file stored, files Files) (map[day.Day]segment.Rows, error) {
	data, err := files.Read(file.name)
	if err != nil {
		return nil, err
	}
	d, err := newDecoder("spilled rows", data, spilledFormat)
	if err != nil {
		return nil, err
	}
	days := map[day.Day]segment.Rows{}
	for len(d.rest) > 0 {
		of, keys, columns := day.Day(d.uint32()), d.list(), d.uint32()
		rows := segment.Rows{Keys: keys, Patients: d.shortList(), Sources: d.shortList()}
		for ; columns > 0 && !d.failed; columns-- {
			rows.Values = append(rows.Values, d.shortList())
		}
		days[of] = rows
	}
	return days, d.finish()
}
