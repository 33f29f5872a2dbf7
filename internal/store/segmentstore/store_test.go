package segmentstore

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/scan"
)

// outsider returns a node that doesn't hold a bucket.
func (c *cluster) outsider(b bucketID) transport.NodeID {
	return those(c.ids(), func(id transport.NodeID) bool { return !slices.Contains(c.placement().holders(b), id) })[0]
}

const firstBucket = bucketID(catalog.FirstBuckets)

func TestAPinIsAnsweredThroughLaterCheckpointsAndRestarts(t *testing.T) {
	simulate(t, 5, 3, func(c *cluster) {
		c.fill()
		c.must(c.load(2, oldDays, bucket.AppendRepeats))
		pinned, finish := c.charge()
		for range 3 {
			c.must(c.load(3, allDays, bucket.Replace))
			c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
			time.Sleep(time.Minute)
		}
		c.cutAllPower()
		c.scanEverywhere(pinned, allDays)
		c.scanEverywhere(c.view(), allDays)
		finish()
		c.settle()
		if c.scan(1, pinned, allDays) == nil {
			c.t.Error("the replaced rows were kept after their job had finished")
		}
	})
}

func TestACheckpointSurvivesAPowerCutBeforeItsCommit(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.must(c.load(1, allDays, bucket.Replace))
		isManifest := func(held *fileCopy) bool { return held.key.kind == manifestFile && held.synced.Load() }
		c.eventually("the buckets were sealed", func() bool { return len(those(c.node(1).store.localFiles.list(), isManifest)) == catalog.FirstBuckets })
		time.Sleep(commitTime / 10)
		c.cutAllPower()
		for _, id := range c.ids() {
			c.cutOff(id, true) // so that they don't hear of the commit
		}
		time.Sleep(time.Minute)
		if c.dataset().Storage.Oldest.Number != 1 {
			c.t.Fatal("the checkpoint was not committed")
		}
		c.cutAllPower()
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestTheNewestDaysNeedNoCall(t *testing.T) {
	simulate(t, 10, 3, func(c *cluster) {
		c.fill()
		if c.scanEverywhere(c.view(), newDays); c.scanCalls.Load() > 0 {
			c.t.Errorf("scans of the newest days made %d calls", c.scanCalls.Load())
		}
	})
}

func TestTheNewestDaysOfALargeDatasetNeedAFewCalls(t *testing.T) {
	simulate(t, 25, 1, func(c *cluster) {
		c.fill()
		popular := c.node(1).store.popularOf(c.view(), c.dataset())
		if c.must(c.scan(1, c.view(), newDays)); popular.near == nil || c.placement().groups != 20 || c.scanCalls.Load() != 4 {
			c.t.Fatalf("%d groups took %d calls", c.placement().groups, c.scanCalls.Load())
		}
		// While no node can fetch the new copies, the keepers answer.
		c.must(c.load(2, newDays, bucket.AppendRepeats))
		c.scanEverywhere(c.view(), newDays)
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
		for _, id := range c.ids() {
			c.node(id).diskIsFull.Store(true)
		}
		c.scanEverywhere(c.view(), newDays)
	}, func(c *cluster) { c.limits.firstClassRows, c.limits.popularRows = 25, 60 })
}

func TestAScanFromTheDiskReadsAhead(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n := c.node(1)
		c.must(c.scan(1, c.view(), allDays)) // which reads the headers
		synctest.Wait()
		read, ahead := n.readBytes.Load(), n.prefetchedBytes.Load()
		c.must(c.scan(1, c.view(), allDays))
		synctest.Wait()
		if read, ahead = n.readBytes.Load()-read, n.prefetchedBytes.Load()-ahead; ahead < read/2 || ahead >= read {
			c.t.Errorf("of %d bytes, %d were read ahead", read, ahead)
		}
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestASparedNodeScansOnlyWhatNoOtherCan(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.spared.Store(2)
		spared := c.node(2).store
		spared.Advanced()
		if c.scanEverywhere(c.view(), allDays); spared.Advanced() {
			c.t.Error("the spared node scanned")
		}
		c.cutOff(2, true)
		c.must(c.scan(2, c.view(), allDays))
	})
}

func TestManyGroupsAreAddedUpATree(t *testing.T) {
	simulate(t, 25, 1, func(c *cluster) {
		c.fill()
		c.must(c.scan(1, c.view(), oldDays))
		own, _ := c.node(1).store.peers.Counts()
		if groups := c.placement().groups; groups != 20 || own > 5 || c.scanCalls.Load() < 19 || c.scanCalls.Load() > 20 {
			c.t.Errorf("%d groups took %d calls, of which the job's node made %d", groups, c.scanCalls.Load(), own)
		}
		c.must(c.load(2, oldDays, bucket.AppendRepeats))
		c.scanEverywhere(c.view(), oldDays)
	}, func(c *cluster) { c.limits.firstClassRows = 25 })
}

func TestALoadMayOutlastACutOfItsBuckets(t *testing.T) {
	simulate(t, 5, 3, func(c *cluster) {
		slow := must(c.put(1, oldDays, bucket.AppendRepeats))
		if c.fill(); len(Buckets(c.dataset())) != 10 {
			c.t.Fatal("the buckets were not cut")
		}
		c.must(c.finish(2, slow))
		c.scanEverywhere(c.view(), allDays)
		c.settle()
	}, func(c *cluster) { c.limits.firstClassRows = 100 })
}

func TestASlowCallIsRepeatedOnlyIfItsNodeMakesNoProgress(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		for _, isAdvancing := range []bool{true, false} {
			first := make(chan struct{}, 1)
			c.beforeScan = func(ctx context.Context, node transport.NodeID) {
				select {
				case first <- struct{}{}:
					for seconds := 0; seconds < 200 && sleep(ctx, time.Second) == nil; seconds++ {
						if isAdvancing {
							c.node(node).store.progress.Note()
						}
					}
				default:
				}
			}
			through := c.outsider(firstBucket)
			c.must(c.scan(through, c.view(), oldDays))
			if _, repeats := c.node(through).store.peers.Counts(); (repeats == 0) != isAdvancing {
				c.t.Errorf("with progress %t, %d calls were repeated", isAdvancing, repeats)
			}
		}
	})
}

func TestScansPassAHungDiskAndOutwaitDisksThatAreAllSlow(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		c.node(2).diskHangs.Store(true)
		if c.scanEverywhere(c.view(), allDays); !c.node(2).store.DiskHangs() {
			c.t.Error("the node does not report its disk")
		}
		for _, id := range c.ids() {
			c.node(id).diskHangs.Store(true)
			time.AfterFunc(18*time.Second, func() { c.node(id).diskHangs.Store(false) })
		}
		c.must(c.scan(1, c.view(), oldDays))
		c.eventually("the disk counts as working again", func() bool { return !c.node(2).store.DiskHangs() })
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestAScanReadsOnlyItsColumnsAndOnlyOnceIfTheyFit(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n := c.node(1)
		bytesRead := func() int64 {
			before := n.readBytes.Load()
			must(n.store.Scan(n.ctx, c.dataset(), 0, &scan.Scan{Days: allDays, Measures: []scan.Measure{{Kind: scan.Sum}}}))
			return n.readBytes.Load() - before
		}
		var stored int64
		for _, held := range n.store.localFiles.list() {
			stored += held.sizeBytes
		}
		if first, second := bytesRead(), bytesRead(); first == 0 || first > stored/2 || second > 0 {
			c.t.Errorf("of %d bytes, one scan read %d and the next %d", stored, first, second)
		}
	})
}

func TestDaysAreOutOfReachWhileABucketsHoldersAreAway(t *testing.T) {
	simulate(t, 7, 3, func(c *cluster) {
		c.fill()
		holders, s := c.placement().holders(firstBucket), c.node(c.outsider(firstBucket)).store
		disks := []*vfs.MemFS{c.stop(holders[0]), c.stop(holders[1]), c.stop(holders[2])}
		if s.ReachableByAny(c.dataset(), oldDays) || !s.Reachable(c.dataset(), newDays) {
			c.t.Error("only the old days should be out of reach")
		}
		c.start(holders[0], vfs.NewCrashableMem(), c.view())
		for range 100 {
			if time.Sleep(100 * time.Millisecond); s.ReachableByAny(c.dataset(), oldDays) || s.Lost(c.dataset(), oldDays) {
				c.t.Fatal("a holder with an empty disk made the days reachable, or lost")
			}
		}
		c.start(holders[1], disks[1], c.view())
		c.eventually("the days are within reach", func() bool { return s.Reachable(c.dataset(), oldDays) })
		c.scanEverywhere(c.view(), allDays)
	}, withoutShardCopies)
}

func TestAPaidJobWaitsOnlyForTheSegmentsOfItsTables(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		files, _ := c.node(1).store.liveFiles(c.dataset(), firstBucket)
		c.must(c.node(1).Remove(c.node(1).store.localFiles.path(those(files, func(file liveFile) bool { return file.isSegment })[0].key)))
		s := c.node(1).store
		c.eventually("the loss is known", func() bool { return s.Lost(c.dataset(), allDays) })
		if s.CanRead(c.dataset(), allDays, []int{0, 1}) {
			c.t.Error("the table can be read without its segment")
		}
		c.eventually("another table can be read", func() bool { return s.CanRead(c.dataset(), allDays, []int{1}) })
	})
}

func TestLostDaysAreNamedUntilTheyAreLoadedAgain(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]day.Range{"one segment": oldDays, "every disk": allDays} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, 3, func(c *cluster) {
				c.fill()
				files, _ := c.node(1).store.liveFiles(c.dataset(), firstBucket)
				oldest := those(files, func(file liveFile) bool { return file.isSegment })[0]
				for _, id := range c.placement().holders(firstBucket) {
					c.must(c.node(id).Remove(c.node(id).store.localFiles.path(oldest.key)))
				}
				if lost == allDays {
					c.emptyEveryDisk()
				}
				for _, id := range c.ids() {
					s := c.node(id).store
					c.eventually("the days are named", func() bool { return slices.Equal(s.Status().Lost, []LostDays{{Dataset: "visits", Days: lost}}) })
					if s.Reachable(c.dataset(), oldDays) || s.Reachable(c.dataset(), newDays) == (lost == allDays) {
						c.t.Error("just the lost days should be out of reach")
					}
				}
				c.must(c.load(2, day.Range{First: lost.First, Last: lost.First + 9}, bucket.ReplaceAll))
				lost.First += 10
				c.eventually("the other days are named", func() bool {
					return slices.Equal(c.node(3).store.Status().Lost, []LostDays{{Dataset: "visits", Days: lost}})
				})
				if err := c.scan(1, c.view(), lost); !errors.Is(err, ErrUnavailable) {
					c.t.Errorf("a scan of the lost days gave %v", err)
				}
				c.must(c.load(2, lost, bucket.ReplaceAll))
				c.settle()
				c.scanEverywhere(c.view(), allDays)
			})
		})
	}
}

// restartWithout deletes, on all nodes, the first file of a bucket that passes a test.
func (c *cluster) restartWithout(passes func(liveFile) bool) {
	files, _ := c.node(1).store.liveFiles(c.dataset(), firstBucket)
	disks, path := map[transport.NodeID]*vfs.MemFS{}, c.node(1).store.localFiles.path(those(files, passes)[0].key)
	for _, id := range c.ids() {
		disks[id] = c.stop(id)
		c.must(disks[id].RemoveAll(path))
	}
	for _, id := range c.ids() {
		c.start(id, disks[id], c.view())
	}
}

func TestNoJobIsChargedOnRowsThatARegainingWillReplace(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		c.restartWithout(func(file liveFile) bool { return !file.isSegment && file.kind != manifestFile })
		c.cutOff(4, true)
		isReachable := func() bool {
			c.node(2).view.Store(c.view()) // before any search can hear of it
			return c.node(2).store.Reachable(c.dataset(), newDays)
		}
		c.eventually("the first search ended, and a job can do without that file", func() bool {
			return c.node(2).store.doubts.of(bucketKey{1, firstBucket}).alarms == 0 && c.node(2).store.doubts.count.Load() == 1 && isReachable()
		})
		gone := *c.dataset().Storage.Newest
		gone.Number++
		for _, step := range []*catalogpb.Entry{
			{Change: &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Fork: &catalogpb.Fork{Common: 1}}}},
			catalog.StorageEntry(c.dataset(), catalog.Storage{Oldest: &gone, Newest: &gone}, c.view().Version),
		} {
			if c.must(c.commit(step)); isReachable() {
				c.t.Errorf("a job can be charged after a %T", step.Change)
			}
		}
	})
}

func TestNoLoadGoesOnWithoutAFileThatMayYetBeRegained(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		c.restartWithout(func(file liveFile) bool { return file.isSegment })
		mustWait := func(why string) {
			if err := c.load(2, newDays, bucket.ReplaceAll); !errors.Is(err, ErrUnavailable) {
				c.t.Errorf("while a node %s, a load of other days gave %v", why, err)
			}
		}
		c.cutOff(4, true)
		mustWait("is silent")
		c.regaining.Store(4)
		c.cutOff(4, false)
		mustWait("may regain the file")
		c.regaining.Store(0)
		c.must(c.load(2, newDays, bucket.ReplaceAll))
	})
}

func TestALoadIsNotConfirmedWithoutEnoughCopies(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		load := must(c.put(1, oldDays, bucket.Replace))
		c.stop(2)
		c.stop(3)
		if _, err := c.put(1, oldDays, bucket.Replace); !errors.Is(err, ErrUnavailable) {
			c.t.Errorf("a minority stored a parcel with %v", err)
		}
		c.start(2, vfs.NewCrashableMem(), c.view())
		if err := c.finish(1, load); !errors.Is(err, ErrIncomplete) {
			c.t.Errorf("a load with one copy ended with %v", err)
		}
	})
}

func TestTheVaultKeepsJustTheLiveFiles(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx), c.load(1, newDays, bucket.Replace)))
		abandoned := must(c.put(1, oldDays, bucket.Replace))
		cleaner := s.NewVaultCleaner()
		for _, uncommitted := range []int{len(abandoned.Parcels), 0} {
			c.settle()
			time.Sleep(c.limits.lease)
			c.must(cleaner.Clean(s.ctx))
			live, lost, err := c.checkVault()
			if names := must(s.listVault(s.ctx, "")); err != nil || lost != nil || len(names) != live+uncommitted {
				c.t.Fatalf("the vault has %d files, of which %d are live, and lacks %v: %v", len(names), live, lost, err)
			}
		}
		if s.localFiles.has(parcelFileOf(1, &abandoned, abandoned.Parcels[0]).key) {
			c.t.Error("a node has kept a parcel past its lease")
		}
		if c.refused[abandoned.ID] == nil {
			c.t.Error("a load's parcels were deleted though it could still be committed")
		}
		files, _ := s.liveFiles(c.dataset(), firstBucket)
		oldest := those(files, func(file liveFile) bool { return file.isSegment })[0]
		c.must(c.vault.Delete(s.ctx, oldest.vaultName()))
		if _, lost, _ := c.checkVault(); !slices.Equal(lost, []LostDays{{Dataset: "visits", Days: oldDays}}) {
			c.t.Errorf("a drill finds %v lost", lost)
		}
		if text := (namelessError{errors.New(oldest.vaultName())}).Error(); !strings.HasSuffix(text, "/…") {
			c.t.Errorf("an error names a file: %s", text)
		}
	}, func(c *cluster) { c.limits.lease = time.Minute })
}

func TestACheckpointIsRefusedIfWhatItRestsOnHasChanged(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		for name, change := range map[string]func(){
			"a vault":   c.attachVault,
			"a removal": func() { c.arrange(5, catalog.Removed, 0) },
			"a load":    func() { c.must(c.load(1, oldDays, bucket.Replace)) },
			"a rival":   c.fill,
		} {
			c.fill()
			view, dataset := c.view(), c.dataset()
			next := *dataset.Storage.Newest
			next.Number, next.GivesUpFiles = next.Number+1, name == "a load"
			if change(); c.commit(catalog.StorageEntry(dataset, catalog.Storage{Oldest: &next, Newest: &next}, view.Version)) == nil {
				c.t.Fatalf("a checkpoint was committed after %s", name)
			}
		}
	})
}

func TestDrainingNodesKeepTheirFilesUntilTheNewKeepersHaveThem(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		for _, old := range c.ids() {
			c.arrange(old+3, catalog.Active, 0)
			c.cutOff(old+3, true)
			c.arrange(old, catalog.Draining, 0)
		}
		time.Sleep(time.Minute)
		c.scanEverywhere(c.view(), allDays)
		for _, id := range c.ids() {
			c.cutOff(id, false)
		}
		c.settle()
		for _, old := range c.ids()[:3] {
			c.stop(old)
		}
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestTheVaultsCleanerSparesACheckpointThatItHasNotHeardOf(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		c.cutOff(3, true)
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
		behind := c.node(3).store
		c.must(behind.NewVaultCleaner().Clean(behind.ctx))
		if _, lost, err := c.checkVault(); lost != nil || err != nil {
			c.t.Errorf("the vault lacks %v: %v", lost, err)
		}
	})
}
