package blockstore

import (
	"context"
	"errors"
	"maps"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A VaultCleaner deletes the blocks in the vault that no restore can need. It deletes only for a
// reason that is shipped and can never be undone, so it is safe however long it is paused, and in a
// cluster that a restore has fenced off. journal/vault-files.md has the argument. It is for one goroutine.
type VaultCleaner struct {
	store      *Store
	shippedPin func(context.Context, *catalog.Dataset, day.Range) (uint64, error)
	// uncommitted has the time at which each such file was first listed.
	uncommitted map[vaultFile]time.Time
}

// NewVaultCleaner takes a function like Config.OldestPin, which answers only from states that the vault has.
func (s *Store) NewVaultCleaner(shippedPin func(context.Context, *catalog.Dataset, day.Range) (uint64, error)) *VaultCleaner {
	return &VaultCleaner{s, shippedPin, map[vaultFile]time.Time{}}
}

// Clean makes one pass, and reports whether some superseded block is still pinned.
func (c *VaultCleaner) Clean(ctx context.Context) (pinned bool, err error) {
	s := c.store
	files, err := s.listVault(ctx, vaultFolder)
	if err != nil {
		return false, err
	}
	view := s.catalog.View()
	all := superseded{blocks: map[key]retirement{}, histories: map[uint32]*history{}}
	retired := all.follow(view)
	var garbage, drafts []vaultFile
	pins := map[key]uint64{} // by dataset, and first day of a run
	for f := range files {
		committed, r := vaultFiles(view, []key{f.key}), retired[f.key]
		switch {
		case hasMigrated(view, f.key):
			garbage = append(garbage, f)
		case len(committed) == 0:
			drafts = append(drafts, f)
		case committed[0] != f, r.by != 0 && r.by <= c.pinOf(ctx, view, f.key, pins):
			garbage = append(garbage, f)
		case r.by != 0:
			pinned = true
		}
	}
	if garbage = append(garbage, c.abandoned(ctx, view, drafts)...); len(garbage) == 0 {
		return pinned, nil
	}
	if _, err := s.catalog.ConfirmShipped(ctx); err != nil {
		return pinned, err
	}
	return pinned, forEachFile(ctx, garbage, func(ctx context.Context, f vaultFile) error { return s.vault.Delete(ctx, f.name()) })
}

// pinOf asks once for each run of days. It returns 0, which keeps every block, if there is no answer.
func (c *VaultCleaner) pinOf(ctx context.Context, view *catalog.View, k key, known map[key]uint64) uint64 {
	days := k.day.Run().Days()
	run := key{dataset: k.dataset, day: days.First}
	if _, asked := known[run]; !asked {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		known[run] = 0
		if pin, err := c.shippedPin(ctx, view.DatasetByID(k.dataset), days); err == nil {
			known[run] = pin
		}
	}
	return known[run]
}

// abandoned returns those of the uncommitted files whose loads have added none for a lease's time,
// and have now been refused for good.
func (c *VaultCleaner) abandoned(ctx context.Context, view *catalog.View, drafts []vaultFile) (files []vaultFile) {
	earlier := maps.Clone(c.uncommitted)
	clear(c.uncommitted)
	loads, alive := map[string][]vaultFile{}, map[string]bool{}
	for _, f := range drafts {
		listedAt, listed := earlier[f]
		if !listed {
			listedAt = time.Now()
		}
		folder := f.loadFolder()
		c.uncommitted[f], loads[folder] = listedAt, append(loads[folder], f)
		alive[folder] = alive[folder] || time.Since(listedAt) < c.store.limits.lease
	}
	for folder, load := range loads {
		if dataset := view.DatasetByID(load[0].dataset); dataset != nil && !alive[folder] && c.refuse(ctx, dataset, load[0]) {
			files = append(files, load...)
		}
	}
	return files
}

// refuse reports whether the catalog has decided that a file's load is never committed.
func (c *VaultCleaner) refuse(ctx context.Context, dataset *catalog.Dataset, f vaultFile) bool {
	why := &catalog.Error{Code: apitypes.CodeLoadIncomplete, Message: "the load was left unfinished for hours, so its rows were deleted: run it again"}
	_, err := c.store.catalog.RefuseLoad(ctx, catalog.ClusterActor, dataset.Schema.Name, catalog.Load{ID: f.load, Days: f.loadDays}, why)
	refusal, ok := errors.AsType[*catalog.Error](err)
	return ok && apitypes.LoadRefusals[refusal.Code] != 0
}
