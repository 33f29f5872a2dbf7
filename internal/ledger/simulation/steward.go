package simulation

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// The steward changes tokens, limits and days. Each command is repeated until the
// production code confirms it, and from then on the model holds every charge to it.

func (w *world) command() {
	user := pick(w.random, w.users...)
	switch w.random.IntN(6) {
	case 0:
		w.revoke(user)
	case 1, 2:
		w.setLimit(user, pick(w.random, 0, w.meanCost, 4*w.meanCost, blockCap/2, blockCap))
	case 3:
		w.loadNewDays()
	default:
		first := w.random.Int32N(w.newestDay() + 1)
		w.loadOrAppend(first, min(w.newestDay(), first+pick[int32](w.random, 0, 4, day.RunDays)), w.sliced && w.chance(0.6))
	}
}

// confirm waits for the change with a version to bind, and then tells the model.
func (l *workload) confirm(name string, version uint64, await func(*task) error, confirmed func()) {
	l.ask(&clientCall{name: name, shard: everyShard}, func(t *task) error {
		t.learn(l.catalogLog.views[version-1])
		if t.view.Version < version {
			return client.ErrBehind
		}
		if err := await(t); err != nil {
			return err
		}
		l.logf("catalog version %d is confirmed", version)
		l.count("confirmed: " + name)
		confirmed()
		return nil
	})
}

// revoke ends an analyst's tokens, and gives them a new one at once or a little later.
func (w *world) revoke(user *analyst) {
	revoked := user.tokens
	issue := func(replace bool) uint64 {
		added := &catalogpb.AddToken{User: user.name, Token: user.newToken(), Replace: replace}
		return w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AddToken{AddToken: added}})
	}
	var version uint64
	if w.chance(0.5) {
		version = issue(true)
	} else {
		change := &catalogpb.RevokeTokens{User: user.name}
		version = w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_RevokeTokens{RevokeTokens: change}})
		w.after(w.between(0, 5*time.Second), func() { issue(false) })
	}
	for _, old := range revoked {
		if old.revokedAt == 0 {
			old.revokedAt = version
		}
	}
	w.confirm("revocation", version,
		func(t *task) error { return t.client.AwaitRevocation(context.Background(), t.view.User(user.id)) },
		func() {
			for _, old := range revoked {
				old.void = true
			}
		})
}

func (w *world) setLimit(user *analyst, limit int64) {
	settings := proto.CloneOf(w.dataset().Settings)
	if settings.Limits == nil {
		settings.Limits = map[uint32]int64{}
	}
	settings.Limits[user.id] = limit
	w.configure(settings)
}

func (w *world) configure(settings *budget.Settings) {
	change := &catalogpb.Configure{
		Dataset: datasetName, Settings: pb.EncodeOrdered(settings), BaseVersion: w.dataset().SettingsVersion,
	}
	version := w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Configure{Configure: change}})
	w.model.noteSettings(version, settings)
	w.confirm("limit", version,
		func(t *task) error {
			return t.client.AwaitSettings(context.Background(), t.view.DatasetByID(datasetID))
		},
		func() { w.model.boundSettings = max(w.model.boundSettings, version) })
}

// loadNewDays may also load the newest days again.
func (w *world) loadNewDays() {
	first := w.newestDay() + 1 - pick[int32](w.random, 0, 0, 3)
	if first < w.days {
		w.load(first, min(w.days-1, first+w.random.Int32N(10)))
	}
}

func (w *world) load(first, last int32) { w.loadOrAppend(first, last, false) }

func (w *world) loadOrAppend(first, last int32, appends bool) {
	version := w.commitLoad(first, last, appends)
	w.confirm("load", version,
		func(t *task) error {
			dataset := t.view.DatasetByID(datasetID)
			return t.client.AwaitLoad(context.Background(), dataset, ledger.Days(first, last), version)
		},
		func() { w.model.bindLoad(version, first, last) })
}

// followPins has one node after another ask which replaced blocks can go.
func (w *world) followPins() {
	w.after(w.between(0, time.Second), w.followPins)
	if p := pick(w.random, w.nodes...).process; p != nil && len(w.model.superseded(p.view.Version)) > 0 {
		p.spawn((*task).dropSuperseded)
	}
}

// dropSuperseded asks about all the replaced days at once, or about each run, as the block store does.
func (t *task) dropSuperseded() {
	view := t.view
	ranges := t.model.superseded(view.Version)
	if len(ranges) > 1 && t.chance(0.3) {
		ranges = []day.Range{{First: ranges[0].First, Last: ranges[len(ranges)-1].Last}}
	}
	oldestPin := t.client.OldestPin
	if t.losesSite || t.apart {
		oldestPin = t.client.ShippedPin
	}
	for _, days := range ranges {
		pin, err := oldestPin(context.Background(), view.DatasetByID(datasetID), days)
		if err == nil {
			t.model.drop(days, min(pin, view.Version))
		}
	}
}

// plotUnheardCommand gives a command that some nodes don't hear of, while analysts ask about every day.
func (w *world) plotUnheardCommand(victim *node) {
	w.cutCatalog(victim)
	w.command()
	for range 3 {
		w.undoAfter(w.between(0, time.Second), func() { w.submit(w.newJob(w.newID(), 0, w.newestDay())) })
	}
}

// plotLimitBehindHold lowers a limit while one shard's yes is on its way to the home, so
// that the job passes the new limit on that shard's days alone.
func (w *world) plotLimitBehindHold(*node) {
	wide := w.newJob(w.newID(), 0, w.newestDay())
	user := wide.id.analyst
	w.submit(w.newJob(w.newIDOf(user), 0, 0))
	w.stall(w.leader(0), w.leader(wide.home), w.between(time.Second, 2*time.Second))
	w.undoAfter(50*time.Millisecond, func() { w.submit(wide) })
	w.undoAfter(w.between(50*time.Millisecond, 300*time.Millisecond), func() {
		w.setLimit(user, w.model.blocks[wide.claim.Last].answeredBy[slotOf(user.id)].spend()+wide.claim.Cost)
	})
}

// followStuck has the steward give up, now and then, the charges that pin a lost load.
func (w *world) followStuck() {
	w.after(w.between(time.Second, 5*time.Second), w.followStuck)
	if p := pick(w.random, w.nodes...).process; p != nil && w.twins > 0 {
		p.spawn(func(t *task) {
			stuck, _ := t.client.Stuck(context.Background())
			stranded := slices.DeleteFunc(stuck, func(job client.Stuck) bool {
				return w.dataset().History(job.Data.Version) == job.Data.History
			})
			_, _ = t.client.Abandon(context.Background(), w.latest().User(1), stranded) // it comes round again
		})
	}
}
