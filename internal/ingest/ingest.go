// Package ingest turns a steward's file into coded rows for each day. It runs
// on the steward's machine, so patient IDs, unused columns and the report of
// bad values never reach the cluster.
package ingest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/trim"
)

// Options say how to read a file.
type Options struct {
	Days day.Range // rows of other days are skipped

	PatientFile string      // needed if the schema has patients
	DateFormat  string      // replaces the format of the schema's day
	DecimalMark byte        // '.' or ','; with 0, a number that could be read either way is an error
	Encoding    string      // of CSV, such as windows-1252; empty for UTF-8, or for UTF-16 with its byte-order mark
	INT96       table.Clock // what Parquet's timestamps of that type mean, if the file doesn't say
	Quotes      table.Quotes
	Multiline   bool     // quoted fields may hold line breaks
	Midnight    Midnight // needed if most of a column's timestamps are at midnight in another zone

	IDForm IDForm // the dataset's
	// NewIDForm declares the form of the dataset's IDs, or adds to it.
	NewIDForm string
	// TrustIDs vouches that IDs which look rounded, or reordered, are as their source has them.
	TrustIDs bool
	// ExactIDs vouches for that too, and that IDs which differ in any way are different people's.
	ExactIDs bool
	// AllowBadValues stores undeclared values as NULL, and lets a load lose any number of values and rows.
	AllowBadValues bool
	KeepRepeats    bool // rows that are in several of a folder's files, or under several headers, are further visits
	NeedsKeys      bool // a row without the table's key is an error
	OnlyKeys       bool // only the patient, the day and the key need be in the file

	// PatientsDateFormat is to the patient file what DateFormat is to the other.
	PatientsDateFormat string
	// These replace DecimalMark and Encoding for the patient file.
	PatientsDecimalMark byte
	PatientsEncoding    string

	// Progress, if set, is told how much of the file has been read. Calls are serial.
	Progress func(readBytes, sizeBytes int64)
}

// Midnight says what a timestamp such as 2026-12-01T00:00:00Z means. Besides the constants,
// it may name a zone, such as Europe/Berlin, whose midnights stand for dates.
type Midnight string

// The meanings.
const (
	MidnightIsDate    Midnight = "date" // the date as written
	MidnightIsInstant Midnight = "instant"
)

// Days holds a file's coded rows, in a temporary file that has no name.
type Days struct {
	spill      *spill
	rowsPerDay int
	plan       *plan
	// beyondDays holds the sorted patients whom days_per_year keeps out of each day. It is nil until History.Limit.
	beyondDays  map[day.Day][]uint64
	doubted     map[day.Day][]uint64 // column.Rows.Doubted, of the days whose record was lost
	hasIDs      bool                 // some row that was read names a patient
	clamps      clampsByDay
	crowded     []atomic.Int64 // by day: see countCrowded
	ifReplacing error          // see CheckReplacing

	mutex   sync.Mutex
	report  Report
	limited map[day.Day]losses
}

// losses are the rows of a day that Rows dropped.
type losses struct {
	over [2]Finding // for each of the two limits

	limitsRows     bool       // rows_per_day was applied here, and not left to Merge
	ifAllStored    trim.Tally // see newTally
	repeated       int64      // rows that Merge found to be stored already
	droppedByMerge RowSet     // among the rows that were sent
}

// Read codes a file against a schema. The caller closes the result.
func Read(ctx context.Context, s *schema.Schema, hashKey []byte, path string, options Options) (_ *Days, err error) {
	plan, err := newPlan(s, hashKey, options)
	if err != nil {
		return nil, err
	}
	days := &Days{plan: plan, rowsPerDay: s.Unit.RowsPerDay, limited: map[day.Day]losses{}, crowded: make([]atomic.Int64, options.Days.Len())}
	var patients *patientTable
	if options.PatientFile != "" {
		if patients, err = readPatients(ctx, plan, days); err != nil {
			return nil, fmt.Errorf("%s: %w", options.PatientFile, err)
		}
	}
	if days.spill, err = newSpill(codeWidths(s), options.Days); err != nil {
		return nil, err
	}
	if err := days.readVisits(ctx, plan, patients, path); err != nil {
		days.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return days, nil
}

func (d *Days) readVisits(ctx context.Context, plan *plan, patients *patientTable, path string) error {
	if err := plan.open(&plan.visits, path); err != nil {
		return err
	}
	file := plan.visits.file
	defer file.Close()
	var workers []*visitCoder
	var coders []*coder
	err := file.Scan(ctx, func() func(*table.Batch) error {
		worker := newVisitCoder(plan, patients, d.spill.newWriter())
		workers, coders = append(workers, worker), append(coders, worker.coder)
		return func(batch *table.Batch) error {
			if plan.options.Progress != nil && d.mutex.TryLock() {
				plan.options.Progress(file.Progress())
				d.mutex.Unlock()
			}
			return worker.code(batch)
		}
	})
	if err != nil {
		return err
	}
	if err := d.gather(coders); err != nil {
		return err
	}
	failures := make([]error, len(workers))
	var flushes sync.WaitGroup
	for i, worker := range workers {
		d.report.Rows += worker.rows
		d.report.OtherDays += worker.otherDays
		d.report.Kept += worker.coded
		flushes.Go(func() { failures[i] = worker.writer.flush() })
	}
	flushes.Wait()
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	if err := d.checkJoined(workers); err != nil {
		return err
	}
	d.clamps = gatherClamps(workers)
	for _, rows := range d.spill.rows {
		if rows == 0 {
			d.report.EmptyDays++
		}
	}
	if d.plan.options.KeepRepeats {
		return nil
	}
	// With one row a day, a mere twin is dropped. But where two exports differ, the older row may win.
	if err := d.checkRepeatedParts(partStarts(coders)); err != nil || d.plan.schema.Unit.RowsPerDay == 1 {
		return err
	}
	return d.checkSomeRowIsAlone()
}

// Bytes returns the most that a day's rows take when encoded.
func (d *Days) Bytes(of day.Day) int { return d.spill.codedBytes(of) }

// Rows returns a day's rows within the limits per patient. It may be called
// concurrently, and again for the same day.
func (d *Days) Rows(of day.Day) (column.Rows, error) { return d.rows(of, true) }

// AllRows returns all of a day's rows as they are uploaded. It may be called concurrently, and gives the same order each time.
func (d *Days) AllRows(of day.Day) (column.Rows, error) {
	rows, _, err := d.spill.read(of)
	d.crowded[of-d.spill.days.First].Store(countCrowded(rows.Patients, d.plan.schema.Unit.RowsPerDay))
	return rows, err
}

// RowsToMerge is Rows for a file that may repeat stored rows. It leaves rows_per_day to Merge,
// which can draw fairly among the new rows only once it has told them from the stored ones.
func (d *Days) RowsToMerge(of day.Day) (column.Rows, error) { return d.rows(of, false) }

func (d *Days) rows(of day.Day, limitsRows bool) (column.Rows, error) {
	if d.plan.schema.Unit.ProtectsPatient() && d.beyondDays == nil {
		panic("ingest: rows were asked for before the limit on a patient's days was applied")
	}
	rows, lines, err := d.spill.read(of)
	if err != nil {
		return column.Rows{}, err
	}
	kept, lost := d.withinLimits(rows, lines, of, limitsRows)
	lost.ifAllStored = d.newTally(rows, of)
	d.mutex.Lock()
	d.limited[of] = lost
	d.mutex.Unlock()
	rows = pick(rows, kept)
	rows.Codes, rows.Doubted = rows.Codes[:len(d.plan.schema.Columns)], d.doubted[of]
	return rows, nil
}

// withinLimits returns the positions of the rows of a day that are to be sent, and describes the others.
func (d *Days) withinLimits(rows column.Rows, lines []int64, of day.Day, limitsRows bool) ([]int32, losses) {
	kept, dropped, _ := choose(rows, 0, d.rowsPerDay, of, false)
	d.crowded[of-d.spill.days.First].Store(countCrowded(rows.Patients, d.rowsPerDay))
	if !limitsRows {
		kept, dropped, _ = choose(rows, 0, len(rows.Patients), of, false)
	}
	overRows, overDays := Finding{Problem: OverLimit}, Finding{Problem: OverDays}
	for _, row := range dropped {
		overRows.note(lines[row], nil)
	}
	beyond := d.beyondDays[of] // in order of patient, as kept is
	kept = slices.DeleteFunc(kept, func(row int32) bool {
		for len(beyond) > 0 && beyond[0] < rows.Patients[row] {
			beyond = beyond[1:]
		}
		isBeyond := len(beyond) > 0 && beyond[0] == rows.Patients[row]
		if isBeyond {
			overDays.note(lines[row], nil)
		}
		return isBeyond
	})
	return kept, losses{over: [2]Finding{overRows, overDays}, limitsRows: limitsRows}
}

// Report says what became of the file's rows before any were merged with stored ones. It is
// complete once Rows has been called for every day.
func (d *Days) Report() Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	report := d.report
	report.Findings = append([]Finding{}, report.Findings...)
	for limit, problem := range [...]Problem{OverLimit, OverDays} {
		over := Finding{Problem: problem}
		for _, losses := range d.limited {
			over.merge(losses.over[limit])
		}
		if over.Count > 0 {
			over.locate(d.plan.visits.file)
			report.Findings = append(report.Findings, over)
			report.Kept -= over.Count
		}
	}
	report.Dropped = report.Rows - report.OtherDays - report.Kept
	return report
}

// Close frees the temporary file.
func (d *Days) Close() { d.spill.file.Close() }
