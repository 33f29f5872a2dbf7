package migration

import (
	"context"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
)

const askTimeout = 10 * time.Second

// neededDays returns, for each of a dataset's loads, the days whose blocks a job may still read, in order.
// Those are the current blocks, and the ones that were replaced after the oldest unfinished job was charged.
func (m *Migrator) neededDays(ctx context.Context, dataset *catalog.Dataset) ([][]day.Day, error) {
	var pin *uint64 // a dataset in which no day was replaced needs no word from the ledger
	needed, replacedAt := make([][]day.Day, len(dataset.Loads)), map[day.Day]uint64{}
	for i, load := range slices.Backward(dataset.Loads) {
		for of := load.Days.First; of <= load.Days.Last; of++ {
			version, isReplaced := replacedAt[of]
			if isReplaced && pin == nil {
				asking, cancel := context.WithTimeout(ctx, askTimeout)
				oldest, err := m.OldestPin(asking, dataset, dataset.LoadedDays())
				if cancel(); err != nil {
					return nil, err
				}
				pin = &oldest
			}
			if !isReplaced || version > *pin {
				needed[i] = append(needed[i], of)
			}
			replacedAt[of] = load.Version
		}
	}
	return needed, nil
}
