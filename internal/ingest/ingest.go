// Package ingest turns a steward's file into coded rows for each day. It runs
// on the steward's machine, so patient IDs, unused columns and the report of
// bad values never reach the cluster.
package ingest

import (
	"context"
	"fmt"
	"sync"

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
	// ExactIDs vouches for IDs that look rounded, or that differ only in case, as those of different people.
	ExactIDs bool

	// These replace DecimalMark and Encoding for the patient file.
	PatientsDecimalMark byte
	PatientsEncoding    string

	// Progress, if set, is told how much of the file has been read. Calls are serial.
	Progress func(readBytes, sizeBytes int64)
}

// Days holds a file's coded rows, in a temporary file that has no name.
type Days struct {
	spill      *spill
	rowsPerDay int
	plan       *plan

	mutex   sync.Mutex
	report  Report
	limited map[day.Day]Finding // the rows that Rows dropped
}

// Read codes a file against a schema. The caller closes the result.
func Read(ctx context.Context, s *schema.Schema, hashKey []byte, path string, options Options) (_ *Days, err error) {
	plan, err := newPlan(s, hashKey, options)
	if err != nil {
		return nil, err
	}
	days := &Days{plan: plan, rowsPerDay: s.Unit.RowsPerDay, limited: map[day.Day]Finding{}}
	var patients *patientTable
	if options.PatientFile != "" {
		if patients, err = readPatients(ctx, plan, &days.report); err != nil {
			return nil, fmt.Errorf("%s: %w", options.PatientFile, err)
		}
	}
	if days.spill, err = newSpill(s, options.Days); err != nil {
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
	if err := d.report.gather(coders); err != nil {
		return err
	}
	failures := make([]error, len(workers))
	var flushes sync.WaitGroup
	for i, worker := range workers {
		d.report.Rows += worker.rows
		d.report.OtherDays += worker.otherDays
		d.report.Kept += worker.kept
		flushes.Go(func() { failures[i] = worker.writer.flush() })
	}
	flushes.Wait()
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	for _, rows := range d.spill.rows {
		if rows == 0 {
			d.report.EmptyDays++
		}
	}
	if err := plan.twins.check(plan, d.spill, patients); err != nil {
		return err
	}
	if err := d.report.checkFieldCounts(); err != nil {
		return err
	}
	return d.report.checkMostlyReadable()
}

// Bytes returns the most that a day's rows take when encoded.
func (d *Days) Bytes(of day.Day) int { return d.spill.codedBytes(of) }

// Rows returns a day's rows within the limit per patient. It may be called
// concurrently, and again for the same day.
func (d *Days) Rows(of day.Day) (column.Rows, error) {
	rows, lines, err := d.spill.read(of)
	if err != nil {
		return column.Rows{}, fmt.Errorf("read the temporary file: %w", err)
	}
	kept, dropped := choose(rows, 0, d.rowsPerDay, of)
	if len(dropped) > 0 {
		finding := Finding{Problem: OverLimit}
		for _, row := range dropped {
			finding.note(lines[row], nil)
		}
		d.mutex.Lock()
		d.limited[of] = finding
		d.mutex.Unlock()
	}
	return pick(rows, kept), nil
}

// Report says what became of the file's rows. It is complete once Rows has
// been called for every day.
func (d *Days) Report() Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	report, overLimit := d.report, Finding{Problem: OverLimit}
	for _, finding := range d.limited {
		overLimit.merge(finding)
	}
	report.Findings = append([]Finding{}, report.Findings...)
	if overLimit.Count > 0 {
		overLimit.locate(d.plan.visits.file)
		report.Findings = append(report.Findings, overLimit)
		report.Kept -= overLimit.Count
	}
	report.Dropped = report.Rows - report.OtherDays - report.Kept
	return report
}

// Close frees the temporary file.
func (d *Days) Close() { d.spill.file.Close() }
