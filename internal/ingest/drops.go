package ingest

import (
	"context"
	"encoding/binary"
	"sync"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/day"
)

// The holders of the rows apply the limits on a patient, but only the loader knows the rows' lines.
// So the cluster names each dropped row by its position, and the loader looks it up in its temporary file.

// NewDrop lists the rows that a bucket dropped on a day.
func NewDrop(of day.Day, hashes bucket.Range, tally *bucket.Tally) apitypes.Drop {
	return apitypes.Drop{Day: of, FirstHash: hashes.First, LastHash: hashes.Last, BeyondRows: encodeGaps(tally.BeyondRows), BeyondDays: encodeGaps(tally.BeyondDays)}
}

func encodeGaps(rows bucket.RowSet) (gaps []byte) {
	last := 0
	for row := 0; row < 8*len(rows); row++ {
		if rows[row/8] == 0 {
			row += 7
		} else if rows.Has(row) {
			gaps, last = binary.AppendUvarint(gaps, uint64(row-last)), row
		}
	}
	return gaps
}

// findDropped returns, for each of a day's rows, the limit that dropped it, or 0.
func findDropped(patients []uint64, merged map[uint64]uint64, drops []apitypes.Drop) []Problem {
	problems := make([]Problem, len(patients))
	var own []int
	for _, drop := range drops {
		own = own[:0]
		for row, patient := range patients {
			if kept, isMerged := merged[patient]; isMerged {
				patient = kept
			}
			if patient-drop.FirstHash <= drop.LastHash-drop.FirstHash {
				own = append(own, row)
			}
		}
		for problem, gaps := range map[Problem][]byte{OverLimit: drop.BeyondRows, OverDays: drop.BeyondDays} {
			for position := uint64(0); ; {
				gap, length := binary.Uvarint(gaps)
				if position += gap; length <= 0 || position >= uint64(len(own)) {
					break
				}
				problems[own[position]], gaps = problem, gaps[length:]
			}
		}
	}
	return problems
}

// Explain returns the report of the file once the cluster has said what becomes of its rows, and the values that lose most.
// merged has the kept ID of each patient whose rows the uploads gave to another.
func (d *Days) Explain(ctx context.Context, outcome *apitypes.LoadOutcome, merged map[uint64]uint64) (Report, []ValueLoss, error) {
	drops := map[day.Day][]apitypes.Drop{}
	for _, drop := range outcome.Drops {
		drops[drop.Day] = append(drops[drop.Day], drop)
	}
	var over findings
	var counting sync.Mutex
	losses, first := newLossCounts(d.plan.schema), d.spill.days.First
	lost := outcome.Counts.BeyondRows + outcome.Counts.BeyondDays
	listed := d.spill.days.Intersect(day.Range{First: first, Last: first + day.Day(outcome.ListedDays) - 1})
	if lost == 0 && len(d.clamps) == 0 {
		listed = day.Range{First: 1}
	}
	err := inParallel(ctx, listed, func(of day.Day) error {
		rows, lines, err := d.spill.read(of)
		dropped := findDropped(rows.Patients, merged, drops[of])
		counting.Lock()
		defer counting.Unlock()
		for row, problem := range dropped {
			if problem != 0 {
				over.note(problem, lines[row], nil)
			}
		}
		losses.add(rows, lines, dropped, d.clamps[of])
		return err
	})
	report := d.Report()
	for i, count := range []int64{outcome.Counts.BeyondRows, outcome.Counts.BeyondDays} {
		if problem := OverLimit + Problem(i); count > 0 {
			finding := Finding{Problem: problem, Count: count, Examples: append([]Example{}, over.byProblem[problem].Examples...)}
			if table := d.plan.schema; problem == OverLimit && table.HasSpans() {
				finding.Problem = OverSpans
			} else if problem == OverLimit && table.SpanDays() {
				finding.Problem = OverRows
			} else if problem == OverLimit && table.IsUndated() {
				finding.Problem = OthersPatient
			}
			finding.locate(d.plan.visits.file)
			report.Findings = append(report.Findings, finding)
		}
	}
	if outcome.Overlaps > 0 {
		report.Findings = append(report.Findings, Finding{Problem: OverlapsStored, Count: outcome.Overlaps, Examples: []Example{}})
	}
	report.Kept, report.Repeated, report.Erased = outcome.Counts.Stored, outcome.Counts.Repeated, outcome.Counts.Erased
	report.Dropped += lost
	return report, losses.worst(d.plan.schema), err
}
