package segmentstore

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

func TestASlowKeeperSkipsTheTrialsOfLoadsThatAreCommitted(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		slow := c.node(3).store
		l := slow.states.line(1, firstBucket, c.dataset().Storage.Newest)
		release := must(hold(slow.ctx, l.trying)) // as an earlier trial would
		c.must(c.load(1, allDays, bucket.Replace))
		c.must(c.node(3).Await(slow.ctx, c.view().Version))
		release()
		synctest.Wait()
		slow.states.mutex.Lock()
		if l.tried != nil {
			c.t.Error("a load was tried after its commit")
		}
		slow.states.mutex.Unlock()
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestASlowKeeperGivesUpWorkThatACheckpointHasPassed(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		slow := c.node(3).store
		l := slow.states.line(1, firstBucket, c.dataset().Storage.Newest)
		for range cap(slow.states.longWork) {
			defer must(hold(slow.ctx, slow.states.longWork))()
		}
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("the load was merged, and the slow keeper gave it up", func() bool {
			return !headOf(slow.view().DatasetByID(1)).isDerived() && !headOf(c.dataset()).isDerived() && len(l.turn)+len(l.trying) == 0
		})
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestALargeLoadIsNotTriedOnAnOutsiderWhileKeepersAreUp(t *testing.T) {
	simulate(t, 2, 1, func(c *cluster) {
		c.fill()
		c.lagging.Store(uint32(c.placement().keepers(firstBucket)[0]))
		c.attachVault() // is any change that the keeper lacks, so that its trials fail
		n := c.node(c.outsider(firstBucket))
		c.must(n.Await(n.ctx, c.view().Version))
		load := must(c.put(n.id, allDays, bucket.Replace))
		if _, err := n.store.Try(n.ctx, c.dataset(), load); !errors.Is(err, ErrUnavailable) {
			c.t.Errorf("the trial ended with %v", err)
		}
		c.lagging.Store(0)
		c.must(c.finish(n.id, load))
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestABucketKeepsFewStatesOverAllOfItsCheckpoints(t *testing.T) {
	x, kept := &states{lines: map[lineKey]*line{}}, []uint64(nil)
	for version := range uint64(22) {
		l := x.line(1, firstBucket, &catalog.Checkpoint{Number: version / 5})
		l.states[version] = new(recent[*bucket.State])
		x.dropEarlier(l, version)
	}
	for _, l := range x.lines {
		kept = slices.AppendSeq(kept, maps.Keys(l.states))
	}
	if slices.Sort(kept); !slices.Equal(kept, []uint64{18, 19, 20, 21}) {
		t.Errorf("the states of the versions %v are kept", kept)
	}
}

func TestANodeWithLittleMemoryWritesOutALargeLoadsRowsAtOnce(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.must(c.load(1, allDays, bucket.Replace))
		s, dataset := c.node(1).store, c.dataset()
		defer s.localFiles.beginTask()()
		for _, b := range bucketsOf(dataset) {
			if rows := must(s.stateAt(s.ctx, dataset, b, headOf(dataset))).UnmergedRows(); rows > 0 {
				c.t.Errorf("bucket %d has %d rows in memory", b, rows)
			}
		}
	}, func(c *cluster) { c.memoryBytes = bytesPerUnmergedRow })
}

// Erasures, retirements and reclaims have no seed.
func TestAnOvertakenErasureIsNotTakenForTheOneThatOvertookIt(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		before := c.dataset()
		first, second := must(c.put(1, allDays, bucket.Erase)), must(c.put(1, allDays, bucket.Erase))
		first.Seed, second.Seed = bucket.Seed{}, bucket.Seed{}
		c.must(c.finish(1, first))
		s := c.node(1).store
		c.must(c.node(1).Await(s.ctx, c.view().Version))
		l := s.states.line(1, firstBucket, before.Storage.Newest)
		release, err := s.awaitTurnToTry(s.ctx, l, 1, second, headOf(before).version)
		c.must(err)
		release()
	})
}

func TestAnErasureIsTriedAgainIfACheckpointPassesItsTrial(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		s := c.node(1).store
		release := must(hold(s.ctx, s.states.line(1, firstBucket, c.dataset().Storage.Newest).trying))
		c.must(c.load(1, day.Range{First: allDays.Last, Last: allDays.Last}, bucket.Replace))
		c.must(c.node(1).Await(s.ctx, c.view().Version))
		before, erasure, ended := c.dataset(), must(c.put(1, allDays, bucket.Erase)), make(chan error)
		go func() {
			_, err := s.Try(s.ctx, before, erasure)
			ended <- err
		}()
		c.eventually("the load was merged", func() bool { return !headOf(s.view().DatasetByID(1)).isDerived() })
		release()
		c.must(<-ended)
		l := s.states.line(1, firstBucket, c.dataset().Storage.Newest)
		s.states.mutex.Lock()
		defer s.states.mutex.Unlock()
		if l.tried == nil {
			c.t.Error("the erasure would be applied afresh after its commit")
		}
	})
}

// Node 1's catalog is rolled back, and the others have yet to notice that theirs is lost.
func TestNoLoadRestsOnATrialAtACheckpointThatTheCatalogHasLost(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		snapshot, n := c.view(), c.node(1)
		c.must(c.load(1, oldDays, bucket.ReplaceAll))
		c.settle()
		load := must(c.put(1, newDays, bucket.ReplaceAll))
		c.lagging.Store(1)
		n.view.Store(snapshot)
		if _, err := n.store.Try(n.ctx, snapshot.DatasetByID(1), load); err == nil {
			c.t.Error("the load may be committed, though the snapshot's files are gone")
		}
	})
}

func TestFilesMayBeWholeUntilEveryNodeHasDeniedOne(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		mayBeWhole := func() bool { return c.node(1).store.mayHaveAllFiles(c.t.Context(), c.dataset()) }
		wasWhole := mayBeWhole()
		c.restartWithout(func(file liveFile) bool { return file.isSegment })
		isDenied := !mayBeWhole()
		if c.cutOff(4, true); !wasWhole || !isDenied || !mayBeWhole() {
			c.t.Errorf("whole at first: %t; denied by all nodes: %t; maybe whole while one is silent: %t", wasWhole, isDenied, mayBeWhole())
		}
	})
}

// loseRecordOfRetiredDays returns a store that has noticed the loss.
func (c *cluster) loseRecordOfRetiredDays() *Store {
	c.fill()
	version := c.view().Version
	c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: &catalogpb.CommitLoad{
		Dataset: "visits", LoadId: c.model.lastID.Add(1), LastDay: int32(oldDays.Last), Delivery: &catalogpb.Delivery{Kind: uint32(bucket.Retire)},
		Appends: true, Begun: version, History: c.dataset().History(version), Counted: version,
	}}}))
	c.settle()
	c.restartWithout(func(file liveFile) bool { return file.days == oldDays })
	s := c.node(1).store
	c.eventually("the record is lost", func() bool { return s.hasLostFiles(c.dataset()) })
	return s
}

func TestAnyRestoreGivesUpTheLostRecordOfRetiredDays(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		s := c.loseRecordOfRetiredDays()
		if lost := s.Status().Lost; len(lost) != 1 || lost[0].Days != oldDays {
			c.t.Errorf("loads stop, and the status names %v", lost)
		}
		load := must(c.put(1, day.Range{First: oldDays.Last + 1, Last: oldDays.Last + 1}, bucket.ReplaceAll))
		if err := c.finish(1, load); !errors.Is(err, bucket.ErrLostDays) {
			c.t.Errorf("a load that needs the record gave %v", err)
		}
		load.Restore = bucket.RestoreAll
		c.must(s.GiveUpLostFiles(s.ctx, 1, load))
		c.settle()
		c.must(c.finish(1, load))
		c.settle()
		if lost := s.Status().Lost; lost != nil {
			c.t.Errorf("after the restore, the status names %v", lost)
		}
	}, func(c *cluster) { c.dayLimit = ", days_per_year: 100, burst: 50" })
}

func TestASlowKeeperAppliesNoMergedLoadForATrialThatIsNeverCommitted(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		slow := c.node(3).store
		l := slow.states.line(1, firstBucket, c.dataset().Storage.Newest)
		for range cap(slow.states.longWork) {
			defer must(hold(slow.ctx, slow.states.longWork))()
		}
		abandoned := must(c.put(1, allDays, bucket.Replace))
		release := must(hold(slow.ctx, l.trying)) // so that the committed load's own trial is skipped
		c.must(c.load(1, allDays, bucket.Replace))
		c.must(c.node(1).Await(slow.ctx, c.view().Version))
		c.must(c.node(3).Await(slow.ctx, c.view().Version))
		release()
		must(c.node(1).store.Try(slow.ctx, c.dataset(), abandoned))
		c.eventually("the slow keeper left the old checkpoint", func() bool {
			return !headOf(slow.view().DatasetByID(1)).isDerived() && len(l.turn)+len(l.trying) == 0
		})
	})
}
