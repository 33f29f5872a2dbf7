package restore

import (
	"context"
	"errors"
	"fmt"

	"ration/internal/store/answerstore"
	"ration/internal/store/segmentstore"
)

// A Drill is what a rehearsal of a whole restore has found.
type Drill struct {
	Groups  []Plan `json:"groups"`
	Blocks  int    `json:"blocks"`
	Answers int    `json:"answers"`
}

// ErrBackfilling means that a restore would bring the ledger back, but maybe not all rows and answers.
var ErrBackfilling = errors.New("the vault does not yet have all rows and answers from before it was attached")

// Drill reads all that a restore of the whole cluster would, and changes nothing.
// It fails if anything is missing or damaged.
func (r Restorer) Drill(ctx context.Context) (drill Drill, err error) {
	view, plans, err := r.Plan(ctx, r.Groups())
	if err != nil {
		return drill, err
	}
	blocks, lost, blocksErr := segmentstore.CheckVault(ctx, r.Store, view)
	answers, damaged, answersErr := answerstore.CheckVault(ctx, r.Store)
	faults := []error{blocksErr, answersErr}
	for _, days := range lost {
		faults = append(faults, fmt.Errorf("the vault lacks the rows of %s for %s", days.Dataset, days.Days))
	}
	if damaged > 0 {
		faults = append(faults, fmt.Errorf("%d files of answers in the vault are damaged", damaged))
	}
	if view.Vault.Backfilling {
		faults = append(faults, ErrBackfilling)
	}
	return Drill{plans, blocks, answers}, errors.Join(faults...)
}
