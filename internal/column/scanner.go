package column

import (
	"errors"
	"reflect"
	"slices"
	"sync"
)

// Scanner runs a scan on periods, whichever revisions they were written under. It is safe for concurrent use.
type Scanner struct {
	checked *Checked
	kernels *kernels
	compile func(layout) (*Program, error)

	mutex sync.Mutex
	last  compiled // only one program is kept, as a node reserves memory for one
}

// compiled is a program, and the periods that it suits.
type compiled struct {
	shape   Shape
	layout  layout
	program *Program
}

// NewScanner returns a scanner, which compiles the scan when it meets its first period.
func NewScanner(checked *Checked) *Scanner {
	s := &Scanner{checked: checked, kernels: fastest}
	s.compile = s.compileScan
	return s
}

func (s *Scanner) compileScan(l layout) (*Program, error) {
	program, err := s.checked.compileFor(l, s.kernels, MaxProgramBytes)
	if err == nil && slices.ContainsFunc(program.computed, func(in input) bool { return in.kind == inputRunBit }) {
		// A bucket's days have short runs. Reading the run column's planes is quicker than making them from those.
		l.orders = l.orders[:sideOrder]
		return s.checked.compileFor(l, s.kernels, MaxProgramBytes)
	}
	return program, err
}

func (s *Scanner) latest() compiled {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.last
}

// suit returns a program for a period. That is the caller's own, if it will do.
func (s *Scanner) suit(own compiled, p *Period) (compiled, error) {
	if own.program == nil {
		own = s.latest()
	}
	if own.program != nil && slices.Equal(own.shape, p.Shape) && own.layout.patients == s.checked.patientPlanesOf(p) {
		return own, nil
	}
	l, err := s.checked.layoutOf(p)
	if err != nil || reflect.DeepEqual(l, own.layout) {
		return compiled{p.Shape, l, own.program}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !reflect.DeepEqual(l, s.last.layout) {
		program, err := s.compile(l)
		if err != nil {
			return own, err
		}
		s.last.program = program
	}
	s.last.shape, s.last.layout = p.Shape, l
	return s.last, nil
}

// Prepare compiles the scan for a period ahead of a pass, which reports any error. It reads no row.
func (s *Scanner) Prepare(period *Period) { _, _ = s.suit(compiled{}, period) }

// Pass adds periods of one bucket to a partial result. It is not safe for concurrent use.
// After any error, the partial result is useless.
type Pass struct {
	scanner  *Scanner
	current  compiled
	result   *Partial // which gets the Distinct measures
	partial  *Partial // which gets the others. After round 0 it is thrown away.
	patients uint32
	distinct []distinctState // by measure
	proceed  func() bool
}

// Start begins a pass over periods whose patients' numbers are below patients. The pass calls
// proceed about every 20 µs to 300 µs of work, and stops with ErrStopped if that returns false.
//
// A pass counts each of its patients once. So if the scan has a Distinct measure, one pass must
// take all periods of a bucket, and no others. A partial result can take many passes in turn.
func (s *Scanner) Start(partial *Partial, patients uint32, proceed func() bool) *Pass {
	return s.StartRound(partial, patients, 0, 1, proceed)
}

// StartRound begins one of several passes over the same periods, which together do the work of one in less memory.
// The rounds take the Distinct measures in turn, and round 0 also takes all others.
func (s *Scanner) StartRound(partial *Partial, patients uint32, round, rounds int, proceed func() bool) *Pass {
	partial.Settle()
	clear(partial.patients)
	measures := s.checked.scan.Measures
	pass := &Pass{scanner: s, result: partial, partial: partial, patients: patients, distinct: make([]distinctState, len(measures)), proceed: proceed}
	if round > 0 {
		pass.partial = s.checked.NewPartial()
	}
	for i, m := range s.distinctMeasures() {
		if i%rounds == round {
			pass.distinct[m] = newDistinctState(s.checked.groups, patients)
		}
	}
	return pass
}

func (s *Scanner) distinctMeasures() (positions []int) {
	for at, m := range s.checked.scan.Measures {
		if m.Kind == Distinct {
			positions = append(positions, at)
		}
	}
	return positions
}

// PassBytes returns the memory that one of some rounds over so many rows takes for its Distinct measures.
func (s *Scanner) PassBytes(patients uint32, rounds int, rows int64) int64 {
	return int64(ceilingDivide(len(s.distinctMeasures()), rounds))*distinctBytes(s.checked.groups, patients, rows) + s.checked.remnantBytes(rows)
}

// Add adds a period's rows. Days outside the scan's range add nothing. The sections are not read once Add has returned.
func (p *Pass) Add(period *Period, sections Sections) error {
	if period.Days.Intersect(p.scanner.checked.scan.Days).Len() == 0 {
		return nil
	}
	if period.Patients > p.patients && p.scanner.checked.readsPatients {
		return errors.New("a period has more patients than its pass was started for")
	}
	next, err := p.scanner.suit(p.current, period)
	if err != nil {
		return err
	}
	p.current = next
	if w := p.partial.worker; w == nil || w.Program != next.program {
		p.partial.Settle()
		p.partial.worker = next.program.newWorker(p.partial)
		p.partial.worker.distinct, p.partial.worker.steps = p.distinct, next.program.dither(stepsPerPause)
	}
	return p.partial.worker.addStored(period, sections, p.proceed)
}

// Finish brings the partial result up to date. That work grows with the rows, so it comes before the scan's delay.
func (p *Pass) Finish() error {
	p.partial.Settle()
	for m, state := range p.distinct {
		if state != nil && !state.finish(p.result.cells[m], p.proceed) {
			return ErrStopped
		}
	}
	p.distinct = nil
	return nil
}
