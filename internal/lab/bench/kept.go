package bench

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"ration/client"
	"ration/internal/bucket"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/lab/synth"
)

// keptRows applies a dataset's limit on days to the generated visits, as a load of them does, whole or oldest
// day first. The limit depends on the dataset's hash key, so the caller must be a steward. The caller closes the result.
func keptRows(ctx context.Context, cluster *client.Client, dataset client.Dataset, generator *synth.Generator) (*keptDays, error) {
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
	kept := &keptDays{Days: rows, dropped: map[patientDay]bool{}}
	var mutex sync.Mutex
	err = rows.EachHistory(ctx, func(patients iter.Seq2[uint64, ingest.History]) {
		var passes []bool
		for patient, history := range patients {
			passes = bucket.AdmitDays(passes, declared.Unit, patient, days.First, history.Days)
			for i, of := range history.Days {
				if !passes[i] {
					mutex.Lock()
					kept.dropped[patientDay{patient, of}] = true
					mutex.Unlock()
				}
			}
		}
	})
	if err != nil {
		rows.Close()
		return nil, err
	}
	return kept, nil
}

type patientDay struct {
	patient uint64
	day     day.Day
}

type keptDays struct {
	*ingest.Days
	dropped map[patientDay]bool
}

// Rows returns a day's rows without those that the limit drops.
func (k *keptDays) Rows(of day.Day) (column.Rows, error) {
	all, err := k.Days.Rows(of)
	kept := column.Rows{Codes: make([][]uint32, len(all.Codes))}
	for row, patient := range all.Patients {
		if !k.dropped[patientDay{patient, of}] {
			kept.Patients = append(kept.Patients, patient)
			for c, codes := range all.Codes {
				kept.Codes[c] = append(kept.Codes[c], codes[row])
			}
		}
	}
	return kept, err
}
