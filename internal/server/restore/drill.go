package restore

import (
	"context"
	"errors"
	"fmt"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
	"ration/internal/store/segmentstore"
	"ration/internal/store/vocabularystore"
	"ration/internal/tally"
	"ration/internal/vault"
)

// A Drill is what a rehearsal of a whole restore has found.
type Drill struct {
	Groups  []Plan `json:"groups"`
	Blocks  int    `json:"blocks"`
	Answers int    `json:"answers"`
	// WithTwoCopies counts the files that one of three stores lacks, as when a node died before its third write.
	WithTwoCopies int `json:"with_two_copies,omitempty"`
	// Catalog is as the vault has it.
	Catalog *catalog.View `json:"-"`
}

// ErrBackfilling means that a restore would bring the ledger back, but maybe not all rows and answers.
var ErrBackfilling = errors.New("the vault does not yet have all rows and answers from before it was attached or rebuilt")

// Drill reads all that a restore of the whole cluster would, and changes nothing. It fails unless the
// vault has a sound copy of every file of rows that its catalog names, and of every answer that its ledger lists.
func (r Restorer) Drill(ctx context.Context) (drill Drill, err error) {
	// The catalog that is read afterwards has noted any filling which ends this.
	isUnfilled, err := vault.IsUnfilled(ctx, vault.Patient(r.Store))
	if err != nil {
		return drill, err
	}
	var view *catalog.View
	var missing answerstore.Missing
	err = replica.Rehearse(ctx, r.ledgerBytes(ctx), func(store kv.Store, flush func()) (err error) {
		list := answerList{store, flush}
		view, drill.Groups, err = r.planAll(ctx, r.Groups(), func(shard client.Replayer) { shard.VaultedAnswers(list.add) })
		if err == nil {
			missing, err = answerstore.CheckVault(ctx, r.Store, list)
		}
		list.each(tally.AllTime, func(tally.Key) { drill.Answers++ })
		return err
	})
	if err != nil {
		return drill, err
	}
	drill.Catalog = view
	var faults []error
	if drill.Answers -= missing.Count; missing.Count > 0 && missing.Loss() != view.AcceptedLoss {
		faults = append(faults, fmt.Errorf("the vault lacks %d of the answers that its ledger lists", missing.Count))
	}
	rows, err := r.checkRows(ctx, view)
	for _, days := range rows.Lost {
		if days.Held != 0 {
			faults = append(faults, fmt.Errorf("the vault lacks the rows of the held load %d of %s", days.Held, days.Dataset))
		} else {
			faults = append(faults, fmt.Errorf("the vault lacks the rows of %s for %s", days.Dataset, days.Days))
		}
	}
	pieces, unread := vocabularystore.CheckVault(ctx, vault.Patient(r.Store), view)
	if err = errors.Join(err, unread); pieces > 0 {
		faults = append(faults, fmt.Errorf("the vault lacks %d pieces of a vocabulary", pieces))
	}
	if drill.Blocks = rows.Files; view.Vault.Backfilling || isUnfilled {
		faults = append(faults, ErrBackfilling)
	} else if len(faults) > 0 {
		faults = append(faults, errors.New(`if the nodes still have them, "ration vault rebuild --lost" copies them again`))
	}
	return drill, errors.Join(append(faults, err)...)
}

// ledgerBytes leaves out a group whose record can't be read, since its replay fails.
func (r Restorer) ledgerBytes(ctx context.Context) (total uint64) {
	r.Store = vault.Patient(r.Store)
	for _, group := range r.Groups() {
		record, _ := r.Read(ctx, group)
		total += sizeOf(record)
	}
	return total
}

// mostRowChecks bounds the race with a cluster that merges faster than the vault can be read.
const mostRowChecks = 30

// checkRows takes a newer catalog if files are missing, since a living cluster deletes those that it has merged. It then reads only the new ones.
func (r Restorer) checkRows(ctx context.Context, view *catalog.View) (found segmentstore.VaultedRows, err error) {
	check := segmentstore.NewVaultCheck(vault.Patient(r.Store))
	for range mostRowChecks {
		if found, err = check.Run(ctx, view); err != nil || len(found.Lost) == 0 || found.IsLasting {
			return found, err
		}
		if view, _, err = r.Plan(ctx, nil); err != nil {
			return found, err
		}
	}
	return segmentstore.VaultedRows{}, errors.New("loads replace the newest rows faster than the vault can be read: repeat the drill when they pause")
}
