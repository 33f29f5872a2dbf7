package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/store/answerstore"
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

// rowLister has segmentTidier put back the files that are missing or damaged.
func (n *node) rowLister(ctx context.Context) chore {
	return paced(func(*catalog.View) (int64, error) {
		lacks, err := n.segments.VaultLacksFiles(ctx)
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

// checkLogsInVault fails unless the vault has all files of each group's record. Nobody can mend those of a frozen shard.
func (n *node) checkLogsInVault(ctx context.Context, view *catalog.View) error {
	reports, files := n.gather(ctx, view), restore.Files(ctx, n.vault)
	for group := range view.Placement {
		if frozen(view, group, reports) {
			continue
		}
		record, err := shipping.Read(files, shipping.Group(group))
		if err == nil && record.GetHead() == nil {
			err = shipping.ErrNoLog
		}
		if err == nil {
			_, err = shipping.FilesOf(files, record)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", catalog.GroupName(group), err)
		}
	}
	return nil
}
