package planes

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/scan"
)

// Scanner runs a scan on periods, whichever revisions they were written under. It is safe for concurrent use.
type Scanner struct {
	checked *task
	kernels *kernels
	compile func(layout) (*Program, error)

	mutex     sync.Mutex
	kept      []compiled
	keptBytes int64       // of all the programs that it has compiled
	forgets   atomic.Bool // whether it has dropped programs, because they were over mostKeptBytes
}

// mostKeptBytes is small, since a node reserves memory for one program.
const mostKeptBytes = 32 << 20

// compiled is a program, and the periods that it suits.
type compiled struct {
	shape   Shape
	layout  layout
	program *Program
}

// NewScanner returns a scanner, which compiles the scan when it meets its first period.
func NewScanner(checked *scan.Checked) *Scanner {
	s := &Scanner{checked: newTask(checked), kernels: fastest}
	s.compile = s.compileScan
	return s
}

func (s *Scanner) compileScan(l layout) (*Program, error) {
	program, err := s.checked.compileFor(l, s.kernels, scan.MaxProgramBytes)
	if err == nil && program.order == sideOrder && (s.kernels.isEven && !program.isEven() || slices.ContainsFunc(program.computed, func(in input) bool { return in.kind == inputRunBit })) {
		// A bucket's days have short runs. Reading the run column's planes is quicker than making them from those, and is even.
		l.orders = l.orders[:sideOrder]
		return s.checked.compileFor(l, s.kernels, scan.MaxProgramBytes)
	}
	return program, err
}

func (s *Scanner) suits(c compiled, p *Period) bool {
	return c.program != nil && slices.Equal(c.shape, p.Shape) && c.layout.patients == s.checked.patientPlanesOf(p)
}

// suitAmongRows is suit for a scan that has begun. It returns the caller's own program, if that will do.
func (s *Scanner) suitAmongRows(own compiled, p *Period, sections Sections) (compiled, error) {
	if s.suits(own, p) {
		return own, nil
	}
	if s.forgets.Load() {
		sections.BeforeLongStep()
	}
	return s.suit(p)
}

// suit returns a program for a period.
func (s *Scanner) suit(p *Period) (compiled, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if at := slices.IndexFunc(s.kept, func(c compiled) bool { return s.suits(c, p) }); at >= 0 {
		return s.kept[at], nil
	}
	l, err := s.checked.layoutOf(p)
	if err != nil {
		return compiled{}, err
	}
	program, err := s.programFor(l)
	if err != nil {
		return compiled{}, err
	}
	s.kept = append(s.kept, compiled{p.Shape, l, program})
	return s.kept[len(s.kept)-1], nil
}

// programFor needs the mutex.
func (s *Scanner) programFor(l layout) (*Program, error) {
	if at := slices.IndexFunc(s.kept, func(c compiled) bool { return reflect.DeepEqual(c.layout, l) }); at >= 0 {
		return s.kept[at].program, nil
	}
	if s.keptBytes > mostKeptBytes {
		s.kept = nil
		s.forgets.Store(true)
	}
	program, err := s.compile(l)
	if err == nil {
		s.keptBytes += program.keptBytes
	}
	return program, err
}

// spareWindows saves Prepare an allocation for each period.
var spareWindows = sync.Pool{New: func() any { return new(window) }}

// Prepare does the steps of adding a period that cannot pause: it compiles the scan, and asks for each section that it will read.
// It reads no row, and is for every period before a pass begins.
func (s *Scanner) Prepare(period *Period, sections Sections) error {
	if period.Days.Intersect(s.checked.Scan.Days).Len() == 0 {
		return nil
	}
	suited, err := s.suit(period)
	switch {
	case err != nil:
	case suited.program.usesIndex(period):
		_, err = sections.Index()
	default:
		w := spareWindows.Get().(*window)
		_, err = w.fetch(suited.program, askingAll{sections})
		w.leave()
		spareWindows.Put(w)
	}
	return UnlessNoRoom(err)
}

// askingAll goes on to a period's other sections if one has no room.
type askingAll struct{ PlaneSections }

func (a askingAll) Column(order, column int) (Planes, error) {
	planes, err := a.PlaneSections.Column(order, column)
	return planes, UnlessNoRoom(err)
}

func (a askingAll) Patients() (Planes, error) {
	planes, err := a.PlaneSections.Patients()
	return planes, UnlessNoRoom(err)
}

// Pass adds periods of one bucket to a partial result. It is not safe for concurrent use.
// The result lacks some of the rows until Finish. After any error, the partial result is useless.
type Pass struct {
	scanner  *Scanner
	current  compiled
	result   *scan.Partial // which gets the Distinct measures
	partial  *scan.Partial // which gets the others. After round 0 it is thrown away.
	worker   *worker       // holds totals that partial lacks, or is nil
	patients uint32
	distinct []distinctState // by measure
	pacer    Pacer
}

// Start begins a pass over periods whose patients' numbers are below patients. The pass calls
// proceed after every few microseconds of work, and stops with ErrStopped if that returns false.
//
// A pass counts each of its patients once. So if the scan has a Distinct measure, one pass must
// take all periods of a bucket, and no others. A partial result can take many passes in turn.
func (s *Scanner) Start(partial *scan.Partial, patients uint32, proceed func() bool) *Pass {
	return s.StartRound(partial, patients, 0, 1, proceed)
}

// StartRound begins one of several passes over the same periods, which together do the work of one in less memory.
// The rounds take the Distinct measures in turn, and round 0 also takes all others.
func (s *Scanner) StartRound(partial *scan.Partial, patients uint32, round, rounds int, proceed func() bool) *Pass {
	measures := s.checked.Scan.Measures
	pass := &Pass{scanner: s, result: partial, partial: partial, patients: patients, distinct: make([]distinctState, len(measures))}
	pass.pacer.Restart(proceed)
	if round > 0 {
		pass.partial = s.checked.NewPartialIn(func(length int) []scan.Cell { return Fresh[scan.Cell](&pass.pacer, length) })
	}
	for i, m := range s.distinctMeasures() {
		if i%rounds == round {
			pass.distinct[m] = newDistinctState(s.checked.Groups, patients, &pass.pacer)
		}
	}
	return pass
}

func (s *Scanner) distinctMeasures() (positions []int) {
	for at, m := range s.checked.Scan.Measures {
		if m.Kind == scan.Distinct {
			positions = append(positions, at)
		}
	}
	return positions
}

// PassBytes returns the memory that one of some rounds over so many rows takes for its Distinct measures.
func (s *Scanner) PassBytes(patients uint32, rounds int, rows int64) int64 {
	return int64(ceilingDivide(len(s.distinctMeasures()), rounds))*distinctBytes(s.checked.Groups, patients, rows) + s.checked.remnantBytes(rows)
}

// Prepare is that of the pass's Scanner.
func (p *Pass) Prepare(period *Period, sections Sections) error {
	return p.scanner.Prepare(period, sections)
}

// Add adds a period's rows. Days outside the scan's range add nothing. The sections are not read once Add has returned.
func (p *Pass) Add(period *Period, sections Sections) error {
	if period.Days.Intersect(p.scanner.checked.Scan.Days).Len() == 0 {
		return nil
	}
	if period.Patients > p.patients && p.scanner.checked.readsPatients {
		return errors.New("a period has more patients than its pass was started for")
	}
	next, err := p.scanner.suitAmongRows(p.current, period, sections)
	if err != nil {
		return err
	}
	p.current = next
	if w := p.worker; w == nil || w.Program != next.program {
		p.settle()
		p.worker = next.program.newWorker(p.partial, &p.pacer)
		p.worker.distinct = p.distinct
	}
	return p.worker.addStored(period, sections)
}

// Finish brings the partial result up to date. That work grows with the rows, so it comes before the scan's delay.
func (p *Pass) Finish() error {
	p.settle()
	for m, state := range p.distinct {
		if state != nil && !p.pacer.stopped {
			state.finish(p.result.Cells(m))
		}
	}
	if p.distinct = nil; p.pacer.stopped {
		return scan.ErrStopped
	}
	return nil
}

// settle brings the cells up to date, and gives the worker's memory back.
func (p *Pass) settle() {
	if w := p.worker; w != nil {
		for tally := range w.totals {
			if t := &w.totals[tally]; t.used {
				w.tallies[tally].counter.flush(t)
			}
		}
		w.release()
		p.worker = nil
	}
}
