package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
)

// lossless has what people were told during a disaster in a cluster with no allowance. No restore may undo any of it.
type lossless struct {
	ends  map[*job]client.State
	spent []int64 // by day, the most that a balance has shown
}

// expectLossless has a steward read balances all through a disaster, if its restores must be lossless.
func (w *world) expectLossless(d *disaster) {
	if view := w.latest(); view.Vault == nil || view.Vault.Allowance != catalog.NoAllowance || !view.Allows(catalog.Release060) {
		return
	}
	w.count("disaster: restores must be lossless")
	d.lossless = &lossless{ends: map[*job]client.State{}, spent: make([]int64, w.days)}
	var read func()
	read = func() {
		w.ask(&clientCall{name: "reading of balances", once: true, byAnalyst: true}, d.lossless.readBalances)
		w.after(w.between(0, 2*time.Second), read)
	}
	read()
}

func (l *lossless) readBalances(t *task) error {
	dataset, days := t.view.DatasetByID(datasetID), ledger.Days(0, t.days-1)
	if dataset == nil {
		return client.ErrBehind
	}
	book, err := t.client.Settled(context.Background(), t.view.User(1), dataset, days)
	for _, block := range book.Blocks(days) {
		l.spent[block.Day] = max(l.spent[block.Day], int64(block.AllSpent()))
	}
	return err
}

// noteState requires a job's first final state to be its last. A nil l requires nothing.
func (l *lossless) noteState(j *job, state client.State) {
	if l == nil || state == client.Waiting {
		return
	}
	if first, ended := l.ends[j]; ended && first != state {
		failf("%v had ended as %v, and a restore lets it end as %v", j, first, state)
	}
	l.ends[j] = state
}

// demandExactSpend requires each day to have spent just what the released answers cost, and no less than it has shown.
func (w *world) demandExactSpend() {
	for _, user := range w.users {
		if user.tokens[0].revokedAt != 0 {
			w.lookUpUnanswered(user)
		}
	}
	shownBefore := slices.Clone(w.model.disaster.lossless.spent)
	w.awaitBalances("spend that is exactly the released answers' cost", func(day int, used int64) bool {
		return used == w.model.blockOn(day).answered.spend()
	})
	for day, shown := range shownBefore {
		if spent := w.model.blocks[day].answered.spend(); spent < shown {
			failf("day %d has shown %d as spent, and after a restore has spent %d", day, shown, spent)
		}
	}
}

// lookUpUnanswered has an analyst's charged jobs finished. One whose token was revoked would otherwise rest for an hour.
func (l *workload) lookUpUnanswered(user *analyst) {
	l.cluster.await("the new token of "+user.name, time.Minute, func() bool { return user.tokens[len(user.tokens)-1].revokedAt == 0 })
	token := user.tokens[len(user.tokens)-1]
	for _, j := range l.jobs {
		if _, ended := l.cluster.model.disaster.lossless.ends[j]; j.id.analyst == user && j.final == nil && !ended {
			l.ask(&clientCall{name: "look-up of " + j.String(), shard: everyShard}, func(t *task) error {
				if err := t.serve(token, j.id, 0, (*request).locate); !errors.Is(err, client.ErrUnknownJob) {
					return err
				}
				return nil
			})
		}
	}
}

// retryEndedJobs lifts the limits, and sends each job again that was told of an end without a charge.
func (w *world) retryEndedJobs() {
	for _, user := range w.users {
		w.setLimit(user, blockCap)
	}
	w.demandExactSpend()
	for _, j := range w.jobs {
		if state, ended := w.model.disaster.lossless.ends[j]; ended && state != client.Charged && len(j.id.jobs) == 1 {
			w.submit(j)
		}
	}
	w.demandExactSpend()
}
