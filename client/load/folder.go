package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/ingest/table"
)

// A FolderReport says what became of each of a dataset's tables.
type FolderReport struct {
	Dataset string        `json:"dataset"`
	Tables  []TableReport `json:"tables"`           // in the order of loading
	Unread  []string      `json:"unread,omitempty"` // the folder's other files
}

// A TableReport is one table's part of a FolderReport.
type TableReport struct {
	Table  string     `json:"table"`
	File   string     `json:"file,omitempty"` // within the folder
	State  TableState `json:"state"`
	Error  string     `json:"error,omitempty"`
	Report *Report    `json:"report,omitempty"`
}

// TableState says how far a table's load got.
type TableState string

// The states.
const (
	NoFile    TableState = "no_file"
	NotLoaded TableState = "not_loaded" // since another table stopped
	Stopped   TableState = "stopped"
	Unknown   TableState = "unknown" // either all of its days were loaded, or none was
	Loaded    TableState = "loaded"
	Tried     TableState = "tried" // in a dry run
)

// Committing is the last stage of a folder's load. In all of its stages, progress is counted in tables.
const Committing Stage = "Committing"

// IsFolderOfTables reports whether a load is one for Folder, and not for File.
func IsFolderOfTables(ctx context.Context, cluster *client.Client, dataset, path string, options Options) (bool, error) {
	if info, err := os.Stat(path); options.Table != "" || err != nil || !info.IsDir() {
		return false, nil
	}
	stored, err := cluster.DatasetToLoad(ctx, dataset)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusNotFound {
		return false, nil // File names the cause
	}
	return err == nil && len(stored.Schema.Tables) > 1, err
}

// Folder loads each table of a dataset from the file or subfolder that has its name, and leaves the other tables as they are.
//
// Every table is read, checked and uploaded before the first is committed, so a fault in any file changes nothing. The commits
// are separate, and a failure among them leaves the earlier ones in force. Loading the folder again then adds no row twice.
// Until then no job joins a table that has changed to one that is still to change.
// Once the tables are found, the report comes with any error.
func Folder(ctx context.Context, cluster *client.Client, dataset, path string, options Options) (*FolderReport, error) {
	f, err := planFolder(ctx, cluster, dataset, path, options)
	if err != nil {
		return nil, fmt.Errorf("nothing was loaded: %w", err)
	}
	defer f.close(ctx)
	for _, step := range []func(context.Context) error{f.read, f.check, f.upload, f.commit} {
		if err := step(ctx); err != nil || ctx.Err() != nil && f.count(NotLoaded) > 0 {
			return f.report, f.explain(cmp.Or(context.Cause(ctx), err))
		}
	}
	return f.report, nil
}

// A folderLoad takes the tables that a folder has through each step of a load together.
type folderLoad struct {
	options Options
	report  *FolderReport
	tables  []*tableLoad // in the order of their commits
}

type tableLoad struct {
	*loader
	outcome *TableReport // in the folder's report
	coded   apitypes.LoadTicket
	// ticket has the form of IDs that the dataset will have after the commits of the tables before this one.
	ticket     apitypes.LoadTicket
	commitment apitypes.CommitRequest
	isUploaded bool // in part at least, and no commit has been sent
}

func planFolder(ctx context.Context, cluster *client.Client, dataset, path string, options Options) (*folderLoad, error) {
	if options.Rows != nil || options.With != nil || options.Resume != "" || options.Restore != "" || options.Repeats == KeepRepeats && options.Append {
		return nil, errors.New("--rows, --with, --resume, --restore and --append with --repeats keep are about one file; name its table with --table")
	}
	stored, err := cluster.DatasetToLoad(ctx, dataset)
	if err != nil {
		return nil, err
	}
	// The limit on days keeps first what comes first, and a patient's other rows mean little without their spans.
	tables := slices.Clone(stored.Schema.Tables)
	slices.SortStableFunc(tables, func(a, b *client.Table) int { return rank(a) - rank(b) })
	var names []string
	for _, declared := range tables {
		names = append(names, declared.Name)
	}
	files, others, err := table.FindNamed(path, names)
	others = slices.DeleteFunc(others, func(name string) bool { return stored.Schema.IsVocabularyTable(table.NameOf(name)) }) // the schema has brought those
	if err != nil {
		return nil, err
	} else if len(files) == 0 {
		return nil, fmt.Errorf("%s has no file or folder with the name of a table (%s); if it holds the parts of one table, name that with --table",
			path, strings.Join(names, ", "))
	}
	if err := options.checkUnread(ctx, stored.Schema, path, files, others); err != nil {
		return nil, err
	}
	f := &folderLoad{options: options, report: &FolderReport{Dataset: stored.Name, Tables: make([]TableReport, len(tables)), Unread: others}}
	for i, declared := range tables {
		outcome := &f.report.Tables[i]
		if *outcome = (TableReport{Table: declared.Name, File: files[declared.Name], State: NoFile}); outcome.File == "" {
			continue
		}
		own, err := options.forTable(stored, declared)
		if err != nil {
			return nil, err
		}
		outcome.State = NotLoaded
		l := newLoader(cluster, dataset, filepath.Join(path, outcome.File), own)
		l.offerYears(stored, declared)
		l.isInFolder, f.tables = true, append(f.tables, &tableLoad{loader: l, outcome: outcome})
	}
	return f, nil
}

// checkUnread refuses a folder with a file that could be loaded into a table, and that has no table's name.
// files has those that do, by table.
func (o Options) checkUnread(ctx context.Context, declared *client.Schema, folder string, files map[string]string, names []string) error {
	patients, _ := os.Stat(o.PatientFile)
	reading, err := o.reading(apitypes.LoadTicket{})
	for _, name := range names {
		path := filepath.Join(folder, name)
		if info, _ := os.Stat(path); !canReadAgain(path) || os.SameFile(info, patients) {
			continue
		}
		for _, own := range declared.Tables {
			namesake := ""
			if files[own.Name] != "" {
				namesake = filepath.Join(folder, files[own.Name])
			}
			if ingest.MayBePartOf(ctx, own, path, namesake, reading) {
				return fmt.Errorf("%s has the columns of the table %s, and would not be read; "+
					"put all of that table's files in the folder %s, or move this one away", name, own.Name, filepath.Join(folder, own.Name))
			}
		}
	}
	return err
}

func rank(declared *client.Table) int {
	return slices.Index([]bool{declared.IsUndated(), declared.HasSpans(), true}, true)
}

// forTable returns what a folder's options mean for one of its tables.
func (o Options) forTable(stored client.Dataset, declared *client.Table) (Options, error) {
	given := day.Range{First: o.From, Last: o.To}
	if o.Undated && !declared.IsUndated() {
		return o, fmt.Errorf("give --from and --to, since %s has days", declared.Name)
	}
	// These tables are replaced beyond the days that were given, which an extract of some days can't mean.
	if o.AllowFewer && o.replaces() && !o.Undated && !declared.HasEvents() && hasOtherDays(stored, given) {
		return o, fmt.Errorf("--allow-fewer would remove the rows that %s lacks outside %s too; give all loaded days, or load each table with --table", declared.Name, given)
	}
	o.Table, o.Undated, o.Progress = declared.Name, declared.IsUndated(), nil
	if declared.PatientKey == "" {
		o.PatientFile = ""
	}
	if !declared.HasSpans() {
		o.Final, o.OnlyUnnamed = false, false
		return o, nil
	}
	o.From = o.From.NewYear(0)
	return o, nil
}

// hasOtherDays reports whether any day outside a range was loaded. A table of spans is loaded from 1 January whatever
// the command named, so those first days don't count if a table of events shows where the range began.
func hasOtherDays(stored client.Dataset, given day.Range) bool {
	var hasEvents, hasEarlierSpans bool
	for _, declared := range stored.Schema.Tables {
		for _, span := range stored.LoadedTables[declared.Name] {
			switch days := span.Days(); {
			case declared.IsUndated(): // which is listed with every day
			case days.Last > given.Last || days.First < given.First.NewYear(0):
				return true
			case declared.HasSpans():
				hasEarlierSpans = hasEarlierSpans || days.First < given.First
			case days.First < given.First:
				return true
			default:
				hasEvents = true
			}
		}
	}
	return hasEarlierSpans && !hasEvents
}

// tablesAtOnce keeps the cores busy beside a file that only one can unpack, and bounds the memory.
const tablesAtOnce = 4

// each runs a step for several tables at once. It goes on after a failure, so that one report names every fault.
func (f *folderLoad) each(stage Stage, tables []*tableLoad, step func(*tableLoad) error) error {
	var running errgroup.Group
	var progress sync.Mutex
	done, failures := 0, make([]error, len(tables))
	running.SetLimit(tablesAtOnce)
	for i, t := range tables {
		running.Go(func() error {
			failures[i] = t.note(step(t))
			progress.Lock()
			defer progress.Unlock()
			done++
			f.show(stage, done)
			return nil
		})
	}
	_ = running.Wait() // the errors are in failures
	return errors.Join(failures...)
}

func (f *folderLoad) show(stage Stage, tables int) {
	if f.options.Progress != nil {
		f.options.Progress(stage, int64(tables), int64(len(f.tables)))
	}
}

// note records a table's failure, and returns it without the words that are about a load of one file.
func (t *tableLoad) note(err error) error {
	if err == nil {
		return nil
	}
	t.outcome.State = Stopped
	if unknown, ok := errors.AsType[*UnknownOutcome](err); ok {
		t.outcome.State, err = Unknown, unknown.Cause
	} else if apitypes.HasCode(err, apitypes.CodeNotInForce) {
		t.outcome.State, err = Unknown, errors.Unwrap(err)
	}
	t.outcome.Error = err.Error()
	if apitypes.HasCode(err, apitypes.CodeFewerRows) || apitypes.HasCode(err, apitypes.CodeUnsureRepeats) {
		err = fmt.Errorf("%w\nA flag applies to all of the folder's tables. To give one to this table alone, first load its file with %s", err, t.flagsAlone())
	}
	return fmt.Errorf("%s: %w", t.outcome.Table, err)
}

// flagsAlone returns the flags that load the table's file by itself.
func (t *tableLoad) flagsAlone() string {
	if t.options.Undated {
		return "--table " + t.outcome.Table + ", and no --from or --to"
	}
	return fmt.Sprintf("--table %s --from %s --to %s", t.outcome.Table, t.days.First, t.days.Last)
}

// read codes the files. The first comes alone, since in a new dataset it settles the form that the others' IDs must have.
func (f *folderLoad) read(ctx context.Context) error {
	var form []byte
	read := func(t *tableLoad) (err error) {
		if t.coded, err = t.begin(ctx); err != nil {
			return err
		}
		if len(t.coded.IDForm) == 0 {
			t.coded.IDForm = form
		}
		return t.readFiles(ctx, t.coded)
	}
	first := f.tables[0]
	err := f.each(Reading, f.tables[:1], read)
	if err == nil {
		settled, _ := first.checkIDs(first.coded) // check reports any error
		form = settled.IDForm
	}
	return errors.Join(err, f.each(Reading, f.tables[1:], read))
}

// check makes the checks that need no upload.
func (f *folderLoad) check(ctx context.Context) error {
	var form []byte
	var failures []error
	for _, t := range f.tables {
		var err error
		if t.ticket, err = t.beginAgain(ctx, t.coded); err == nil {
			if form != nil {
				t.ticket.IDForm = form
			}
			t.commitment, err = t.prepare(ctx, t.ticket)
		}
		if t.commitment.IDForm != nil {
			form = t.commitment.IDForm
		}
		failures = append(failures, t.note(err))
	}
	// The first commit sets the form for all. The cluster would take a later one that names another, or none, for a rival's.
	for _, t := range f.tables {
		t.commitment.IDForm = form
	}
	return cmp.Or(errors.Join(failures...), f.checkEmptyDays())
}

// upload sends the rows, and has the cluster try tables as if each came first.
func (f *folderLoad) upload(ctx context.Context) error {
	return f.each(Uploading, f.tables, func(t *tableLoad) (err error) {
		var report *Report
		if f.options.DryRun && !t.ticket.SeesCounts {
			report, err = t.describe(ctx, t.ticket, nil)
		} else {
			t.isUploaded = true
			if err = t.send(ctx, t.ticket.ID, &t.commitment); err == nil && t.ticket.SeesCounts && f.triesFirst(t) {
				report, err = t.try(ctx, t.ticket, t.commitment)
			}
		}
		if f.options.DryRun {
			t.outcome.State, t.outcome.Report = Tried, report
		} else if mayPassAgain(err) {
			t.commitment.Parts, err = nil, nil
		}
		return err
	})
}

// triesFirst reports whether a table is tried before any is committed. The first one's commit is its trial.
func (f *folderLoad) triesFirst(t *tableLoad) bool { return f.options.DryRun || t != f.tables[0] }

// commit publishes the tables in order, until one stops.
func (f *folderLoad) commit(ctx context.Context) error {
	for i, t := range f.tables {
		if f.options.DryRun || ctx.Err() != nil {
			break
		}
		t.laterTables = f.tablesAfter(i)
		if i > 0 && !t.ticket.SeesCounts {
			t.follows = f.tables[i-1].committedAs
		}
		var report *Report
		var err error
		if t.commitment.Parts != nil {
			t.isUploaded = false
			report, err = t.finish(ctx, t.ticket, t.commitment)
		}
		if t.commitment.Parts == nil || mayPassAgain(err) {
			report, err = t.deliver(ctx, t.coded)
		}
		if err != nil {
			return t.note(err)
		}
		t.outcome.State, t.outcome.Report = Loaded, report
		f.show(Committing, i+1)
	}
	return nil
}

// tablesAfter returns what a table's commit says of the later ones. A token can't have those tried itself, so its first commit brings them along.
func (f *folderLoad) tablesAfter(position int) (tables []apitypes.LaterTable) {
	for _, t := range f.tables[position+1:] {
		if t.ticket.LoadedDays == 0 && t.ticket.Source == "" { // no job can read those days yet, whereas a source's new days may be another's old ones
			continue
		}
		later := apitypes.LaterTable{Table: t.outcome.Table, From: t.days.First, To: t.days.Last, Replaces: t.options.replaces()}
		if position == 0 && !t.ticket.SeesCounts && f.triesFirst(t) && t.commitment.Parts != nil {
			later.Load, later.Commit = t.ticket.ID, &t.commitment
		}
		tables = append(tables, later)
	}
	return tables
}

func (f *folderLoad) count(state TableState) (tables int) {
	for _, t := range f.tables {
		if t.outcome.State == state {
			tables++
		}
	}
	return tables
}

// explain says what a failure has left, and how to go on.
func (f *folderLoad) explain(err error) error {
	switch {
	case f.options.DryRun:
		return fmt.Errorf("the load would stop: %w", err)
	case f.count(Loaded)+f.count(Unknown) == 0:
		return fmt.Errorf("nothing was loaded: %w", err)
	}
	return fmt.Errorf("%w\n%d of the folder's %d tables are known to be loaded. To finish, run the same command again, which adds no row twice",
		err, f.count(Loaded), len(f.tables))
}

func (f *folderLoad) close(ctx context.Context) {
	var closing sync.WaitGroup
	for _, t := range f.tables {
		if t.rows != nil {
			t.closeFiles()
		}
		if t.isUploaded {
			closing.Go(func() { t.abandon(ctx, t.ticket.ID) })
		}
	}
	closing.Wait()
}
