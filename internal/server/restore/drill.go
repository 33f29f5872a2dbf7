package restore

import (
	"context"
	"errors"
	"fmt"

	"ration/internal/catalog"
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
	blocks, lost, blocksErr := r.checkRows(ctx, view)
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

// rowChecks bounds the tries, since the catalog may never stop changing while some rows are truly lost.
const rowChecks = 5

// checkRows starts again if files are missing and the catalog has changed, since a living cluster deletes those that it has merged.
func (r Restorer) checkRows(ctx context.Context, view *catalog.View) (files int, lost []segmentstore.LostDays, err error) {
	for range rowChecks {
		if files, lost, err = segmentstore.CheckVault(ctx, r.Store, view); len(lost) == 0 {
			break
		}
		newer, _, unread := r.Plan(ctx, nil)
		if unread != nil || newer.Version == view.Version {
			break
		}
		view = newer
	}
	return files, lost, err
}
