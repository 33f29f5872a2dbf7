package segment

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// Build makes a segment in memory. Each of the header's days comes from days, or else from the
// last of earlier that covers it, or else has no rows. So it also replaces a day, merges
// periods and cuts them. Days of an earlier segment are copied bit by bit, unless the table has changed since.
//
// The same header, table and rows always give the same bytes, in whatever order or way the rows
// came. Build checks the rows against the table's values, but not against its limits on a patient.
func Build(table *schema.Schema, h Header, days map[day.Day]Rows, earlier ...*Segment) (*Segment, error) {
	b := builder{table: table, header: h, period: planes.Period{Shape: planes.ShapeOf(table), Days: h.Days, Patients: h.Patients}}
	s, err := b.build(days, earlier)
	if err != nil {
		return nil, fmt.Errorf("build segment: %w", err)
	}
	return s, nil
}

type builder struct {
	table  *schema.Schema
	header Header
	period planes.Period
	widths [labels]int
	pieces []piece
	rows   int
}

// piece is one day of new rows, or some days of an earlier segment, or one day of both.
type piece struct {
	days day.Range
	rows *storedRows
	from *Segment
}

func (b *builder) build(days map[day.Day]Rows, earlier []*Segment) (*Segment, error) {
	if err := b.header.check(); err != nil {
		return nil, err
	}
	for d := range days {
		if !b.header.Days.Contains(d) {
			return nil, errors.New("some rows are outside the segment's days")
		}
	}
	for d := b.header.Days.First; d <= b.header.Days.Last; d++ {
		b.period.DayStarts = append(b.period.DayStarts, uint32(b.rows))
		if err := b.planDay(d, days, earlier); err != nil {
			return nil, err
		}
		if b.rows > MaxRows {
			return nil, fmt.Errorf("a segment holds at most %d rows", MaxRows)
		}
	}
	b.period.DayStarts = append(b.period.DayStarts, uint32(b.rows))
	for _, p := range b.pieces {
		if err := b.widen(p); err != nil {
			return nil, err
		}
	}
	s := &Segment{Header: b.header, contents: layOut(&b.header, b.period, b.widths, spareRange(b.table.Unit, b.header.Days))}
	s.data = make([]byte, s.size)
	for _, p := range b.pieces {
		if p.from == nil {
			s.putDay(p.days, p.rows)
		} else if p.rows != nil {
			if err := s.spliceDay(p.days, p.from, p.rows); err != nil {
				return nil, err
			}
		} else if err := s.copyDays(p.days, p.from); err != nil {
			return nil, err
		}
	}
	if index := s.index; index != nil {
		s.period.Index.Put(s.data[index.offset:], s.spareRows(s.spareRange), &s.period, s.writable(s.patients)[0], s.writable(s.columns[0]...))
	}
	return s, s.seal()
}

// planDay adds a day to the pieces.
func (b *builder) planDay(d day.Day, days map[day.Day]Rows, earlier []*Segment) (err error) {
	p := piece{days: day.Range{First: d, Last: d}}
	rows, given := days[d]
	for _, s := range earlier {
		if (!given || rows.AreFurther) && s.Days.Contains(d) {
			p.from = s
		}
	}
	if p.from != nil && !given && (p.from.Patients > b.header.Patients || !slices.Equal(p.from.period.Shape, b.period.Shape)) {
		if rows, err = p.from.Rows(d); err != nil {
			return err
		}
		p.from = nil
	}
	if p.from != nil {
		b.rows += p.from.Len(p.days)
	}
	if p.from == nil || given {
		p.rows, err = rows.stored(b.table, b.header.Patients)
		b.pieces, b.rows = append(b.pieces, p), b.rows+len(rows.Patients)
		return err
	}
	if last := len(b.pieces) - 1; last >= 0 && b.pieces[last].from == p.from && b.pieces[last].rows == nil {
		b.pieces[last].days.Last = d
	} else {
		b.pieces = append(b.pieces, p)
	}
	return nil
}

// widen makes room for a piece's labels.
func (b *builder) widen(p piece) error {
	for label := range b.widths {
		if p.from != nil {
			planes, err := p.from.planes(p.from.labels[label])
			if err != nil {
				return err
			}
			b.widths[label] = max(b.widths[label], planes.Used(p.from.rowsOf(p.days)))
		}
		if p.rows != nil && len(p.rows.patients) > 0 {
			b.widths[label] = max(b.widths[label], bits.Len32(column.Largest(p.rows.labels[label])))
		}
	}
	return nil
}

// writable returns the planes of some sections of a segment that is being built. A nil section has none.
func (s *Segment) writable(sections ...*section) []planes.Planes {
	planes := make([]planes.Planes, len(sections))
	for i, section := range sections {
		if section != nil {
			planes[i] = section.asPlanes(s.data[section.offset:])
		}
	}
	return planes
}

// runEnds returns the row after each run of some days, from the bytes of a section of run starts.
func (s *Segment) runEnds(section *section, data []byte, days day.Range) []uint32 {
	return s.asRunStarts(section, data)[int(days.First-s.Days.First)*section.runs+1:][:days.Len()*section.runs]
}

func (s *Segment) putDay(d day.Range, rows *storedRows) {
	first, _ := s.rowsOf(d)
	canonical := rows.canonical()
	for o, order := range s.period.Orders {
		sorted, runLengths := order.Sort(rows.columns, canonical)
		planes.Put(s.writable(s.sectionsOf(o)...), rows.numbersOf(o), sorted, first)
		ends, end := s.runEnds(s.runStarts[o], s.data[s.runStarts[o].offset:], d), uint32(first)
		for run, length := range runLengths {
			end += length
			ends[run] = end
		}
	}
}

// copyDays copies from a segment of the same shape, which therefore has the same list of sections.
func (s *Segment) copyDays(days day.Range, from *Segment) error {
	first, count := s.rowsOf(days)
	fromFirst, _ := from.rowsOf(days)
	for i, section := range s.sections {
		if section == s.index {
			continue
		}
		data, err := from.fetch(from.sections[i])
		if err != nil {
			return err
		}
		if section.runs == 0 {
			s.writable(section)[0].Copy(first, from.sections[i].asPlanes(data), fromFirst, count)
			continue
		}
		ends := s.runEnds(section, s.data[section.offset:], days)
		for run, end := range from.runEnds(from.sections[i], data, days) {
			ends[run] = end - uint32(fromFirst) + uint32(first)
		}
	}
	return nil
}
