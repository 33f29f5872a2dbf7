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
	Encoding string
	IDForm   string
	TrustIDs bool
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
	today := table.Day.Today()
	ticket, err := cluster.BeginLoad(ctx, dataset, client.LoadRequest{Table: table.Name, From: &today, To: &today, SendsAllRows: true, IDRules: schema.OneFormIDRules})
	if err != nil {
		return none, err
	}
	reading := ingest.Options{Encoding: options.Encoding, NewIDForm: options.IDForm, TrustIDs: options.TrustIDs}
	if len(ticket.IDForm) > 0 {
		if err := json.Unmarshal(ticket.IDForm, &reading.IDForm); err != nil {
			return none, err
		}
	}
	patients, err := ingest.ReadPatientList(ctx, path, ticket.Schema, ticket.HashKey, reading)
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return cluster.Erase(ctx, dataset, patients)
}
