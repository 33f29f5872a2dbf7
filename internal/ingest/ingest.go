// Package ingest turns a steward's file into coded rows for each day. It runs
// on the steward's machine, so patient IDs, unused columns and the report of
// bad values never reach the cluster.
package ingest

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// Options say how to read a file.
type Options struct {
	Days day.Range // rows of other days are skipped

	PatientFile string      // needed if the schema has patients
	DateFormat  string      // replaces the format of the schema's day
	DecimalMark byte        // '.' or ','; with 0, a number that could be read either way is an error
	Encoding    string      // of CSV, such as windows-1252; empty for UTF-8, or for UTF-16 with its byte-order mark
	INT96       table.Clock // what Parquet's timestamps of that type mean, if the file doesn't say
	Quoting     table.Quoting
	Multiline   bool     // quoted fields may hold line breaks
	Midnight    Midnight // needed if most of a column's timestamps are at midnight in another zone
	// HeaderLine says that the lines above this one are titles, in any file that has its header there.
	HeaderLine int64
	// StatedRows, if set, is how many rows the sender says that the file or folder has.
	StatedRows *int64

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
	// SharesKeys says that the file has several sources' rows, so that two patients may have the same key.
	SharesKeys bool
	OnlyKeys   bool // only the patient, the day and the key need be in the file

	// OtherHeaders are those under which the dataset's other tables have the ID. A list of patients may have any one.
	OtherHeaders []string

	// PatientsDateFormat is to the patient file what DateFormat is to the other.
	PatientsDateFormat string
	// These replace DecimalMark and Encoding for the patient file.
	PatientsDecimalMark byte
	PatientsEncoding    string

	// Progress, if set, is told how much of the file has been read. Calls are serial.
	Progress func(readBytes, sizeBytes int64)
	// HasStoredDays says that the dataset has been loaded. Releases before 0.3 left no trace of that in its IDForm.
	HasStoredDays bool
	// Final refuses a span of a year after Days.
	Final bool
	// EarlierReadings are those of which FormerDays is to tell.
	EarlierReadings []schema.DayReading
}

// Midnight says what a timestamp such as 2026-12-01T00:00:00Z means. Besides the constants,
// it may name a zone, such as Europe/Berlin, whose midnights stand for dates.
type Midnight string

// The meanings.
const (
	MidnightIsDate    Midnight = schema.MidnightIsDate
	MidnightIsInstant Midnight = schema.MidnightIsInstant
)

// Days holds a file's coded rows, in a temporary file that has no name.
type Days struct {
	spill       *spill
	plan        *plan
	hasIDs      bool  // some row that was read names a patient
	fileRows    int64 // on all days, and with each span once
	clamps      clampsByDay
	crowded     []atomic.Int64 // by day: see countCrowded
	merged      atomic.Value   // an ID with an exponent that is hardly one person's
	ifReplacing error          // see CheckReplacing
	formerDays  []daySet       // for each of plan.formers
	report      Report

	progress sync.Mutex // held while Options.Progress runs
}

// Read codes a file against a schema. The caller closes the result.
func Read(ctx context.Context, s *schema.Schema, hashKey []byte, path string, options Options) (_ *Days, err error) {
	plan, err := newPlan(s, hashKey, options)
	if err != nil {
		return nil, err
	}
	days := &Days{plan: plan, crowded: make([]atomic.Int64, options.Days.Len())}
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
			if plan.options.Progress != nil && d.progress.TryLock() {
				plan.options.Progress(file.Progress())
				d.progress.Unlock()
			}
			return worker.code(batch)
		}
	})
	if err != nil {
		return err
	}
	for _, worker := range workers {
		d.fileRows += worker.rows - worker.laterCopies
	}
	if err := CheckStatedRows(plan.options.StatedRows, d); err != nil {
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
	if err := cmp.Or(plan.guess.check(), d.checkJoined(workers)); err != nil {
		return err
	}
	d.clamps, d.formerDays = gatherClamps(workers), gatherFormerDays(workers)
	for _, rows := range d.spill.rows {
		if rows == 0 && plan.schema.HasEvents() {
			d.report.EmptyDays++
		}
	}
	if err := d.findOverlaps(file); err != nil {
		return err
	}
	if d.plan.schema.HasKey() && !d.plan.options.OnlyKeys {
		if err := d.checkKeysAreDistinct(ctx); err != nil {
			return err
		}
	}
	if err := d.checkIDsAreNotShared(workers); err != nil {
		return err
	}
	if d.plan.options.KeepRepeats || d.plan.options.NeedsKeys {
		return nil
	}
	// With one row a day, a mere twin is dropped. But where two exports differ, the older row may win.
	if err := d.checkRepeatedParts(partStarts(coders)); err != nil || d.plan.schema.Unit.RowsPerDay == 1 {
		return err
	}
	return d.checkSomeRowIsAlone()
}

// CheckStatedRows is the only way to notice plain CSV that was cut at a row's end, or a folder that lacks a file.
func CheckStatedRows(stated *int64, files ...*Days) error {
	var rows int64
	for _, file := range files {
		rows += file.fileRows
	}
	switch {
	case stated == nil || rows == *stated:
		return nil
	case rows < *stated:
		return fmt.Errorf("it has %d rows, and --rows says %d, so it may have been cut short; copy or export it again. Headers and blank lines don't count", rows, *stated)
	}
	return fmt.Errorf("it has %d rows, and --rows says %d, so it may have some twice, or be another export; check the file. Rows of other days count too", rows, *stated)
}

// Bytes returns the most that a day's rows take when encoded.
func (d *Days) Bytes(of day.Day) int { return d.spill.codedBytes(of) }

// Counts returns how many rows each day has.
func (d *Days) Counts() []int { return d.spill.rows }

// Rows returns all of a day's rows as they are uploaded. It may be called concurrently, and gives the same order each time.
func (d *Days) Rows(of day.Day) (column.Rows, error) {
	rows, _, err := d.spill.read(of)
	d.crowded[of-d.spill.days.First].Store(d.countCrowded(rows.Patients))
	return rows, err
}

// Report says what became of the file's rows as they were read. Explain adds what the cluster does with them.
func (d *Days) Report() Report {
	report := d.report
	report.Findings = append([]Finding{}, report.Findings...)
	report.Dropped = report.Rows - report.OtherDays - report.Kept
	return report
}

// Close frees the temporary file.
func (d *Days) Close() { d.spill.file.Close() }
