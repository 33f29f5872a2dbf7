package load

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/ingest"
	"ration/internal/schema"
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
	// Read, if set, is told which column was read, and how many different IDs it has.
	Read func(column string, patients int)
}

// Erase removes for good the patients whom a CSV or Parquet file lists under the unit's column, and keeps them out of later loads.
// Their IDs don't leave this machine. Client.Erasure says when the last copy is gone.
func Erase(ctx context.Context, cluster *client.Client, dataset, path string, options EraseOptions) (none client.Erasure, _ error) {
	described, err := cluster.Dataset(ctx, dataset)
	if err != nil {
		return none, err
	}
	// A ticket has what is needed to hash IDs, and the cluster stores nothing for it.
	begin := anyLoad(described)
	begin.Source = options.Source
	ticket, err := cluster.BeginLoad(ctx, dataset, begin)
	if err != nil {
		return none, err
	}
	reading := ingest.Options{Encoding: options.Encoding, NewIDForm: options.IDForm, TrustIDs: options.TrustIDs, Multiline: options.Multiline, Quoting: options.Quotes}
	for _, table := range described.Schema.Tables {
		reading.OtherHeaders = append(reading.OtherHeaders, cmp.Or(table.Unit.Source, table.Unit.Column))
	}
	if reading.IDForm, err = storedForm(ticket); err != nil {
		return none, err
	}
	list, err := ingest.ReadPatientList(ctx, path, ticket.Schema, ticket.HashKey, reading)
	request := client.EraseRequest{Patients: list.Hashes, Load: ticket.ID, Restore: options.Restore, SharedIDs: options.SharedIDs}
	if err == nil && addsTo(reading.IDForm, list.Form) {
		request.IDForm, err = json.Marshal(list.Form)
	}
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	request.WithIDsOf, err = ticketsFor(ctx, cluster, dataset, begin, options.With, func(file SourceFile, ticket apitypes.LoadTicket) (err error) {
		if reading.IDForm, err = storedForm(ticket); err != nil {
			return err
		}
		reading.NewIDForm = ""
		more, err := ingest.ReadPatientList(ctx, file.Path, ticket.Schema, ticket.HashKey, reading)
		if err == nil && more.Form.Form != reading.IDForm.Form {
			return errNewForm
		}
		request.Patients = append(request.Patients, more.Hashes...)
		return err
	})
	if err != nil {
		return none, err
	}
	if options.Read != nil {
		options.Read(list.Column, len(request.Patients))
	}
	return cluster.Erase(ctx, dataset, request)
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
