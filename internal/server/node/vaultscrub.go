package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/server/health"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/store/answerstore"
	"ration/internal/vault"
)

// The catalog's leader keeps comparing the vault with what the catalog and the ledger say that it must have.
// Each group's own leader also does so for its log, which finds a missing file sooner.

// scrubs has a node's scrubs, by the kind of file that each reads.
type scrubs struct{ byKind sync.Map }

func (s *scrubs) overdue() (kinds []string) {
	for kind, scrub := range s.byKind.Range {
		if scrub.(*vault.Scrub).Overdue() {
			kinds = append(kinds, kind.(string))
		}
	}
	return slices.Sorted(slices.Values(kinds))
}

// scrubber returns the chore that advances a scrub, while this node leads the catalog and the vault is not being filled.
func (n *node) scrubber(ctx context.Context, scrub *vault.Scrub) chore {
	store := &fencedLink{Link: n.vault, view: n.catalog.View}
	n.vault.scrubs.byKind.Store(scrub.Name, scrub)
	return n.ifCatalogLeader(func(view *catalog.View) error {
		if view.Vault.Backfilling {
			return nil
		}
		return scrub.Advance(ctx, store)
	})
}

// scrubRows finds the damaged files of rows, which segmentTidier puts back.
func (n *node) scrubRows(ctx context.Context, after string, mostBytes int64) (vault.Stretch, error) {
	read, err := n.segments.NewVaultScrub().Read(ctx, after, mostBytes)
	if read.HasDamage {
		n.vault.lacksRows.Store(true)
	}
	return read, err
}

// rowLister has segmentTidier put back the files that are missing or damaged, and delete those that arrived after their deletion.
func (n *node) rowLister() lister {
	const pausesPerListing = 20
	watch, listedAt, hasFailed := n.segments.NewVaultWatch(), time.Now(), false
	return func(ctx context.Context, view *catalog.View, lastListing time.Duration) error {
		interval := vault.ScrubInterval
		if n.vault.listingFault.Load() != nil {
			interval = tidyRetryInterval
		}
		if time.Since(listedAt) < max(interval, pausesPerListing*lastListing) {
			return nil
		}
		lacks, err := watch.LacksFiles(vault.Scrubbing(ctx))
		if watch.FoundStray {
			n.vault.hasStrayRows.Store(true)
		}
		fault := err
		if opened := n.vault.current(); fault == nil && opened.err == nil {
			probing, cancel := context.WithTimeout(ctx, vaultCheckTimeout)
			defer cancel()
			fault = opened.vault.ProbeListings(probing)
		}
		if fault == nil {
			n.vault.listingFault.Store(nil)
		} else if hasFailed {
			n.vault.listingFault.Store(&fault)
		}
		watch.FoundStray, listedAt, hasFailed = false, time.Now(), fault != nil
		if err == nil && !view.Vault.Backfilling {
			n.vault.lacksRows.Store(lacks)
		}
		return err
	}
}

// answerScrubber puts back the answers that are missing or damaged. Its position is the time before which all were read.
func (n *node) answerScrubber() *vault.Scrub {
	walk := n.answers.NewVaultScrub()
	read := func(ctx context.Context, from string, mostBytes int64) (vault.Stretch, error) {
		ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
		defer cancel()
		view := n.catalog.View()
		millis, _ := strconv.ParseUint(from, 10, 64) // a round begins at 0
		walk.MoveTo(millis)
		readBytes, err := walk.Step(ctx, n.answerCheck.List(view, n.survey.Gather(ctx, view)), mostBytes)
		if lacks := errors.Is(err, answerstore.ErrVaultLacks); lacks || err == nil {
			n.vault.lacksAnswers.Store(lacks)
		}
		return vault.Stretch{Next: strconv.FormatUint(walk.Position(), 10), IsLast: err == nil && walk.Position() == 0, ReadBytes: readBytes}, err
	}
	return &vault.Scrub{Name: "answers", Read: read, Overtaken: func() { n.vault.lacksAnswers.Store(false) }}
}

// A logScrub reads the files of each group's log in turn, and asks the group's leader to replace them if one is damaged.
type logScrub struct {
	store vault.Store
	view  func() *catalog.View
}

// logPosition has a group, the ID of its snapshot, and how many of its files were read.
const logPosition = "%d %d %d"

func (s logScrub) read(ctx context.Context, from string, mostBytes int64) (read vault.Stretch, _ error) {
	var group, done int
	var snapshot uint64
	_, _ = fmt.Sscanf(from, logPosition, &group, &snapshot, &done) // a round begins at zeros
	files := restore.Files(ctx, vault.Patient(s.store))
	for ; group <= s.view().Shards; group, snapshot, done = group+1, 0, 0 {
		read.Next = fmt.Sprintf(logPosition, group, snapshot, done)
		record, err := shipping.Read(files, shipping.Group(group))
		if err != nil && !errors.Is(err, shipping.ErrDamaged) {
			return read, err
		}
		// The group's leader sees to a record that is lost. And if the snapshot has been replaced, all files are from this round, unless it has a base.
		isReplaced := done > 0 && record.GetSnapshot().GetId() != snapshot
		if record.GetHead() == nil || isReplaced && record.Snapshot.Base == 0 {
			continue
		} else if isReplaced {
			done = 0
		}
		for sizeBytes, err := range shipping.ReadFiles(files, record, done) {
			if errors.Is(err, shipping.ErrLacksFiles) {
				if err = reportIfCurrent(files, record); err == nil {
					break
				}
			}
			if err != nil {
				return read, err
			}
			done, read.ReadBytes = done+1, read.ReadBytes+int64(sizeBytes)
			if read.Next = fmt.Sprintf(logPosition, group, record.Snapshot.Id, done); read.ReadBytes >= mostBytes {
				return read, nil
			}
		}
	}
	read.IsLast = true
	return read, nil
}

// reportIfCurrent leaves out a record whose snapshot has been replaced, since its files may rightly be gone.
func reportIfCurrent(files shipping.Files, record shipping.Reading) error {
	now, err := shipping.Read(files, record.Group)
	switch {
	case err != nil:
		return err
	case now.GetSnapshot().GetId() == record.Snapshot.Id:
		return shipping.ReportSpoiled(files, record)
	case now.GetSnapshot().GetBase() != 0:
		return errors.New("a snapshot was replaced while it was read, by one that may have the same damage")
	}
	return nil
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
	reports, files := n.survey.Gather(ctx, view), restore.Files(ctx, vault.Patient(n.vault))
	for group := range view.Placement {
		if c.whole[group] || health.Frozen(view, group, reports) {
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
