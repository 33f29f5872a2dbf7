package catalog

import (
	"context"
	"crypto/sha256"
	"time"

	"ration/internal/apitypes"
	"ration/internal/stall"
)

// Peers leave a node out of announcements while they take it to be down, which
// is from a second into a pause until a moment after it, or after a restart.
const (
	pulseInterval = 250 * time.Millisecond
	pauseLength   = 3 * pulseInterval
	settleTime    = time.Second
	// wakeTimeout is how long after a pause or a start tokens wait for word from a peer, whose
	// links may have to be dialled again. It is bounded, since jobs must run without the catalog.
	wakeTimeout = 3 * time.Second
)

const (
	barrierInterval = 20 * time.Millisecond // at least, between one node's barriers
	recheckTimeout  = 2 * time.Second
)

// Authenticate returns the user whose token this is. Unlike View.Authenticate
// it first catches up on revocations that a pause may have hidden. Afterwards,
// unless the node is cut off, View has every change confirmed before the call
// but for other new users. Whatever needs more than that calls Confirm.
func (c *follower) Authenticate(token string) (*User, error) {
	c.catchUpAfterPause()
	now := time.Now()
	if err := c.CheckTokensMayPass(); err != nil {
		return nil, err
	}
	if c.bars.has(c.View(), sha256.Sum256([]byte(token))) {
		return nil, ErrRevokedToken
	}
	user, err := c.View().Authenticate(token, now)
	if err != ErrUnknownToken || !apitypes.IsTokenText(token) {
		return user, err
	}
	c.Refresh(c.ctx) // enough to find a new user, and cheaper than Recheck
	if user, err = c.View().Authenticate(token, now); err != ErrUnknownToken {
		return user, err
	}
	doubt := c.Recheck(c.ctx, "token")
	if user, err = c.View().Authenticate(token, now); err == ErrUnknownToken && doubt != nil {
		return nil, doubt
	}
	return user, err
}

// catchUpAfterPause asks the peers for what the node has missed, if it has just woken or started.
func (c *follower) catchUpAfterPause() {
	woke := time.Now()
	if woke.Sub(*c.pulsedAt.Load()) <= pauseLength {
		woke = *c.wokeAt.Load()
	}
	informed := func() bool { return c.confirmedAt.Load().After(woke) || c.heardAt.Load().After(woke) }
	if time.Since(woke) < settleTime {
		c.Refresh(c.ctx)
	}
	for time.Since(woke) < wakeTimeout && !informed() && c.sleep(barrierInterval) {
		c.Refresh(c.ctx)
	}
}

// Confirm returns nil once View has every change that was confirmed before the call. It needs
// a majority of the group, and outlasts an election.
func (c *follower) Confirm(ctx context.Context) error {
	ctx, cancel := c.withPatience(ctx, decideTimeout)
	defer cancel()
	for !c.passBarrier(ctx) {
		if ctx.Err() != nil || c.ctx.Err() != nil {
			return refuse(CodeUnavailable, `this node cannot reach the catalog's majority: use another node, or see "ration status". `+
				"A change that was sent before may or may not be made")
		}
	}
	return nil
}

// Recheck catches up, for a caller who found something missing from View. If that is
// still missing, an error means that it may exist all the same. Only a majority of the
// group, asked after the call began, can show that it does not: a copy that was the
// newest a moment ago may lack what was confirmed since.
func (c *follower) Recheck(ctx context.Context, what string) error {
	ctx, cancel := c.withPatience(ctx, recheckTimeout)
	defer cancel()
	if !c.IsRecent() {
		c.Refresh(ctx)
	}
	if !c.IsRecent() || !c.passBarrier(ctx) {
		return refuse(CodeStale,
			"this node knows no such %s, but cannot reach the catalog to be sure: check it, or use another node", what)
	}
	return nil
}

// passBarrier reports whether View has every change confirmed before the call. A barrier
// is a proposal that brings the node up to date with all that came before it.
func (c *follower) passBarrier(ctx context.Context) bool {
	passed, _ := c.barriers.await(ctx)
	return passed
}

// pulse notices pauses of the whole process.
func (c *follower) pulse() {
	for c.sleep(pulseInterval) {
		now := time.Now()
		if now.Sub(*c.pulsedAt.Load()) > pauseLength {
			c.wokeAt.Store(&now)
		}
		c.pulsedAt.Store(&now)
		if c.meetsEveryMajority() {
			c.inTouchAt.Store(&now)
		}
	}
}

// meetsEveryMajority reports whether no change could be committed without a member that this node reaches.
func (c *follower) meetsEveryMajority() bool {
	members, reached := c.View().Placement[Group], 0
	for _, id := range members {
		if id == c.config.Self || c.config.Network.Up(id) {
			reached++
		}
	}
	return 2*reached >= len(members)
}

// CutOffFor returns for how long a majority may have been changing the catalog out of this running node's sight.
func (c *follower) CutOffFor() time.Duration { return min(c.Age(), time.Since(*c.inTouchAt.Load())) }

// Age returns how long ago View was last known to be the newest. It is the
// largest duration if that has never been so.
func (c *follower) Age() time.Duration { return time.Since(*c.confirmedAt.Load()) }

// IsRecent reports whether View was known to be the newest a moment ago.
func (c *follower) IsRecent() bool { return c.Age() <= recentAge }

// AdviceOnFounding is for the operator of a node that knows of no founded cluster.
const AdviceOnFounding = `A new cluster needs all of its first nodes, and "ration disk new --found" on each. If every disk is lost, see docs/recovery.md`

// Current returns why the node must not answer from its copy, or nil.
func (c *follower) Current() error {
	if c.forked.Load() {
		return refuse(CodeStale, "this node's catalog has changes that the cluster has lost: use another node")
	}
	if c.file.mutex.HeldFor() > stall.HungAfter {
		return refuse(CodeStale, "this node's disk has not finished a write in %s, so its catalog cannot follow: use another node", stall.HungAfter)
	}
	if c.confirmedAt.Load().IsZero() && c.View().Version == 1 {
		return refuse(CodeStale, "this node is still catching up on the catalog, and has yet to reach a peer that has it: retry, or use another node. "+AdviceOnFounding)
	}
	if c.confirmedAt.Load().IsZero() {
		return refuse(CodeStale, "this node is still catching up on the catalog: retry, or use another node")
	}
	if age := c.Age(); c.config.StaleAfter > 0 && age > c.config.StaleAfter {
		return refuse(CodeStale, "this node has had no word from the catalog for %s, so it cannot know which tokens are revoked: use another node", age.Round(time.Second))
	}
	return nil
}

// ErrMayBeRestored is why a node accepts no token after a boot or a rollback.
var ErrMayBeRestored = refuse(CodeStale, "this node's machine has booted or was rolled back, and neither the catalog's leader nor the vault "+
	`has shown that it has every change: use another node, or see "ration status"`)

// ErrNeedsRestore is why a node accepts no token once the vault has shown that its copy is a backup.
var ErrNeedsRestore = refuse(CodeNeedsRestore, "this node was rolled back, and its catalog is older than the vault. "+
	"An operator must restore the cluster. Retry after that, or through the restored cluster if there is one already")

// CheckTokensMayPass is Current, and also fails if the copy may be a backup that lacks a revocation.
func (c *follower) CheckTokensMayPass() error {
	err := c.Current()
	if err == nil && c.config.CheckNotRestored != nil {
		return c.config.CheckNotRestored()
	}
	return err
}

// IsStalled reports whether the disk keeps the copy from following. It is written at least once a minute.
func (c *localCopy) IsStalled() bool { return c.file.mutex.HeldFor() > time.Second }

// BehindMark reports whether this node once had a newer version than View.
func (c *localCopy) BehindMark() bool { return c.View().Version < c.file.markedAtOpen.Load() }

// doubtMark asks the group's majority about a mark that the copy has not reached. If they have
// no such version, the mark is damaged or another cluster's, and nothing would ever reach it.
func (c *follower) doubtMark() {
	marked := c.file.markedAtOpen.Load()
	if c.View().Version >= marked || !c.passBarrier(c.ctx) {
		return
	}
	c.accepting.Lock() // so that no newer version is marked meanwhile
	defer c.accepting.Unlock()
	if version := c.View().Version; version < marked {
		c.config.Logger.Warn("the catalog's mark names a version that the cluster does not have; replacing it",
			"marked", marked, "version", version, "error", c.file.overruleMark(version))
	}
}

// confirm notes that View was the newest at some time. The first note is on disk
// before it lets the node serve, or a restart could make it need the catalog's majority.
func (c *follower) confirm(at time.Time) {
	if c.BehindMark() {
		return // whoever said so is behind what this node once had
	}
	if c.confirmedAt.Load().IsZero() {
		c.save(c.View().Version, at)
	}
	for {
		old := c.confirmedAt.Load()
		if !at.After(*old) || c.confirmedAt.CompareAndSwap(old, &at) {
			return
		}
	}
}
