package load

import (
	"context"
	"encoding/json"
	"fmt"

	"ration/client"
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
}

// Erase removes for good the patients whom a CSV or Parquet file lists under the unit's column, and keeps them out of later loads.
// Their IDs don't leave this machine. Client.Erasure says when the last copy is gone.
func Erase(ctx context.Context, cluster *client.Client, dataset, path string, options EraseOptions) (none client.Erasure, _ error) {
	described, err := cluster.Dataset(ctx, dataset)
	if err != nil {
		return none, err
	}
	// A ticket has what is needed to hash IDs, and the cluster stores nothing for it.
	table := described.Schema.Tables[0]
	tomorrow := table.Day.Today() + 1 // today may be retired
	ticket, err := cluster.BeginLoad(ctx, dataset, client.LoadRequest{Table: table.Name, From: &tomorrow, To: &tomorrow, SendsAllRows: true, IDRules: schema.OneFormIDRules})
	if err != nil {
		return none, err
	}
	reading := ingest.Options{Encoding: options.Encoding, NewIDForm: options.IDForm, TrustIDs: options.TrustIDs, Multiline: options.Multiline, Quotes: options.Quotes}
	if reading.IDForm, err = storedForm(ticket); err != nil {
		return none, err
	}
	patients, form, err := ingest.ReadPatientList(ctx, path, ticket.Schema, ticket.HashKey, reading)
	request := client.EraseRequest{Patients: patients, Load: ticket.ID}
	if err == nil && form.Form != reading.IDForm.Form {
		request.IDForm, err = json.Marshal(form)
	}
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return cluster.Erase(ctx, dataset, request)
}
