package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ration/internal/catalog"
	"ration/internal/server/repair"
	"ration/internal/store/answerstore"
	"ration/internal/store/segmentstore"
	"ration/internal/store/vocabularystore"
	"ration/internal/vault"
)

const (
	// The vault's segments are compared with the catalog after each checkpoint, and otherwise this often.
	tidyInterval      = time.Hour
	tidyRetryInterval = 5 * time.Second
)

// tendVault keeps the vault's rows and answers in step with the cluster's. Each chore has its own loop,
// so that a long one holds up no other. All may be repeated, and may run on two nodes at once.
func (n *node) tendVault(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	for aim, do := range map[string]chore{
		"copy recent answers to the vault":         func(*catalog.View) error { return n.jobs.SaveUnvaulted(ctx, n.answers) },
		"copy older rows and answers to the vault": n.ifCatalogLeader(n.backfiller(ctx)),
		"replace the old default allowance":        n.ifCatalogLeader(func(view *catalog.View) error { return n.catalog.DropOldDefault(ctx, view) }),
		"fetch answers from the vault":             n.refiller(ctx),
		"tidy the vault's segments":                n.ifCatalogLeader(inTurn(ctx, n.rowLister(), n.segmentTidier())),
		"tidy the vault's vocabularies":            n.ifCatalogLeader(n.vocabularyTidier(ctx)),
		"tidy the vault's job IDs":                 n.ifCatalogLeader(n.intentSweeper(ctx)),
		"store the vault's keys":                   n.keySyncer(ctx),
		"finish the vault's rebuild":               n.rebuildFinisher(ctx),
		"read the vault's segments":                n.scrubber(ctx, &vault.Scrub{Name: "rows", Read: n.scrubRows}),
		"check the vault's answers":                n.scrubber(ctx, n.answerScrubber()),
		"read the vault's logs":                    n.scrubber(ctx, &vault.Scrub{Name: "logs", Read: logScrub{n.vault, n.catalog.View}.read}),
	} {
		loops.Go(func() { n.repeatChore(ctx, aim, do) })
	}
	loops.Go(func() { repair.Repeat(ctx, recoveryInterval, func() { n.obeyRebuildOrders(ctx) }) })
	loops.Go(func() { n.findDetours(ctx) })
	loops.Go(func() { repair.Repeat(ctx, vault.LeaseTime/4, func() { n.keepVaultReady(ctx) }) })
	stores := &storeTender{link: n.vault, view: n.catalog.View, leadsCatalog: n.survey.LeadsCatalog, self: n.transport.Self(), logger: n.logger}
	stores.backfill = func(ctx context.Context) error { return n.catalog.StartBackfill(ctx, catalog.ClusterActor) }
	loops.Go(func() { repair.Repeat(ctx, repair.ChoreInterval, func() { stores.publish(ctx) }) })
	loops.Go(func() { repair.Repeat(ctx, repair.ChoreInterval, func() { stores.catchUp(ctx) }) })
	loops.Go(func() { repair.Repeat(ctx, aliveInterval, n.vault.noteAlive) })
	n.watchVault(ctx)
}

// A chore does whatever is due. It is given only views that have a vault.
type chore func(*catalog.View) error

func (n *node) repeatChore(ctx context.Context, aim string, do chore) {
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(repair.ChoreInterval):
		}
		if view := n.catalog.View(); view.Vault != nil && n.vault.Outage() == nil {
			if err := do(view); err != nil && ctx.Err() == nil {
				warning.Do(func() { n.logger.Warn("cannot yet "+aim, "error", err) })
			}
		}
	}
}

func (n *node) ifCatalogLeader(do chore) chore {
	return func(view *catalog.View) error {
		if !n.survey.LeadsCatalog() {
			return nil
		}
		return do(view)
	}
}

// backfiller copies what the cluster had stored before its vault was attached or rebuilt.
func (n *node) backfiller(ctx context.Context) chore {
	var answers *answerstore.Backfill
	var rows vault.Stretch // of those that the vault still had
	var logs logCheck
	var vocabularies *vocabularystore.VaultKeeper
	var started uint64
	var mender vault.Mender
	return func(view *catalog.View) error {
		if !view.Vault.Backfilling {
			return nil
		}
		if started != view.Vault.BackfillStarted {
			started = view.Vault.BackfillStarted
			answers, rows, logs = n.answers.NewBackfill(started), vault.Stretch{}, newLogCheck()
			vocabularies, mender = n.vocabularies.NewVaultKeeper(), vault.Mender{}
		}
		if !rows.IsLast && started != view.Vault.Attached {
			opened := n.vault.current()
			err := opened.err
			if err == nil {
				err = mender.Mend(ctx, opened.vault)
			}
			if err != nil {
				return err
			}
			if rows, err = n.segments.NewVaultScrub().Read(vault.Scrubbing(ctx), rows.Next, math.MaxInt64); err != nil {
				return err
			}
		}
		if err := errors.Join(n.segments.FillVault(ctx), vocabularies.Fill(vault.Scrubbing(ctx)), n.backfillAnswers(ctx, view, answers), n.checkLogsInVault(ctx, view, logs)); err != nil {
			return err
		}
		if slices.ContainsFunc(view.Datasets(), func(dataset *catalog.Dataset) bool { return !dataset.OnSegments() }) {
			return errors.New("a dataset's rows reach the vault only once they have moved to this release's format")
		}
		return n.catalog.EndBackfill(ctx, started)
	}
}

func (n *node) backfillAnswers(ctx context.Context, view *catalog.View, answers *answerstore.Backfill) error {
	// From then on, the shards keep track of each answer that the vault lacks.
	if err := n.AwaitVault(ctx); err != nil {
		return err
	}
	missing, err := n.answerCheck.FindMissing(ctx, view, n.survey.Gather(ctx, view), 0)
	if err != nil || missing.Count > 0 {
		return errors.Join(err, errors.New("some answers may be on no running node"))
	}
	return answers.Run(ctx, missing.Silent)
}

// refiller has the catalog's leader fetch the vault's answers if some are on no node. If that brings none of them back, it does not try again.
func (n *node) refiller(ctx context.Context) chore {
	var refill *answerstore.VaultWalk
	var sought string // the loss as that walk began; a later one may lie before where it has got to
	return func(view *catalog.View) error {
		if n.answerCheck.Missing() == 0 || !n.survey.LeadsCatalog() {
			refill = nil
			n.answerCheck.RefilledFor.Store("")
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
		defer cancel()
		reports := n.survey.Gather(ctx, view)
		if refill == nil {
			missing, err := n.answerCheck.FindMissing(ctx, view, reports, 0) // the last count may be from before the last walk ended
			if err != nil || missing.Count == 0 || missing.Loss == n.answerCheck.RefilledFor.Load() {
				return err
			}
			refill, sought = n.answers.NewRefill(), missing.Loss
		}
		if err := refill.Run(ctx, n.answerCheck.List(view, reports)); err != nil {
			return err
		}
		refill = nil
		n.answerCheck.RefilledFor.Store(sought)
		return nil
	}
}

// A lister is a chore that lists all of the vault's rows. It is told how long its last listings took.
type lister func(ctx context.Context, view *catalog.View, lastListing time.Duration) error

// restsPerListing keeps a node from listing for over a quarter of the time.
const restsPerListing = 3

// inTurn makes one chore of listers, which rests after each in proportion to the time that it has listed for.
func inTurn(ctx context.Context, listers ...lister) chore {
	lastListings := make([]time.Duration, len(listers))
	return func(view *catalog.View) (err error) {
		for i, list := range listers {
			var took time.Duration
			if err = errors.Join(err, list(segmentstore.TimingListings(ctx, &took), view, lastListings[i])); took == 0 {
				continue
			}
			lastListings[i] = took
			select {
			case <-time.After(restsPerListing * took):
			case <-ctx.Done():
			}
			return err // the view is old by now
		}
		return err
	}
}

// segmentTidier deletes the files that are no longer needed, after each checkpoint, hourly, and when rowLister asks. It also replaces those that are found lacking.
func (n *node) segmentTidier() lister {
	cleaner := n.segments.NewVaultCleaner()
	var tidied uint64
	var dueAt, triedAt time.Time
	var wasUndeleted bool
	return func(ctx context.Context, view *catalog.View, _ time.Duration) error {
		isChanged := func(dataset *catalog.Dataset) bool { return dataset.OnSegments() && dataset.Storage.Changed > tidied }
		isUrgent := (n.vault.lacksRows.Load() || n.vault.hasStrayRows.Load()) && time.Since(triedAt) > tidyRetryInterval
		if !slices.ContainsFunc(view.AllDatasets(), isChanged) && time.Now().Before(dueAt) && !isUrgent {
			return nil
		}
		// A cluster that is fenced off would otherwise put back what the restored one has deleted.
		if _, err := n.catalog.ConfirmShipped(ctx); err != nil {
			return err
		}
		n.vault.hasStrayRows.Store(false)
		err := cleaner.Clean(vault.Thorough(ctx))
		isUndeleted := errors.Is(err, segmentstore.ErrUndeleted)
		if isUndeleted && wasUndeleted {
			n.vault.deletionFault.Store(new(err))
		} else {
			n.vault.deletionFault.Store(nil)
		}
		wasUndeleted = isUndeleted
		if !view.Vault.Backfilling && n.vault.lacksRows.Load() {
			unfilled := n.segments.FillVault(ctx)
			if err = errors.Join(err, unfilled); unfilled == nil {
				n.vault.lacksRows.Store(false)
			}
		}
		if tidied, triedAt, dueAt = view.Version, time.Now(), time.Now().Add(tidyInterval); err != nil {
			dueAt = time.Now().Add(tidyRetryInterval)
		}
		return err
	}
}
