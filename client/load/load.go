// Package load loads a steward's file into a Ration cluster. It is apart from
// package client so that an analyst's program links no readers of files.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// The parts of a Report.
type (
	Finding  = ingest.Finding
	Appended = apitypes.Upload
)

// Options say which days to load, and how to read the file.
type Options struct {
	// From and To are included. Each of these days exists afterwards, with rows
	// or without. The file's rows on other days are skipped.
	From, To client.Day
	// Append keeps the rows that the days already have. Otherwise the file's replace them.
	Append bool
	// Repeats says what an appended row is if it equals a stored one in every
	// declared column. Unless it is set, a file with both such rows and new ones is refused.
	Repeats Repeats
	// DryRun reads the file and reports on it, and uploads nothing.
	DryRun bool

	PatientFile string // needed if the schema has patients
	DateFormat  string // such as MM/DD/YYYY, in place of the format of the schema's day
	DecimalMark byte   // '.' or ','; with 0, a number that could be read either way is an error
	Encoding    string // of CSV, such as windows-1252; empty for UTF-8, or for UTF-16 with its byte-order mark
	INT96       Clock  // what Parquet's timestamps of that type mean, if the file doesn't say
	// ExactIDs vouches for IDs that look rounded, or that differ only in case, as those of different people.
	ExactIDs bool

	// These replace DecimalMark and Encoding for the patient file.
	PatientsDecimalMark byte
	PatientsEncoding    string

	// Progress, if set, is called serially as the work advances.
	Progress func(stage Stage, done, total int64)
}

// Clock says what a timestamp without a zone means.
type Clock = table.Clock

// The clocks.
const (
	UTC   = table.UTC
	Local = table.Local // the schema's zone
)

// Repeats is a way to take appended rows that equal stored ones.
type Repeats string

// The ways.
const (
	SkipRepeats Repeats = "skip" // they are the stored rows again
	KeepRepeats Repeats = "keep" // they are further visits
)

// Stage names a part of a load.
type Stage string

// The stages, in order. The total is 0 while reading from a pipe.
const (
	Reading   Stage = "Reading"
	Uploading Stage = "Uploading"
)

// Report says what a load did. It holds values from the file.
type Report struct {
	Dataset    string     `json:"dataset"`
	From       client.Day `json:"from"`
	To         client.Day `json:"to"`
	LoadedDays int        `json:"days_loaded_before"`
	ingest.Report
	Appended *Appended `json:"appended,omitempty"`
	apitypes.LoadCommit
}

const (
	uploadBytes = 4 << 20 // days are sent together up to this size
	// flyingBytes bounds the uploads in progress, each of which takes about eight
	// times its size in memory. A larger day goes alone.
	flyingBytes  = 64 << 20
	loadAttempts = 20
	// mostDaysAhead is how far a load may reach into an empty future. A mistyped year is further.
	mostDaysAhead = 300
)

// File loads days of a dataset from a CSV or Parquet file, or a folder of them.
// All of the days change at once, or none does. Loading a file again is harmless.
func File(ctx context.Context, cluster *client.Client, dataset, path string, options Options) (*Report, error) {
	if options.Progress == nil {
		options.Progress = func(Stage, int64, int64) {}
	}
	days := day.Range{First: options.From, Last: options.To}
	l := &loader{cluster: cluster, dataset: dataset, options: options, days: days}
	ticket, err := l.begin(ctx)
	if err != nil {
		return nil, err
	}
	l.rows, err = ingest.Read(ctx, ticket.Schema, ticket.HashKey, path, ingest.Options{
		Days: l.days, PatientFile: options.PatientFile, DateFormat: options.DateFormat,
		DecimalMark: options.DecimalMark,
		Encoding:    options.Encoding, INT96: options.INT96, ExactIDs: options.ExactIDs,
		PatientsDecimalMark: options.PatientsDecimalMark, PatientsEncoding: options.PatientsEncoding,
		Progress: func(done, total int64) { options.Progress(Reading, done, total) },
	})
	if err != nil {
		return nil, unchanged(ctx, err)
	}
	defer l.rows.Close()
	for attempt := 1; ; attempt++ {
		started := time.Now()
		report, err := l.publish(ctx)
		if err == nil {
			report.Dataset = ticket.Schema.Name
			return report, nil
		}
		passing := apitypes.HasCode(err, apitypes.CodeLoadConflict) ||
			apitypes.HasCode(err, apitypes.CodeLoadIncomplete)
		if attempt == loadAttempts || !passing {
			return nil, err
		}
		// A pause as long as an attempt lets rival appends finish one after another.
		select {
		case <-time.After(rand.N(time.Duration(attempt)*time.Since(started) + 1)):
		case <-ctx.Done():
			return nil, unchanged(ctx, err)
		}
	}
}

func unchanged(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("nothing was loaded: %w", err)
}

// A loader sends one file's coded rows.
type loader struct {
	cluster *client.Client
	dataset string
	options Options
	days    day.Range
	rows    *ingest.Days
}

func (l *loader) begin(ctx context.Context) (apitypes.LoadTicket, error) {
	return l.cluster.BeginLoad(ctx, l.dataset, apitypes.LoadRequest{
		From: &l.days.First, To: &l.days.Last, Append: l.options.Append, KeepRepeats: l.options.Repeats == KeepRepeats,
		IDRules: schema.WideIDRules,
	})
}

// publish makes one attempt, under a ticket of its own.
func (l *loader) publish(ctx context.Context) (*Report, error) {
	ticket, err := l.begin(ctx)
	if err != nil {
		return nil, unchanged(ctx, err)
	}
	if err := l.checkDates(ticket); err != nil {
		return nil, unchanged(ctx, err)
	}
	counts, err := l.uploadAll(ctx, ticket.ID)
	if err != nil {
		return nil, unchanged(ctx, err)
	}
	if counts.Repeats > 0 && counts.Added > 0 && l.options.Repeats == "" {
		return nil, unchanged(ctx, fmt.Errorf("beside %d new rows, the file has %d that equal stored ones "+
			"in patient, day and every declared column; give --repeats skip if it overlaps an earlier file, "+
			"or --repeats keep if they are further visits", counts.Added, counts.Repeats))
	}
	report := &Report{From: l.days.First, To: l.days.Last, LoadedDays: ticket.LoadedDays, Report: l.rows.Report()}
	if l.options.DryRun {
		return report, nil
	}
	if l.options.Append {
		report.Appended = &counts
	}
	// Once the commit is sent, an interruption could only leave its outcome unknown.
	report.LoadCommit, err = l.cluster.CommitLoad(context.WithoutCancel(ctx), l.dataset, ticket.ID)
	if apitypes.HasCode(err, apitypes.CodeNotInForce) {
		return nil, err // the outcome is known, and the message gives it
	}
	if refusal, ok := errors.AsType[*client.Error](err); err != nil && (!ok || refusal.Retryable()) {
		return nil, fmt.Errorf("either all of the days were loaded or none was, and loading again is safe: %w", err)
	}
	return report, err
}

// checkDates refuses a range that is more likely mistyped than meant, where it would do harm.
func (l *loader) checkDates(ticket apitypes.LoadTicket) error {
	if file := l.rows.Report(); !l.options.Append && ticket.LoadedDays > 0 && file.Kept == 0 && file.Rows > 0 {
		return fmt.Errorf("none of the file's rows falls in %s, so loading it would empty days that are loaded; "+
			"check the file and the dates, or load a header alone to empty them", l.days)
	}
	if ticket.PacedFrom == nil || l.days.Last <= *ticket.PacedFrom+mostDaysAhead {
		return nil
	}
	for of := max(l.days.First, l.days.Last-mostDaysAhead); of <= l.days.Last; of++ {
		if l.rows.Bytes(of) > 0 {
			return nil
		}
	}
	return fmt.Errorf("%s is more than %d days after today, the newest loaded day and the file's last row; "+
		"check the year. Budget unlocks by age, counted from the newest day, "+
		"and a loaded day cannot be taken back", l.days.Last, mostDaysAhead)
}

func (l *loader) uploadAll(ctx context.Context, id string) (counts apitypes.Upload, err error) {
	var mutex sync.Mutex
	var doneDays int64
	memory := semaphore.NewWeighted(flyingBytes)
	uploads, running := errgroup.WithContext(ctx)
	uploads.SetLimit(min(max(runtime.GOMAXPROCS(0), 4), 16))
	for next := l.days.First; next <= l.days.Last; {
		days, size := day.Range{First: next, Last: next}, l.rows.Bytes(next)
		for next++; next <= l.days.Last; next++ {
			if days.Len() >= apitypes.MaxUploadDays || size+l.rows.Bytes(next) > uploadBytes {
				break
			}
			days.Last, size = next, size+l.rows.Bytes(next)
		}
		weight := int64(min(size, flyingBytes))
		if memory.Acquire(running, weight) != nil {
			break
		}
		uploads.Go(func() error {
			defer memory.Release(weight)
			reply, err := l.upload(running, id, days, size)
			mutex.Lock()
			defer mutex.Unlock()
			counts.Add(reply)
			doneDays += int64(days.Len())
			l.options.Progress(Uploading, doneDays, int64(l.days.Len()))
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return counts, err
	}
	return counts, ctx.Err()
}

func (l *loader) upload(ctx context.Context, id string, days day.Range, size int) (apitypes.Upload, error) {
	body := make([]byte, 0, size+days.Len()*64)
	for of := days.First; of <= days.Last; of++ {
		rows, err := l.rows.Rows(of)
		if err == nil {
			body, err = ingest.AppendDay(body, rows)
		}
		if err != nil {
			return apitypes.Upload{}, err
		}
	}
	if l.options.DryRun {
		return apitypes.Upload{}, nil
	}
	return l.cluster.UploadDays(ctx, l.dataset, id, days.First, body)
}
