package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/store/answerstore"
	"ration/internal/vault"
)

// The catalog's leader keeps comparing the vault with what the catalog and the ledger say that it must have.
// Each group's own leader does so for its log.

const (
	// scrubInterval is the time between two listings of the vault's rows, and the least between two steps of a scrub.
	scrubInterval = 30 * time.Second
	// A step reads about scrubStepBytes. The pause after it keeps each scrub to a rate, since a store may charge for reads.
	scrubStepBytes      = 16 << 20
	scrubBytesPerSecond = 64 << 10
)

// paced returns a chore that takes a step now and then, while the vault is not being filled.
func paced(step func(*catalog.View) (readBytes int64, _ error)) chore {
	dueAt := time.Now().Add(scrubInterval)
	return func(view *catalog.View) error {
		if view.Vault.Backfilling || time.Now().Before(dueAt) {
			return nil
		}
		readBytes, err := step(view)
		dueAt = time.Now().Add(max(scrubInterval, time.Duration(readBytes/scrubBytesPerSecond)*time.Second))
		return err
	}
}

// rowScrubber finds the damaged files of rows, for rowLister.
func (n *node) rowScrubber(ctx context.Context) chore {
	scrub := n.segments.NewVaultScrub()
	return paced(func(*catalog.View) (int64, error) { return scrub.Step(ctx, scrubStepBytes) })
}

// rowLister has segmentTidier put back the files that are missing or damaged, and delete those that the machines from before a restore have put back.
func (n *node) rowLister(ctx context.Context) chore {
	watch := n.segments.NewVaultWatch()
	return paced(func(view *catalog.View) (int64, error) {
		lacks, err := watch.LacksFiles(ctx)
		if watch.FoundStray && view.Restored != 0 {
			n.vault.hasStrayRows.Store(true)
		}
		watch.FoundStray = false
		if err == nil {
			n.vault.lacksRows.Store(lacks)
		}
		return 0, err
	})
}

// answerScrubber puts back the answers that are missing or damaged.
func (n *node) answerScrubber(ctx context.Context) chore {
	scrub := n.answers.NewVaultScrub()
	return paced(func(view *catalog.View) (int64, error) {
		ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
		defer cancel()
		readBytes, err := scrub.Step(ctx, n.answerList(view, n.gather(ctx, view)), scrubStepBytes)
		if lacks := errors.Is(err, answerstore.ErrVaultLacks); lacks || err == nil {
			n.vault.lacksAnswers.Store(lacks)
		}
		return readBytes, err
	})
}

// scrubTimeout ends a walk's wait for a shard that has no leader. The next try carries on.
const scrubTimeout = 5 * time.Minute

// A logCheck reads the groups' files in the vault for one backfill.
type logCheck struct {
	whole   map[replica.GroupID]bool
	spoiled map[replica.GroupID]*shipping.Snapshot // which the leader was asked to replace
}

func newLogCheck() logCheck {
	return logCheck{map[replica.GroupID]bool{}, map[replica.GroupID]*shipping.Snapshot{}}
}

// checkLogsInVault fails until each group has had a record with sound files. Nobody can mend those of a frozen shard.
func (n *node) checkLogsInVault(ctx context.Context, view *catalog.View, c logCheck) (err error) {
	reports, files := n.gather(ctx, view), restore.Files(ctx, vault.Patient(n.vault))
	for group := range view.Placement {
		if c.whole[group] || frozen(view, group, reports) {
			continue
		}
		if failure := c.check(files, group); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", catalog.GroupName(group), failure))
		}
	}
	return err
}

func (c logCheck) check(files shipping.Files, group replica.GroupID) error {
	record, err := shipping.Read(files, shipping.Group(group))
	if err != nil || record.GetHead() == nil || c.spoiled[group] != nil && c.spoiled[group].Id == record.Snapshot.Id {
		return cmp.Or(err, shipping.ErrLacksFiles)
	}
	if c.whole[group], err = shipping.IsWhole(files, record); c.whole[group] || err != nil {
		return err
	}
	if err := shipping.ReportSpoiled(files, record); err != nil {
		return err
	}
	c.spoiled[group] = record.Snapshot
	return shipping.ErrLacksFiles
}
