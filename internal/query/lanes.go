package query

import (
	"errors"
	"slices"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/engine"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// Where a dataset has lanes, they run each scan that follows patients: a program, or a plain scan that counts patients.

// Lanes compile a new job's program for every class of slab that a dataset can have, and return the gates of the dearest circuit.
// They know no shape, so no refusal tells of one. The error is cohort.ErrTooLarge, or one of pause.
type Lanes func(tables []*schema.Schema, program *cohort.Program, pause func() error) (gates int64, err error)

// stepsPerOperator is the planning that the compiling of one operator for one class counts as.
const stepsPerOperator = 500

// UsesLanes reports whether any of the plan's parts runs in lanes.
func (p *Plan) UsesLanes() bool {
	return slices.ContainsFunc(p.Parts(), func(part *Plan) bool { return part.Scan.InLanes() })
}

// ProgramToRun returns the program that computes the plan's Scan, or nil if that is scanned as it is.
func (p *Plan) ProgramToRun() (*cohort.Program, error) {
	if p.Program != nil || !p.Scan.InLanes() {
		return p.Program, nil
	}
	if p.restated == nil { // a charged job's plan has not been compiled
		return engine.ProgramOf(p.table, p.Scan)
	}
	program, priced := *p.restated, *p.restated.Scan
	program.Scan, priced.Jitter = &priced, p.Scan.Jitter
	return &program, nil
}

// compileFor refuses a priced plan that is too large for lanes, if it is to run there.
func (p *Plan) compileFor(lanes Lanes, dataset *schema.Dataset, pauser *pauser) {
	if !p.Scan.InLanes() {
		return
	}
	program, err := p.ProgramToRun()
	syntax.Abandon(err)
	p.restated = program
	p.gates, err = lanes(dataset.Tables, program, func() error { return pauser.pause(stepsPerOperator) })
	if errors.Is(err, cohort.ErrTooLarge) {
		err = notInLanes{Error{Code: syntax.TooComplex, Message: err.Error()}}
	} else if err == nil && p.Scan.JitterFor(p.gates) > privacy.MostJitter {
		err = notInLanes{p.tooLongADelay()}
	}
	syntax.Abandon(err)
	p.Work.ScanTime = time.Duration(p.gates) * privacy.GateTime
}

// tooLongADelay refuses a compiled plan whose jitter is above the most, and names the least offer that would do.
func (p *Plan) tooLongADelay() Error {
	least, exists := p.forTime.LeastOffer(privacy.MostJitter * time.Duration(p.Scan.Gates) / time.Duration(p.gates))
	if !exists {
		return Error{Code: syntax.TooSlow, Message: "hiding this query's running time would take too long at any cost: ask for more days, or for fewer joins and sorts"}
	}
	return Error{Code: syntax.CostTooLow, Message: least.Error()}
}

// whyNoLanes ends the refusal of a program for its time outside lanes.
func (p *Plan) whyNoLanes(hasShapes bool) string {
	switch {
	case p.Scan.InLanes():
		return ""
	case hasShapes:
		return `. Lanes would be faster, but this dataset's limits on a patient are too high for them: "ration dataset show" says which to set`
	}
	return `. Lanes would be faster, but this dataset is from before release 0.6.0: a steward can move it with "ration dataset lanes"`
}

// notInLanes says why lanes refuse a plan.
type notInLanes struct{ refusal Error }

func (e notInLanes) Error() string { return e.refusal.Message }

// fallBack plans a statement for the other executor, with its delay and its price. If that refuses it too, the reason is that of lanes.
func (e notInLanes) fallBack(statement *Statement, dataset *schema.Dataset, asked day.Range, ask privacy.Ask) (*Plan, error) {
	plan, err := prepareScan(statement.On(nil), dataset, asked, ask)
	if _, isRefused := errors.AsType[*Error](err); isRefused {
		return nil, &e.refusal
	}
	return plan, err
}
