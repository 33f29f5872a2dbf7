package query

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/answer"
	"ration/internal/query/bounding"
	"ration/internal/scan"
	"ration/internal/slicing"
)

// docs/privacy.md, under Cohorts, proves what this file does.

// countOf returns what a patient can add to a statistic: so many rows in all, and at most inCell of them to one cell.
func (d *derivedRows) countOf(s answer.Statistic) (rows bounding.Count, inCell float64) {
	if d.plan.countsPatients(s) {
		return d.perPatient.Groups, 1
	}
	return d.perPatient.Rows, d.perPatient.InGroup
}

// scaleSensitivities sets each statistic's sensitivity, so that its price is so many times dearer than on the base.
func (d *derivedRows) scaleSensitivities(dearer float64) {
	d.plan.wholeDays = make([]float64, len(d.plan.result.Statistics))
	d.plan.declaredDays = make([]float64, len(d.plan.result.Statistics))
	for i, s := range d.plan.result.Statistics {
		rows, inCell := d.countOf(s)
		perDay, days := math.Ceil(float64(rows.PerDay*dearer)-0x1p-20), 0.0 // a whole number may have been rounded up
		switch {
		case d.dataset.Unit.ProtectsPatient():
			inCell = min(inCell, rows.PerDay*float64(d.dataset.Unit.MostDays(d.plan.Days.Len())))
			days = math.Ceil(inCell / perDay)
			d.plan.wholeDays[i] = min(rows.Total/perDay, float64(d.dataset.Unit.MostDays(d.plan.Days.Len())))
			d.plan.declaredDays[i] = min(d.plan.wholeDays[i], float64(d.plan.result.DeclaredGroups())*inCell/perDay)
		case staysWithinDay(d.plan.Program): // then a day adds what a patient with only that day would
			inCell = min(inCell, perDay)
		default: // one day can take away all of the patient's rows, and add as many others
			perDay, inCell = 2*rows.Total, 2*inCell
		}
		scaled := d.ofRow[i]
		scaled.L1, scaled.L2, scaled.Days = scaled.L1*perDay, scaled.L2*math.Sqrt(perDay*inCell/max(1, days)), int(days)
		d.plan.result.Statistics[i].Sensitivity = scaled
	}
}

// anchoredSlice is a slice that a cohort plan may be charged on.
type anchoredSlice struct {
	slice  slicing.Slice
	reads  []*cohort.Node // all of whose rows are in the slice
	dearer float64        // than the price on the base
}

// anchoredSlices returns the narrowest slice of each anchor that bounds every statistic.
func (d *derivedRows) anchoredSlices() (found []anchoredSlice) {
	for _, anchor := range d.perPatient.Rows.Anchors {
		table, passing := d.dataset.Tables[anchor.Reads[0].Table], &scan.Scan{}
		for _, read := range anchor.Reads {
			passing.Measures = append(passing.Measures, scan.Measure{Where: read.Stored})
		}
		candidate := anchoredSlice{sliceOf(table, passing), anchor.Reads, 1}
		for _, s := range d.plan.result.Statistics {
			rows, _ := d.countOf(s)
			// One row that lets in all of a patient's others would have to pay for them all.
			if i := slices.IndexFunc(rows.Anchors, anchor.HasSameReads); i < 0 || rows.Anchors[i].Each > rows.PerDay {
				candidate.slice = ""
			} else {
				candidate.dearer = max(candidate.dearer, rows.Anchors[i].Each*float64(table.Unit.RowsPerDay)/rows.PerDay)
			}
		}
		if candidate.slice != "" && d.dataset.Unit.ProtectsPatient() {
			found = append(found, candidate)
		}
	}
	return found
}

func (d *derivedRows) breadth(slice slicing.Slice) float64 {
	if slice == "" {
		return 1
	}
	table, _ := d.dataset.ColumnByNumber(slice.Column())
	return breadthOf(table, slice)
}

func (d *derivedRows) bestSlice() (best slicing.Slice, dearer float64) {
	least := math.Inf(1)
	for _, candidate := range d.anchoredSlices() {
		if taken := candidate.dearer * d.breadth(candidate.slice); taken < least && (candidate.dearer == 1 || leastGain*taken <= 1) {
			best, dearer, least = candidate.slice, candidate.dearer, taken
		}
	}
	return best, dearer
}

// restrictTo has the program test the slice by itself, in each read of its anchor, and skip every patient who has no row there.
func (d *derivedRows) restrictTo(slice slicing.Slice) error {
	candidates := slices.DeleteFunc(d.anchoredSlices(), func(candidate anchoredSlice) bool { return candidate.slice != slice })
	if len(candidates) == 0 {
		return errOtherSlice
	}
	chosen := candidates[0]
	for _, candidate := range candidates {
		if candidate.dearer < chosen.dearer {
			chosen = candidate
		}
	}
	for _, read := range chosen.reads {
		read.Stored = &scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{read.Stored, filterOf(d.dataset.Tables[read.Table], slice)}}
	}
	d.plan.Slice, d.plan.Program.Anchors = slice, chosen.reads
	d.scaleSensitivities(chosen.dearer)
	d.check()
	return nil
}
