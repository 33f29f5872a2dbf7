package query

import (
	"time"

	"ration/internal/engine"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

const (
	// MaxAnswerBytes bounds an answer, with every cell as long as it could be.
	MaxAnswerBytes = 64 << 20
	// MaxScanTime bounds one core's estimated time for a scan, if each day has
	// nominalRows. The real number of rows is private, and is not used.
	MaxScanTime = time.Minute
	nominalRows = 100_000
	// maxProgramBytes is for a new job. The rest of scan.MaxProgramBytes is for a processor
	// that compiles the scan otherwise, and for jobs that earlier releases charged.
	maxProgramBytes = scan.MaxProgramBytes / 2

	// The memory of an expr.Value, an expr.Node with its syntax, a span, and a cell while noise is added.
	valueBytes, nodeBytes, spanBytes, noisyCellBytes = 32, 256, 16, 48
	// The memory of a scan.Filter with its place in a list, and of a term.
	filterBytes, termBytes = 128, 32
	// stepBytes is for the spare room in the lists that planning leaves behind.
	stepBytes = 2
	// answerCopies counts an answer, its intervals while they are apart, and its stored form.
	answerCopies = 2

	stepTime, noisyCellTime = 40 * time.Nanosecond, 100 * time.Nanosecond
	byteTime                = 30 * time.Nanosecond
	answerCellTime          = 50 * time.Nanosecond
)

// Work is what a plan takes to run. It follows from the query and the schema alone.
type Work struct {
	Scan scan.Cost
	// ScanTime estimates one core's time for the scan, if each day has nominalRows.
	ScanTime time.Duration
	// PlanBytes estimates the memory of the plan itself.
	PlanBytes int64
	// AnswerBytes is at least the size of any answer.
	AnswerBytes int64
	// ReleaseBytes and ReleaseTime estimate the making of an answer from a scan's result.
	ReleaseBytes int64
	ReleaseTime  time.Duration
}

// weigh sets the plan's Work, and refuses a plan that would take too much.
func (p *planner) weigh() {
	groups := p.Scan.Groups()
	rows := min(groups, p.result.Limit)
	p.compile()
	w := Work{Scan: p.Scan.Cost(), AnswerBytes: p.result.MostBytes(p.Notes)}
	if !p.Scan.InLanes() { // see compileFor
		w.ScanTime = w.Scan.Time(nominalRows * int64(p.Days.Len()))
	}
	if !p.accepted {
		p.checkWork(w, rows)
	}

	w.PlanBytes = p.planBytes(w.Scan)
	w.ReleaseBytes = int64(p.Cells)*noisyCellBytes + answerCopies*w.AnswerBytes
	for _, o := range p.result.Order {
		w.ReleaseBytes += int64(groups) * int64(valueBytes+o.Value.Width)
	}
	w.ReleaseTime = time.Duration(p.resultSteps)*stepTime + time.Duration(p.Cells)*noisyCellTime +
		time.Duration(rows*len(p.result.Columns))*answerCellTime
	p.Work = w
}

func (p *planner) planBytes(spec scan.Cost) int64 {
	bytes := p.binding.stepsTaken*nodeBytes + spec.Spans*spanBytes + spec.Filters*filterBytes + p.pauser.total*stepBytes + len(p.tree.SQL)
	for i := range p.result.Dimensions {
		for _, v := range p.result.Dimensions[i].Values {
			bytes += valueBytes + len(v.Text())
		}
	}
	for i := range p.result.Statistics {
		bytes += cap(p.result.Statistics[i].Terms) * termBytes
	}
	for i := range p.result.Trees {
		bytes += cap(p.result.Trees[i].Values) * valueBytes
	}
	return int64(bytes)
}

func checkAnswerBytes(bytes int64, rows int) {
	if bytes > MaxAnswerBytes {
		syntax.Refuse(syntax.TooLarge, syntax.Nowhere, "the answer's %d rows could take %d MiB and the limit is %d: "+
			"select shorter text or fewer columns, group more coarsely, or add LIMIT",
			rows, bytes>>20, MaxAnswerBytes>>20)
	}
}

// daysInTime returns how many of a plan's days it could scan within MaxScanTime.
func (w Work) daysInTime(days int) int { return int(MaxScanTime * time.Duration(days) / w.ScanTime) }

func (p *Plan) checkWork(w Work, rows int) {
	checkAnswerBytes(w.AnswerBytes, rows)
	if w.ScanTime > MaxScanTime {
		syntax.Refuse(syntax.TooSlow, syntax.Nowhere, "this is too much work for %d days, and can cover at most %d: "+
			"ask for fewer days or fewer aggregates; each COUNT(DISTINCT ...) weighs most",
			p.Days.Len(), w.daysInTime(p.Days.Len()))
	}
}

// compile weighs the scan, and refuses one that would fail only after it had been paid for.
func (p *planner) compile() {
	most := int64(maxProgramBytes)
	if p.accepted {
		most = scan.MaxProgramBytes
	}
	var err error
	p.pauser.compute(p.Scan.Cost().Compile, func() { err = engine.Weigh(p.table, p.Scan, most) })
	if err != nil {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the conditions and groups are too intricate: list fewer values, or ask for fewer groups or aggregates")
	}
}

// Sharer lets planning share a processor. An error from either method ends it.
type Sharer interface {
	// Pause is called after about every quarter of a millisecond of work.
	Pause() error
	// Compute runs work that cannot pause.
	Compute(estimate time.Duration, work func()) error
	// User returns whose work it is.
	User() uint32
}

// stepsPerPause makes most queries need no pause.
const stepsPerPause = 2_500

// pauser calls a Sharer, which may be nil.
type pauser struct {
	sharer Sharer
	steps  int // since the last pause
	total  int
}

func (p *pauser) count(steps int) {
	p.total += steps
	syntax.Abandon(p.pause(steps))
}

// pause is count for work that has limits of its own, and that must not be ended by a panic.
func (p *pauser) pause(steps int) error {
	if p.steps += steps; p.steps < stepsPerPause || p.sharer == nil {
		return nil
	}
	p.steps = 0
	return p.sharer.Pause()
}

func (p *pauser) compute(estimate time.Duration, work func()) {
	if p.sharer == nil {
		work()
		return
	}
	syntax.Abandon(p.sharer.Compute(estimate, work))
}
