package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/trim"
)

// EraseOptions say how to read a list of patients. They mean what a load's do.
type EraseOptions struct {
	Encoding  string
	IDForm    string
	TrustIDs  bool
	Multiline bool
	Quotes    Quotes
	// Restore says that the file has all patients who were ever erased: see client.EraseRequest.
	Restore bool
	// Source names one whose IDs the file has. If some source has IDs of its own, either that or SharedIDs is needed.
	Source    string
	SharedIDs bool
	// With has further lists, by the name of the source whose own IDs they have, or by SharedIDs. Restore needs all.
	With map[string]SourceFile
	// Pairs is the path of a file with the columns from and into, whose IDs are merged in the same rewrite.
	Pairs string
	// IntoSource is Source, or SharedIDs, for the column into, if its IDs are not those of the rest.
	IntoSource string
	// MaxLossPercent raises the dataset's bound on dropped rows, which a merge must keep.
	MaxLossPercent int
	// DryRun changes nothing. The result then has only its Outcome.
	DryRun bool
	// Read, if set, is told which column was read, and how many different IDs it has.
	Read func(column string, patients int)
	// Foreseen, if set, is told beforehand what will happen, apart from the rows that move.
	Foreseen func(client.ErasureOutcome)
}

// Erase removes for good the patients whom a CSV or Parquet file lists under the unit's column, and keeps them out of later loads.
// With Pairs, path may be empty. No ID leaves this machine. Client.Erasure says when the last copy is gone.
// If the pairs can't be merged, the patients are still erased, and the error says so.
func Erase(ctx context.Context, cluster *client.Client, dataset, path string, options EraseOptions) (client.Erasure, error) {
	l, err := beginLists(ctx, cluster, dataset, options)
	if err == nil && path != "" {
		err = l.readPatients(ctx, path)
	}
	if err != nil {
		return client.Erasure{}, err
	}
	alone := *l
	alone.options.Pairs = ""
	status, err := l.send(ctx)
	if err == nil || len(l.request.Patients) == 0 || options.Pairs == "" || options.DryRun {
		return status, err
	}
	status, eraseErr := alone.send(ctx)
	if eraseErr != nil {
		return status, fmt.Errorf("%w; erasing the patients alone failed too: %w", err, eraseErr)
	}
	return status, fmt.Errorf("the patients are erased, but the merge has failed: %w", err)
}

// send reads any pairs, and makes the request.
func (l *lists) send(ctx context.Context) (status client.Erasure, err error) {
	cluster, dataset, options := l.cluster, l.dataset, l.options
	if options.Pairs != "" {
		err = l.readPairs(ctx)
	}
	switch {
	case err != nil:
		return status, err
	case len(l.request.Patients)+len(l.request.Pairs) == 0 && options.Pairs != "": // a night may have none of either
		status, err = cluster.Erasure(ctx, dataset)
		status.Outcome = &client.ErasureOutcome{Totals: apitypes.TotalsStay}
		return status, err
	case addsTo(l.stored, l.reading.IDForm):
		if l.request.IDForm, err = json.Marshal(l.reading.IDForm); err != nil {
			return status, err
		}
	}
	if options.DryRun || options.Foreseen != nil {
		outcome, err := cluster.TryErasure(ctx, dataset, l.request, options.DryRun)
		if options.DryRun {
			return client.Erasure{Outcome: &outcome}, l.locate(err)
		} else if err == nil { // the erasure itself reports any fault
			options.Foreseen(outcome)
		}
	}
	status, err = cluster.Erase(ctx, dataset, l.request)
	return status, l.locate(err)
}

var errNoPatient = errors.New("the file lists no patient")

// lists makes an erasure's request from its files.
type lists struct {
	cluster *client.Client
	dataset string
	options EraseOptions
	// A ticket has what is needed to hash IDs, and the cluster stores nothing for it.
	begin  client.LoadRequest
	ticket apitypes.LoadTicket
	stored ingest.IDForm
	// reading has the form of the ticket's IDs, with what the files so far have added.
	reading ingest.Options

	request client.EraseRequest
	places  []string // of its pairs
}

func beginLists(ctx context.Context, cluster *client.Client, dataset string, options EraseOptions) (*lists, error) {
	described, err := cluster.Dataset(ctx, dataset)
	if err != nil {
		return nil, err
	}
	l := &lists{cluster: cluster, dataset: dataset, options: options, begin: anyLoad(described)}
	l.begin.Source = options.Source
	if l.ticket, err = cluster.BeginLoad(ctx, dataset, l.begin); err != nil {
		return nil, err
	}
	l.request = client.EraseRequest{Load: l.ticket.ID, Restore: options.Restore, SharedIDs: options.SharedIDs}
	l.stored, err = storedForm(l.ticket)
	l.reading = ingest.Options{
		IDForm: l.stored, Encoding: options.Encoding, NewIDForm: options.IDForm, TrustIDs: options.TrustIDs, Multiline: options.Multiline, Quoting: options.Quotes,
	}
	for _, table := range described.Schema.Tables {
		l.reading.OtherHeaders = append(l.reading.OtherHeaders, cmp.Or(table.Unit.Source, table.Unit.Column))
	}
	return l, err
}

// readingUnder returns how to read the IDs of a further ticket, whose form can't be added to.
func (l *lists) readingUnder(ticket apitypes.LoadTicket) (reading ingest.Options, err error) {
	reading = l.reading
	reading.NewIDForm = ""
	reading.IDForm, err = storedForm(ticket)
	return reading, err
}

func (l *lists) readPatients(ctx context.Context, path string) error {
	list, err := ingest.ReadPatientList(ctx, path, l.ticket.Schema, l.ticket.HashKey, l.reading)
	if err == nil && list.Hashes == nil && l.options.Pairs == "" {
		err = errNoPatient
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	l.request.Patients, l.reading.IDForm = list.Hashes, list.Form
	l.request.WithIDsOf, err = ticketsFor(ctx, l.cluster, l.dataset, l.begin, l.options.With, func(file SourceFile, ticket apitypes.LoadTicket) error {
		reading, err := l.readingUnder(ticket)
		if err != nil {
			return err
		}
		more, err := ingest.ReadPatientList(ctx, file.Path, ticket.Schema, ticket.HashKey, reading)
		if err == nil && more.Hashes == nil {
			return errNoPatient
		} else if err == nil && more.Form.Form != reading.IDForm.Form {
			return errNewForm
		}
		l.request.Patients = append(l.request.Patients, more.Hashes...)
		return err
	})
	if err == nil && l.options.Read != nil {
		l.options.Read(list.Column, len(l.request.Patients))
	}
	return err
}

func (l *lists) readPairs(ctx context.Context) error {
	path := l.options.Pairs
	if _, err := os.Stat(path); err == nil && !canReadAgain(path) {
		return fmt.Errorf("%s: pairs can't come from a pipe; save them in a file", path)
	}
	l.request.MaxLoss = trim.Bound(l.options.MaxLossPercent)
	from, err := l.readOwnColumn(ctx, ingest.FromColumn)
	var into ingest.PairColumn
	if err == nil && l.options.IntoSource == "" {
		into, err = l.readOwnColumn(ctx, ingest.IntoColumn)
	} else if err == nil {
		into, err = l.readIntoSource(ctx)
	}
	if err == nil {
		l.request.Pairs, l.places, err = ingest.JoinPairs(from, into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (l *lists) readOwnColumn(ctx context.Context, name string) (ingest.PairColumn, error) {
	column, err := ingest.ReadPairColumn(ctx, l.options.Pairs, name, l.ticket.Schema, l.ticket.HashKey, l.reading)
	l.reading.IDForm = column.Form
	return column, err
}

func (l *lists) readIntoSource(ctx context.Context) (column ingest.PairColumn, _ error) {
	begin := l.begin
	if begin.Source = l.options.IntoSource; begin.Source == SharedIDs {
		begin.Source = ""
	}
	ticket, err := l.cluster.BeginLoad(ctx, l.dataset, begin)
	if err != nil {
		return column, err
	}
	reading, err := l.readingUnder(ticket)
	if err != nil {
		return column, err
	}
	column, err = ingest.ReadPairColumn(ctx, l.options.Pairs, ingest.IntoColumn, ticket.Schema, ticket.HashKey, reading)
	if l.request.IntoLoad = ticket.ID; err == nil && column.Form.Form != reading.IDForm.Form {
		err = fmt.Errorf("--into-source %s: %w", l.options.IntoSource, errNewForm)
	}
	return column, err
}

// locate adds to the refusal of a pair where the file has it.
func (l *lists) locate(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == apitypes.CodeBadPair && 0 < refusal.Position && refusal.Position <= len(l.places) {
		place := l.places[refusal.Position-1]
		refusal.Position = 0
		return fmt.Errorf("%s: %s: %w", l.options.Pairs, place, err)
	}
	return err
}

// anyLoad returns a request for which the cluster gives a ticket.
func anyLoad(dataset client.Dataset) client.LoadRequest {
	tables := dataset.Schema.Tables
	table := tables[max(0, slices.IndexFunc(tables, func(table *schema.Schema) bool { return !table.HasSpans() }))]
	first := table.Day.Today() + 1 // today may be retired
	last := first
	if table.HasSpans() { // whose load covers all loaded years
		first = first.NewYear(0)
		if loaded := dataset.Loaded; len(loaded) > 0 {
			first = (loaded[0].From - 1).NewYear(1)
			last = max(first, loaded[len(loaded)-1].To)
		}
	}
	request := client.LoadRequest{Table: table.Name, SendsAllRows: true, HasNoRows: true, IDRules: schema.OneFormIDRules}
	if !table.IsUndated() {
		request.From, request.To = &first, &last
	}
	return request
}
