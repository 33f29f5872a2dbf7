package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
)

// Each of these records an order in the cluster and then has the stored days rewritten. If one
// fails in between, calling it again finishes the work.

// Update gives a dataset the added columns and values of a newer schema. All spend stays.
func Update(ctx context.Context, cluster *client.Client, newer *client.Schema) (client.Dataset, error) {
	dataset, err := cluster.UpdateSchema(ctx, newer)
	if err != nil {
		return dataset, err
	}
	_, err = rewrite(ctx, cluster, dataset)
	dataset.Unwritten = nil
	return dataset, err
}

// Erased says what Erase did.
type Erased struct {
	Dataset  string `json:"dataset"`
	Patients int    `json:"patients"`
	Rows     int    `json:"rows"`
}

// Erase removes the patients that a file lists from every day, and keeps them out of later
// loads. Of the options it takes those that say how to read the file.
func Erase(ctx context.Context, cluster *client.Client, name, path string, options Options) (Erased, error) {
	// Any ticket has the key, and a load that is never committed changes nothing.
	anyDay := new(day.Date(2000, 1, 1))
	ticket, err := cluster.BeginLoad(ctx, name, apitypes.LoadRequest{From: anyDay, To: anyDay, Rewrite: true, IDRules: schema.OneFormIDRules})
	if err != nil {
		return Erased{}, err
	}
	reading, err := options.reading(ticket)
	if err != nil {
		return Erased{}, err
	}
	patients, form, err := ingest.ReadIDs(ctx, ticket.Schema, ticket.HashKey, path, reading)
	if err != nil {
		return Erased{}, fmt.Errorf("nobody was erased: %s: %w", path, err)
	}
	var erasure client.Erasure
	if len(ticket.IDForm) == 0 && ticket.Schema.Unit.IDRules == schema.OneFormIDRules {
		erasure.IDForm, _ = json.Marshal(form) // plain numbers always encode
	}
	var dataset client.Dataset
	for some := range slices.Chunk(patients, apitypes.MaxErasedPatients) {
		erasure.Patients = column.AppendPatients(nil, some)
		dataset, err = cluster.ErasePatients(ctx, name, erasure)
		if err != nil {
			return Erased{}, err
		}
	}
	counts, err := rewrite(ctx, cluster, dataset)
	return Erased{Dataset: dataset.Name, Patients: len(patients), Rows: counts.Erased}, err
}

// Retire deletes the rows of a dataset's oldest days or of all, and ends those days for jobs and loads.
func Retire(ctx context.Context, cluster *client.Client, name string, retirement client.Retirement) (client.Dataset, error) {
	dataset, err := cluster.RetireDays(ctx, name, retirement)
	if err != nil {
		return dataset, err
	}
	_, err = rewrite(ctx, cluster, dataset)
	dataset.Unwritten = nil
	return dataset, err
}

// Delete removes a dataset on which nothing was charged, and frees its name.
func Delete(ctx context.Context, cluster *client.Client, name string) error {
	budget, err := cluster.Budget(ctx, name, client.AllDays())
	if err != nil {
		return err
	}
	// The cluster checks this too, but only once the rows are gone.
	if slices.ContainsFunc(budget.Blocks, func(b apitypes.Block) bool { return b.Spent > 0 || b.Held > 0 }) {
		return errors.New("jobs were charged on it, and deleting it would reset their spend; close it instead")
	}
	if _, err := Retire(ctx, cluster, name, client.Retirement{Close: true}); err != nil {
		return err
	}
	return cluster.DeleteDataset(ctx, name)
}

// rewrite appends no rows to the days that are unwritten, which makes the nodes build them again.
func rewrite(ctx context.Context, cluster *client.Client, dataset client.Dataset) (counts apitypes.Upload, err error) {
	for _, span := range dataset.Unwritten {
		for first := span.From; first <= span.To; first += apitypes.MaxLoadDays {
			days := day.Range{First: first, Last: min(span.To, first+apitypes.MaxLoadDays-1)}
			err := retryConflicts(ctx, func() error {
				some, err := rewriteDays(ctx, cluster, dataset.Name, days)
				if err == nil {
					counts.Add(some)
				}
				return err
			})
			if err != nil {
				return counts, fmt.Errorf("the change is recorded, but the stored rows of %s are not yet rewritten; "+
					"run this command again: %w", days, err)
			}
		}
	}
	return counts, nil
}

func rewriteDays(ctx context.Context, cluster *client.Client, name string, days day.Range) (apitypes.Upload, error) {
	// The node does the work, and an upload's time limit goes by its size.
	const daysAtOnce = 8
	ticket, err := cluster.BeginLoad(ctx, name, apitypes.LoadRequest{From: &days.First, To: &days.Last, Rewrite: true, IDRules: schema.OneFormIDRules})
	if err != nil {
		return apitypes.Upload{}, err
	}
	l := &loader{
		cluster: cluster, dataset: name, days: days, options: Options{Progress: func(Stage, int64, int64) {}},
	}
	counts, err := l.uploadAll(ctx, ticket.ID, noRows{len(ticket.Schema.Columns)}, daysAtOnce)
	if err == nil {
		_, err = cluster.CommitLoad(ctx, name, ticket.ID, apitypes.CommitRequest{})
	}
	return counts, err
}

// noRows is a source of empty days.
type noRows struct{ columns int }

func (noRows) Bytes(day.Day) int { return 0 }

func (n noRows) Rows(day.Day) (column.Rows, error) {
	return column.Rows{Codes: make([][]uint32, n.columns)}, nil
}
