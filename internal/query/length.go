package query

import (
	"time"

	"ration/internal/cohort"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// dearestSlabs is how many times its dearest circuit a job in lanes takes, on all the slabs of a node that has nominalRows a day.
const dearestSlabs = 100

// TimeOn estimates one core's time for a new job's scans and their delays, on a node that has so many rows a day.
func (p *Plan) TimeOn(dayRows int64) (estimate time.Duration) {
	for _, part := range p.Parts() {
		estimate += part.timeOn(dayRows, part.Work.ScanTime)
	}
	return estimate
}

// timeOn is TimeOn for one part, which has a Work.ScanTime.
func (p *Plan) timeOn(dayRows int64, scanTime time.Duration) time.Duration {
	jitter := p.Scan.Jitter
	if p.Scan.InLanes() {
		jitter, scanTime = p.Scan.JitterFor(int64(scanTime/privacy.GateTime)), dearestSlabs*scanTime
	}
	return time.Duration(float64(scanTime)*float64(dayRows)/nominalRows) + privacy.MeanDelay(jitter)
}

// ChargedTimeOn is TimeOn for a plan from PrepareCharged, whose programs have not been weighed. It fails only as the sharer does.
func (p *Plan) ChargedTimeOn(dayRows int64, lanes Lanes, dataset *schema.Dataset, sharer Sharer) (estimate time.Duration, ended error) {
	pauser := pauser{sharer: sharer}
	pause := func() error {
		ended = pauser.pause(stepsPerOperator)
		return ended
	}
	for _, part := range p.Parts() {
		scanTime, err := part.chargedScanTime(lanes, dataset, pause)
		if err != nil { // a program that no new job could have still has to run
			return MaxScanTime, ended
		}
		estimate += part.timeOn(dayRows, scanTime)
	}
	return estimate, nil
}

func (p *Plan) chargedScanTime(lanes Lanes, dataset *schema.Dataset, pause func() error) (time.Duration, error) {
	program, err := p.ProgramToRun()
	switch {
	case program == nil || err != nil:
		return p.Work.ScanTime, err
	case p.Scan.InLanes() && lanes != nil:
		gates, err := lanes(dataset.Tables, program, pause)
		return time.Duration(gates) * privacy.GateTime, err
	}
	programTime, err := cohort.LeastTime(dataset.Tables, program, nominalRows)
	return p.Work.ScanTime + programTime, err
}
