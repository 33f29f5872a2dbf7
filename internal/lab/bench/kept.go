package bench

import (
	"context"
	"os"
	"path/filepath"

	"ration/client"
	"ration/internal/ingest"
	"ration/internal/lab/synth"
)

// keptRows applies a dataset's limit on days to the generated visits, as a load of them does, whole or oldest
// day first. The limit depends on the dataset's hash key, so the caller must be a steward. The caller closes the result.
func keptRows(ctx context.Context, cluster *client.Client, dataset client.Dataset, generator *synth.Generator) (*ingest.Days, error) {
	days := generator.Days()
	// Beginning a load changes nothing.
	ticket, err := cluster.BeginLoad(ctx, dataset.Name, client.LoadRequest{From: &days.First, To: &days.Last, IDRules: dataset.Schema.Unit.IDRules, SendsAllRows: true})
	if err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp("", "ration-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	path := filepath.Join(folder, "visits.parquet")
	if err := generator.WriteFile(path, nil); err != nil {
		return nil, err
	}
	declared := synth.Schema()
	declared.Unit = dataset.Schema.Unit
	rows, err := ingest.Read(ctx, declared, ticket.HashKey, path, ingest.Options{Days: days})
	if err != nil {
		return nil, err
	}
	history, err := rows.NewHistory(ctx)
	if err == nil {
		err = history.Limit(ctx, days.First, false)
		history.Close()
	}
	if err != nil {
		rows.Close()
		return nil, err
	}
	return rows, nil
}
