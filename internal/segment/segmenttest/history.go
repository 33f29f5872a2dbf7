// Package segmenttest draws random buckets of segments, and scans of them, for the tests of engines.
package segmenttest

import (
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
	"ration/internal/segment"
)

// ToSegment numbers patients by their hashes' remainders, and turns codes into value numbers.
func ToSegment(table *schema.Schema, rows column.Rows, patients uint32) segment.Rows {
	converted := segment.Rows{Patients: make([]uint32, len(rows.Patients)), Values: make([][]uint32, len(rows.Codes))}
	for row, hash := range rows.Patients {
		converted.Patients[row] = uint32(hash % uint64(patients))
	}
	for c, codes := range rows.Codes {
		size := table.Columns[c].Size()
		converted.Values[c] = make([]uint32, len(codes))
		for row, code := range codes {
			converted.Values[c][row] = (code + 1) % (size + 1)
		}
	}
	return converted
}

// asPlanned returns rows as the naive evaluator must see them under some revision.
func asPlanned(table *schema.Schema, rows segment.Rows) column.Rows {
	planned := column.Rows{Codes: make([][]uint32, len(table.Columns))}
	for row, patient := range rows.Patients {
		planned.Patients = append(planned.Patients, uint64(patient))
		for c := range table.Columns {
			code := min(ValueOf(rows, c, row)-1, table.Columns[c].Null())
			if ValueOf(rows, c, row) > table.Columns[c].Size() {
				code = scantest.UnknownCode
			}
			planned.Codes[c] = append(planned.Codes[c], code)
		}
	}
	return planned
}

// ValueOf returns a row's value number in a column, which the rows may lack.
func ValueOf(rows segment.Rows, c, row int) uint32 {
	if c >= len(rows.Values) {
		return 0
	}
	return rows.Values[c][row]
}

// A History is a bucket whose segments were written under three revisions of a random table. Its days count from 0.
type History struct {
	*scantest.Maker
	revisions []*scantest.Maker
	Segments  []*segment.Segment
	Days      []segment.Rows
	patients  uint32
	indexed   bool // whether the questions are such as an index serves
}

// NewHistory draws a history.
func NewHistory(seed uint64) *History {
	h := &History{Maker: scantest.NewMaker(seed)}
	if h.indexed = seed%3 == 0; h.indexed {
		h.Widen()
	}
	second := h.Revised()
	h.revisions = []*scantest.Maker{h.Maker, second, second.Revised()}
	for range 1 + h.IntN(3) {
		revision, first := h.revisions[h.IntN(3)], day.Day(len(h.Days))
		length, days := []int{1, 2, 5, 40}[h.IntN(4)], map[day.Day]segment.Rows{}
		h.patients += []uint32{1, 63, 700, 70_000}[h.IntN(4)]
		for range length {
			count := []int{0, 1, 64, 512, h.IntN(1000), h.IntN(30_000) / length, 8192 / length}[h.IntN(7)]
			rows := ToSegment(revision.Table, revision.Rows(count), h.patients)
			days[day.Day(len(h.Days))], h.Days = rows, append(h.Days, rows)
		}
		header := segment.Header{Days: day.Range{First: first, Last: day.Day(len(h.Days) - 1)}, Patients: h.patients}
		if header.IsCompact = (seed+uint64(len(h.Segments)))%4 == 1; header.IsCompact {
			header.DrawsRoomAfresh = true
		}
		built, err := segment.Build(revision.Table, header, days)
		if err == nil {
			built, err = segment.Open(built.Bytes())
		}
		if err != nil {
			panic(err)
		}
		h.Segments = append(h.Segments, built)
	}
	return h
}

// Ask draws a revision and a scan of some days, and returns those days' rows as that revision sees them.
func (h *History) Ask() (*schema.Schema, *scan.Scan, []column.Rows) {
	first := h.IntN(2) * h.IntN(len(h.Days))
	end := len(h.Days) - h.IntN(2)*h.IntN(len(h.Days)-first)
	revision := h.revisions[h.IntN(3)]
	revision.Days = end - first
	spec := revision.Scan()
	spec.Days = day.Range{First: day.Day(first), Last: day.Day(end - 1)}
	if h.indexed {
		spec.Where, spec.Measures = revision.Narrowed(spec.Where), append(spec.Measures, scan.Measure{Kind: scan.Distinct})
		for m := 1; m < len(spec.Measures); m++ {
			spec.Measures[m].Where = revision.Narrowed(spec.Measures[m].Where)
		}
	}
	var planned []column.Rows
	for _, rows := range h.Days[first:end] {
		planned = append(planned, asPlanned(revision.Table, rows))
	}
	return revision.Table, spec, planned
}
