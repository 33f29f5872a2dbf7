package segment

import (
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Scanner runs a plain scan on segments. It is safe for concurrent use.
type Scanner struct{ *planes.Scanner }

// NewScanner returns a scanner. It compiles the scan when it meets its first segment, and again
// for a segment that another revision of the table laid out differently.
func NewScanner(checked *scan.Checked) *Scanner { return &Scanner{planes.NewScanner(checked)} }

// NewSteadyScanner is [planes.NewSteadyScanner], and may return nil.
func NewSteadyScanner(checked *scan.Checked) *Scanner {
	if steady := planes.NewSteadyScanner(checked); steady != nil {
		return &Scanner{steady}
	}
	return nil
}

// NewEvenScanner is [planes.NewEvenScanner], and may return nil.
func NewEvenScanner(checked *scan.Checked) *Scanner {
	if even := planes.NewEvenScanner(checked); even != nil {
		return &Scanner{even}
	}
	return nil
}

// Evenness is [planes.Scanner.Evenness] for a segment.
func (s *Scanner) Evenness(one *Segment) (planes.Evenness, bool) {
	return s.Scanner.Evenness(&one.period)
}

// Prepare gets ready to scan a segment: see [planes.Scanner.Prepare].
func (s *Scanner) Prepare(one *Segment) error { return s.Scanner.Prepare(&one.period, scanned{one}) }

// Each calls do for each segment, until that fails. It stops with scan.ErrStopped if proceed does.
func Each(segments []*Segment, do func(*Segment) error, proceed func() bool) error {
	for _, s := range segments {
		if !proceed() {
			return scan.ErrStopped
		}
		if err := do(s); err != nil {
			return err
		}
	}
	return nil
}

// Pass adds segments of one bucket to a partial result: see [planes.Scanner.Start].
type Pass struct{ *planes.Pass }

// Start begins a pass. No segment's Header.Patients may exceed patients.
func (s *Scanner) Start(partial *scan.Partial, patients uint32, proceed func() bool) *Pass {
	return &Pass{s.Scanner.Start(partial, patients, proceed)}
}

// StartRound begins one of several passes: see [planes.Scanner.StartRound].
func (s *Scanner) StartRound(partial *scan.Partial, patients uint32, round, rounds int, proceed func() bool) *Pass {
	return &Pass{s.Scanner.StartRound(partial, patients, round, rounds, proceed)}
}

// Prepare is as for a Scanner.
func (p *Pass) Prepare(s *Segment) error { return p.Pass.Prepare(&s.period, scanned{s}) }

// Add adds a segment's rows on the scan's days. It fetches all the sections that it needs before it reads a row.
func (p *Pass) Add(s *Segment) error { return p.Pass.Add(&s.period, scanned{s}) }

// Batch is some rows that passed one of a Reader's filters.
type Batch = planes.Batch

// Reader gives out the rows of segments that pass each of some filters. It is safe for concurrent use.
type Reader struct{ selection *planes.Selection }

// NewReader prepares to read some rows of a table. In a filter, scan.DayColumn counts from days.First.
func NewReader(table *schema.Schema, days day.Range, choices ...planes.Choice) (*Reader, error) {
	selection, err := planes.NewSelection(table, days, choices...)
	if err != nil {
		return nil, err
	}
	return &Reader{selection}, nil
}

// Bytes is as for a [planes.Selection].
func (r *Reader) Bytes(rows int64) int64 { return r.selection.Bytes(rows) }

// Prepare is as for a Scanner.
func (r *Reader) Prepare(s *Segment) error { return r.selection.Prepare(&s.period, scanned{s}) }

// Read calls use for each tile of a segment and each choice, even if no row passes. The batch is valid only
// during the call. If use returns false, Read stops with scan.ErrStopped.
func (r *Reader) Read(s *Segment, use func(*Batch) bool) error {
	return r.selection.Read(&s.period, scanned{s}, use)
}

// scanned is a segment as planes.Sections.
type scanned struct{ segment *Segment }

func (s scanned) Column(order, column int) (planes.Planes, error) {
	return s.segment.planes(s.segment.columns[order][column])
}

func (s scanned) Patients() (planes.Planes, error) { return s.segment.planes(s.segment.patients) }

func (s scanned) BeforeLongStep() {
	if s.segment.BeforeLongStep != nil {
		s.segment.BeforeLongStep()
	}
}

func (s scanned) Index() ([]byte, error) { return s.segment.fetch(s.segment.index) }

func (s scanned) RunStarts(order int) ([]uint32, error) {
	section := s.segment.runStarts[order]
	data, err := s.segment.fetch(section)
	if err != nil {
		return nil, err
	}
	return s.segment.asRunStarts(section, data), nil
}
