// Package load loads a steward's file into a Ration cluster. It is apart from
// package client so that an analyst's program links no readers of files.
package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/ingest/table"
)

// The parts of a Report.
type (
	Finding = ingest.Finding
	Trial   = ingest.Trial
	Group   = ingest.ValueLoss
)

// Appended counts what became of appended rows.
type Appended struct {
	Added     int `json:"added"`
	OverLimit int `json:"over_limit"` // dropped by rows_per_day
	Repeats   int `json:"repeats"`    // left out because they equal a stored row, though rows_per_day had room
}

// Options say which days to load, and how to read the file.
type Options struct {
	// From and To are included. Each of these days exists afterwards, with rows
	// or without. The file's rows on other days are skipped.
	From, To client.Day
	// Undated takes the place of From and To for a table of patients.
	Undated bool
	// Table is needed if the dataset has several.
	Table string
	// Source says whose rows these are. The load then replaces, corrects or deletes only that source's rows.
	Source string
	// With has further files for a load with no Source, by the name of the source whose rows they have.
	With map[string]SourceFile
	// OnlyUnnamed lets a load with no Source replace just the spans that have none.
	OnlyUnnamed bool
	// With Correct, each row replaces the stored rows that have its patient and key, or else is added.
	// With Delete it only removes them. Both look at the days from From to To.
	Correct, Delete bool
	// Append keeps the rows that the days already have. Otherwise the file's replace them.
	Append bool
	// Repeats says what an appended row is if it equals a stored one in every
	// declared column that takes more than the day from this file. Unless it is set, a file with both such rows and new ones is refused.
	// SkipRepeats also lets a load of a Source, or a correction, go on beside stored rows that it can't change.
	// KeepRepeats also lets a folder have the same rows in several of its files.
	Repeats Repeats
	// BesideUnnamed is for a load of a Source. It says that the rows which were loaded without a source are another sender's.
	BesideUnnamed bool
	// AllowFewer lets the file remove stored rows that it lacks. Without it, a load that doesn't append may only add
	// rows and correct values: those of its Source, or else those of days that the same steward loaded from one file.
	AllowFewer bool
	// MaxLossPercent, from 2 to 100, becomes the dataset's public bound on the share of a year's rows that
	// the limits drop or the bounds clamp. With 0 the bound stays as it is. A load beyond it fails with *ExcessLoss.
	MaxLossPercent int
	// AllowEmptyDays lets the load create over 1,200 days before the file's first row.
	AllowEmptyDays bool
	// AllowOtherDays lets Correct and Delete skip the file's rows of other days, as every other load does.
	AllowOtherDays bool
	// Final says that the Source has left, and that all of its spans end within the load's years. It need not load later ones.
	Final bool
	// Restore is needed, under days_per_year, to replace days that have lost every copy.
	Restore Restore
	// AllowShortDays lets RestoreAll or RestorePrepare go on if the file has fewer rows on a lost day than that had. Such a day counts against every patient.
	AllowShortDays bool
	// AllowBadValues stores undeclared values as NULL, and lets a load lose any number of values and rows.
	AllowBadValues bool
	// DryRun reports what the load would store, or why it would stop, and changes nothing.
	DryRun bool
	// Resume is the ID of an UnknownOutcome of this same load. The file is loaded only if that one wasn't.
	Resume string

	PatientFile string // needed if the schema has patients
	DateFormat  string // such as MM/DD/YYYY, in place of the format of the schema's day
	DecimalMark byte   // '.' or ','; with 0, a number that could be read either way is an error
	Encoding    string // of CSV, such as windows-1252; empty for UTF-8, or for UTF-16 with its byte-order mark
	INT96       Clock  // what Parquet's timestamps of that type mean, if the file doesn't say
	Quotes      Quotes
	Multiline   bool     // quoted fields may hold line breaks
	Midnight    Midnight // needed if most of a column's timestamps are at midnight in another zone
	// HeaderLine says that the lines above this one are titles, though they may look like rows.
	HeaderLine int64
	// Rows, if set, is how many rows the sender says that all of the load's files have, on all days. With any other number, the load stops.
	Rows *int64
	// IDForm declares the form of the dataset's IDs for this load and all later ones, as unit.id_form does
	// in a schema. If the dataset has a form already, IDForm must list that too, as in <number>|T<digits:6>.
	IDForm string
	// TrustIDs vouches that IDs which look rounded, or reordered, are as their source has them.
	TrustIDs bool
	// ExactIDs vouches for that too, and that IDs which differ in any way are different people's.
	ExactIDs bool

	// PatientsDateFormat is to the patient file what DateFormat is to the other.
	PatientsDateFormat string
	// These replace DecimalMark and Encoding for the patient file.
	PatientsDecimalMark byte
	PatientsEncoding    string

	// Progress, if set, is called serially as the work advances.
	Progress func(stage Stage, done, total int64)
}

func (o Options) replaces() bool { return !o.Append && !o.Correct && !o.Delete }

// Clock says what a timestamp without a zone means.
type Clock = table.Clock

// The clocks.
const (
	UTC   = table.UTC
	Local = table.Local // the schema's zone
)

// Quotes names a way of quoting fields other than RFC 4180's.
type Quotes = table.Quoting

// The ways.
const (
	BackslashQuotes = table.BackslashQuotes
	NoQuotes        = table.NoQuotes
)

// Midnight says what a timestamp such as 2026-12-01T00:00:00Z means. Besides the constants,
// it may name a zone, such as Europe/Berlin, whose midnights stand for dates.
type Midnight = ingest.Midnight

// The meanings.
const (
	MidnightIsDate    = ingest.MidnightIsDate
	MidnightIsInstant = ingest.MidnightIsInstant
)

// Restore says which of the rows that lost days were ever given are in the file.
type Restore = bucket.Restore

// The answers.
const (
	RestoreAll  = bucket.RestoreAll  // so a lost day counts only against the file's patients on it
	RestoreSome = bucket.RestoreSome // so it counts against every patient, for good
	// RestorePrepare says what RestoreAll does, and stores no rows. A dataset's other tables need it before one can be restored.
	RestorePrepare = bucket.RestorePrepare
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
	Table      string     `json:"table"`
	Source     string     `json:"source,omitempty"`
	From       client.Day `json:"from"` // 0001-01-01 for a table of patients, as To is
	To         client.Day `json:"to"`
	LoadedDays int        `json:"days_loaded_before"`
	ingest.Report
	Appended *Appended `json:"appended,omitempty"`
	// Changed and Removed count the stored rows that gave way to another row of their patient and day, and to none.
	Changed int `json:"changed"`
	Removed int `json:"removed"`
	// Groups are those of the file that lose the largest share of their rows.
	Groups []Group `json:"groups,omitempty"`
	// Resumed says that the load of Options.Resume went through, so that this one added nothing and counts no rows.
	Resumed  bool `json:"resumed,omitempty"`
	Corrects bool `json:"corrects,omitempty"`
	Deletes  bool `json:"deletes,omitempty"`
	// Sent takes the place of Kept for a source's own token, which is not told how many of its rows are stored.
	Sent *int64 `json:"sent,omitempty"`
	apitypes.LoadCommit
}

// File loads days of a dataset from a CSV or Parquet file, or a folder of them.
// All of the days change at once, or none does. Loading a file again adds nothing, unless
// it is appended with KeepRepeats. After an *UnknownOutcome, use Options.Resume.
// A dry run that fails with *ExcessLoss returns its report too.
func File(ctx context.Context, cluster *client.Client, dataset, path string, options Options) (*Report, error) {
	l := newLoader(cluster, dataset, path, options)
	ticket, err := l.begin(ctx)
	if apitypes.HasCode(err, "bad_range") {
		ticket, err = l.beginWithMoreYears(ctx, err)
	}
	if err != nil {
		return nil, l.withEarlierOutcome(ctx, err)
	}
	if err := l.readFiles(ctx, ticket); err != nil {
		return nil, err
	}
	defer l.closeFiles()
	if options.Resume != "" && !options.DryRun {
		if l.resumes, err = l.earlierTry(); err != nil {
			return nil, err
		}
	}
	report, err := l.deliver(ctx, ticket)
	if errors.Is(err, ingest.ErrFormChanged) && canReadAgain(path) {
		return File(ctx, cluster, dataset, path, options) // the form is settled now, so this happens once
	}
	if apitypes.HasCode(err, apitypes.CodeSchemaChanged) && options.Resume == "" && canReadAgain(path) && canReadAgain(cmp.Or(options.PatientFile, path)) {
		l.closeFiles()
		return File(ctx, cluster, dataset, path, options)
	}
	if err != nil && !options.DryRun {
		return nil, err
	}
	return report, err
}

func newLoader(cluster *client.Client, dataset, path string, options Options) *loader {
	if options.Progress == nil {
		options.Progress = func(Stage, int64, int64) {}
	}
	if options.Undated {
		options.From, options.To = day.Undated, day.Undated
	}
	return &loader{cluster: cluster, dataset: dataset, path: path, options: options, days: day.Range{First: options.From, Last: options.To}}
}

// begin returns the ticket under which the rows are coded.
func (l *loader) begin(ctx context.Context) (apitypes.LoadTicket, error) {
	ticket, err := l.cluster.BeginLoad(ctx, l.dataset, l.request())
	if request := l.request(); apitypes.HasCode(err, apitypes.CodeDayLost) && l.options.AllowFewer {
		request.GivesUpLostDays = true
		return l.cluster.BeginLoad(ctx, l.dataset, request)
	}
	return ticket, err
}

// readFiles codes the rows. Unless it fails, the caller calls closeFiles.
func (l *loader) readFiles(ctx context.Context, ticket apitypes.LoadTicket) error {
	reading, err := l.options.reading(ticket)
	if err != nil {
		return err
	}
	if l.rows, err = ingest.Read(ctx, ticket.Schema, ticket.HashKey, l.path, reading); err != nil {
		return l.failed(ctx, err)
	}
	if err := l.readFurtherFiles(ctx, ticket); err != nil {
		l.closeFiles()
		return l.failed(ctx, err)
	}
	l.hashKey = ticket.HashKey
	return nil
}

// canReadAgain is false for a pipe.
func canReadAgain(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (info.IsDir() || info.Mode().IsRegular())
}

func (o Options) reading(ticket apitypes.LoadTicket) (ingest.Options, error) {
	form, err := storedForm(ticket)
	reading := ingest.Options{
		Days: day.Range{First: o.From, Last: o.To}, PatientFile: o.PatientFile, DateFormat: o.DateFormat, PatientsDateFormat: o.PatientsDateFormat,
		DecimalMark: o.DecimalMark, PatientsDecimalMark: o.PatientsDecimalMark, Encoding: o.Encoding, PatientsEncoding: o.PatientsEncoding,
		INT96: o.INT96, Quoting: o.Quotes, Multiline: o.Multiline, Midnight: o.Midnight, IDForm: form, ExactIDs: o.ExactIDs,
		NewIDForm: o.IDForm, TrustIDs: o.TrustIDs, HasStoredDays: len(ticket.Loaded) > 0, EarlierReadings: ticket.EarlierReadings,
		AllowBadValues: o.AllowBadValues, KeepRepeats: o.Repeats == KeepRepeats, NeedsKeys: o.Correct || o.Delete, OnlyKeys: o.Delete, Final: o.Final,
		HeaderLine: o.HeaderLine, SharesKeys: o.Restore != "",
	}
	if len(o.With) == 0 { // or else readFurtherFiles counts them all
		reading.StatedRows = o.Rows
	}
	if o.Progress != nil {
		reading.Progress = func(done, total int64) { o.Progress(Reading, done, total) }
	}
	return reading, err
}

// failed words an error after which this try can't be committed.
func (l *loader) failed(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if l.options.Resume != "" { // the earlier try, or an earlier resume of it, may yet be committed
		return &UnknownOutcome{ID: l.options.Resume, Cause: err}
	}
	if l.isInFolder { // which knows what became of the other tables
		return err
	}
	return fmt.Errorf("nothing was loaded: %w", err)
}

// A loader sends one file's coded rows.
type loader struct {
	cluster   *client.Client
	dataset   string
	path      string
	options   Options
	days      day.Range
	named     *apitypes.Span // those that the command means, if days may have more
	rows      *ingest.Days
	further   []furtherFile
	withIDsOf []string          // see apitypes.CommitRequest
	hashKey   []byte            // which no other dataset has
	resumes   string            // the ID of the ticket in Options.Resume
	merged    map[uint64]uint64 // the pairs in the replies to its last uploads

	isInFolder  bool // the file is one of the tables of a Folder
	laterTables []apitypes.LaterTable
	follows     string // see apitypes.CommitRequest
	committedAs string // the ID under which it last sent a commit
}

func (l *loader) report(ticket apitypes.LoadTicket) *Report {
	return &Report{
		Dataset: strings.ToLower(l.dataset), Table: ticket.Schema.Name, Source: ticket.Source, From: l.days.First, To: l.days.Last, LoadedDays: ticket.LoadedDays, Report: l.rows.Report(),
		Corrects: l.options.Correct, Deletes: l.options.Delete,
	}
}

func storedForm(ticket apitypes.LoadTicket) (form ingest.IDForm, err error) {
	if len(ticket.IDForm) > 0 {
		err = json.Unmarshal(ticket.IDForm, &form)
	}
	return form, err
}

// checkIDs holds the file's IDs to the dataset's form, which another load may have just fixed.
func (l *loader) checkIDs(ticket apitypes.LoadTicket) (commit apitypes.CommitRequest, err error) {
	stored, err := storedForm(ticket)
	if err != nil {
		return commit, err
	}
	form, err := l.rows.IDForm(stored)
	hasSecondSign := form.Mixed || stored.Listed && form.Signed != stored.Signed
	if l.options.Delete || hasSecondSign && !ticket.SeesCounts { // a deletion stores no ID, and a token vouches only for its file
		form = form.WithSignOf(stored)
	}
	if err == nil && addsTo(stored, form) {
		commit.IDForm, err = json.Marshal(form)
	}
	return commit, err
}

func addsTo(stored, form ingest.IDForm) bool {
	return form.Form != stored.Form || !form.HasSignOf(stored)
}
