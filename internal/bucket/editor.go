package bucket

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

// An editor changes the days of one Part. It works on a copy, which it puts in a State that nobody else sees yet.
type editor struct {
	state  *State
	files  Files
	part   Part
	merged *segment.Segment // the part's file, once it has been read

	additions map[day.Day]openDay // the part's, once they have been read
	hasAdded  bool                // this editor made the part's last addition
}

// edit starts to change a run of a table. The run gets a segment, in the layout of today's table and numbers, whether or not a row changes.
func (s *State) edit(table *schema.Schema, run day.Run, files Files) *editor {
	return s.editAs(table, s.Numbers(), run, files)
}

func (s *State) editAs(table *schema.Schema, numbers uint32, run day.Run, files Files) *editor {
	e := &editor{state: s, files: files, part: Part{partKey: partKey{table.Position, run}}}
	if before := s.parts[e.part.partKey]; before != nil {
		e.part = *before
	}
	changed := map[day.Day]openDay{}
	maps.Copy(changed, e.part.changed)
	e.part.shape, e.part.changed, e.part.schema = shapeOf(table, numbers), changed, table
	e.part.header = segment.Header{Table: table.Position, Bucket: segment.Bucket(s.hashes), Days: run.Days(), Patients: numbers, Seed: s.seed}
	e.part.header.DrawsRoomAfresh, e.part.header.IsCompact = s.drawsRoom, s.isCompact
	return e
}

func shapeOf(table *schema.Schema, numbers uint32) uint64 {
	return xxhash.Sum64(appendUint32s(nil, append(nullCodes(table), numbers)...))
}

// day returns the rows that a day holds.
func (e *editor) day(of day.Day) (open openDay, err error) {
	if open, found := e.part.changed[of]; found || e.part.withRows&maskOfDay(of) == 0 {
		return open, nil
	}
	if err := e.readFile(); err != nil {
		return nil, err
	}
	if e.merged != nil {
		rows, err := e.merged.Rows(of)
		if err != nil {
			return nil, err
		}
		open = open.with(rows)
	}
	if e.part.added&maskOfDay(of) == 0 {
		return open, nil
	}
	err = e.readAdditions()
	return append(open, e.additions[of]...), err
}

// readFile sets merged, if the part has a file.
func (e *editor) readFile() (err error) {
	if e.merged == nil && e.part.file.exists() {
		e.merged, err = e.part.readFile(e.files)
	}
	return err
}

// set gives a day other rows than those that day returned.
func (e *editor) set(of day.Day, before, after openDay) {
	e.state.counting.replace(e.part.partKey, before, after)
	e.part.changedRows += after.len() - e.part.changed[of].len()
	e.part.changed[of] = after
	e.part.rows += after.len() - before.len()
	if e.part.withRows &^= maskOfDay(of); len(after) > 0 {
		e.part.withRows |= maskOfDay(of)
	}
}

// clear removes all rows of the run, without reading them.
func (e *editor) clear() {
	clear(e.part.changed)
	e.part.rows, e.part.changedRows, e.part.withRows = 0, 0, 0
	e.dropFiles()
}

// dropFiles leaves the run only the days that have been set.
func (e *editor) dropFiles() {
	e.part.file, e.merged = stored{}, nil
	e.part.additions, e.part.added, e.part.unspilledRows = nil, 0, 0
}

// clearDays removes the rows of some days.
func (e *editor) clearDays(days day.Range) error {
	for of := days.First; of <= days.Last; of++ {
		rows, err := e.day(of)
		if err != nil {
			return err
		}
		e.set(of, rows, nil)
	}
	return nil
}

func (e *editor) setLost(lost dayMask) { e.part.lost = lost }

func (e *editor) finish() { e.state.parts[e.part.partKey] = new(e.part) }

// finishLoad is finish for a run in a load's range. The stamp gives the segment's file a new name even if no row has changed.
// Otherwise the next scan's time would show whether one had: see journal/what-a-load-makes-cold.md.
func (e *editor) finishLoad(stamp uint64) {
	e.part.header.Stamp = stamp
	e.finish()
}
