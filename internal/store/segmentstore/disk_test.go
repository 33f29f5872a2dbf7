package segmentstore

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/durable"
)

func (n *simulatedNode) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	n.awaitFolder()
	for n.writesHang.Load() && sleep(n.ctx, time.Second) == nil {
	}
	if n.diskIsFull.Load() {
		return nil, syscall.ENOSPC
	}
	return n.MemFS.Create(name, category)
}

// OpenReadWrite opens a file of slabs, which has no name once it is open.
func (n *simulatedNode) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := n.MemFS.OpenReadWrite(name, category, options...)
	return &scratchFile{File: file}, err
}

// A scratchFile grows in one step. MemFS's own grows by bytes, which takes many minutes under the race detector.
type scratchFile struct {
	vfs.File
	mutex sync.Mutex
	data  []byte
}

func (f *scratchFile) WriteAt(p []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.data = append(f.data, make([]byte, max(0, int(offset)+len(p)-len(f.data)))...)
	return copy(f.data[offset:], p), nil
}

func (f *scratchFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (n *simulatedNode) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	n.awaitFolder()
	if n.diskIsNearlyFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: mostReservedBytes / 4}, nil
	}
	if room := n.roomBytes.Load(); room > 0 {
		return vfs.DiskUsage{AvailBytes: uint64(max(0, room-n.usedBytes()))}, nil
	}
	return n.MemFS.GetDiskUsage(path)
}

func (n *simulatedNode) usedBytes() (used int64) {
	for _, name := range must(n.MemFS.List("/blocks")) {
		if info, err := n.MemFS.Stat(n.PathJoin("/blocks", name)); err == nil {
			used += info.Size()
		}
	}
	return used
}

func TestLoadsPassAKeeperWhoseWritesHang(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		hung := c.node(c.placement().keepers(firstBucket)[0])
		for _, days := range []day.Range{newDays, allDays} {
			hung.writesHang.Store(true)
			mend := time.AfterFunc(30*time.Second, func() { hung.writesHang.Store(false) })
			c.must(c.load(c.outsider(firstBucket), days, bucket.Replace))
			c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
			if !mend.Stop() {
				c.t.Errorf("a load of %s waited for the disk", days)
			}
			hung.writesHang.Store(false)
			c.settle()
			c.scanEverywhere(c.view(), allDays)
		}
	})
}

func TestTheStatusTellsAFullDiskFromAMerge(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		full, sound := c.node(3), c.node(2)
		full.diskIsFull.Store(true)
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("a node waits only for the merge", func() bool { return sound.store.Status().AwaitsMerge })
		c.eventually("the disk is reported", func() bool { return errors.Is(full.store.Status().Fault, syscall.ENOSPC) })
		full.diskIsFull.Store(false)
		if c.settle(); full.store.Status().Fault != nil || sound.store.Status().AwaitsMerge {
			c.t.Error("a report has outlasted its cause")
		}
	})
}

func TestAMergeLeavesTheLedgerRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	t.Run("one", func(t *testing.T) { mergeWithoutRoom(t, 3) })
	t.Run("all", func(t *testing.T) { mergeWithoutRoom(t, 1, 2, 3) })
}

func mergeWithoutRoom(t *testing.T, fullNodes ...transport.NodeID) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		load, watched := must(c.put(1, allDays, bucket.Replace)), c.node(3).store
		countSegments := func() int {
			return len(those(watched.localFiles.list(), func(file *fileCopy) bool { return file.key.kind != parcelFile && file.key.kind != manifestFile }))
		}
		before := countSegments()
		c.must(c.finish(1, load)) // its merge waits for a quiet moment
		for _, id := range fullNodes {
			c.node(id).diskIsNearlyFull.Store(true)
		}
		c.eventually("the disk is reported", func() bool { return errors.Is(watched.Status().Fault, errNoRoom) })
		if after := countSegments(); after > before {
			c.t.Errorf("a node with no room has gone from %d segments to %d", before, after)
		}
		c.scanEverywhere(c.view(), allDays)
		for _, id := range fullNodes {
			c.node(id).diskIsNearlyFull.Store(false)
		}
		if c.settle(); watched.Status().Fault != nil || headOf(c.dataset()).isDerived() {
			c.t.Error("the merge has not recovered")
		}
	})
}

func TestARetirementIsMergedOnANearlyFullDisk(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.node(1).diskIsNearlyFull.Store(true)
		load := catalog.Load{ID: 1 << 40, Days: day.Range{First: allDays.First, Last: allDays.First + 1}, Delivery: catalog.Delivery{Kind: bucket.Retire}}
		c.model.rows.Store(load.ID, []row(nil))
		c.must(c.finish(1, load))
		s, dataset := c.node(1).store, c.dataset()
		if _, err := s.seal(s.ctx, c.view(), dataset, sealing{version: dataset.Storage.Newest.Version, cut: true}); err == nil {
			c.t.Error("a cut has used the reserve that is for the retirement")
		}
		c.eventually("the retirement was merged", func() bool { return !headOf(c.dataset()).isDerived() })
	})
}

func TestALoadOrErasureThatNoKeeperCouldMergeIsRefused(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for _, kind := range []bucket.Kind{bucket.Replace, bucket.Erase} {
			load := must(c.put(1, allDays, kind))
			c.node(1).diskIsNearlyFull.Store(true)
			if err := c.finish(1, load); !errors.Is(err, ErrNoRoomToRewrite) {
				c.t.Errorf("a load of kind %d ended with %v", kind, err)
			}
			c.node(1).diskIsNearlyFull.Store(false)
		}
	})
}

func TestAFetchForAMergeOrScanLeavesTheLedgerRoom(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.stop(3)
		c.start(3, vfs.NewCrashableMem(), c.view())
		s, dataset := c.node(3).store, c.dataset()
		c.node(3).diskIsNearlyFull.Store(true)
		base := must(s.manifestOf(s.ctx, dataset, dataset.Storage.Newest, firstBucket))
		if _, err := s.obtain(s.ctx, dataset, firstBucket, base.files[0]); !errors.Is(err, errNoRoom) {
			c.t.Errorf("an emptied node with no room fetched a file, and got %v", err)
		}
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestADiscardedErasureLeavesNoFiles(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		s := c.node(1).store
		before := len(s.localFiles.list())
		for _, isTrialLate := range []bool{false, true} {
			load, end := must(c.put(1, allDays, bucket.Erase)), s.localFiles.beginTask() // the task keeps the parcels for a late trial
			must(s.Try(s.ctx, c.dataset(), load))
			s.Discard(c.dataset(), load)
			if isTrialLate {
				must(s.Try(s.ctx, c.dataset(), load))
			}
			end()
			c.eventually("the trial's files were deleted", func() bool { return len(s.localFiles.list()) == before })
		}
	})
}

func TestALongScanGoesOnInMemoryIfEveryKeeperFillsAfterACommit(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		year := day.Range{Last: 363}
		c.must(c.load(1, year, bucket.Replace)) // its merge waits for a quiet moment
		c.node(1).diskIsNearlyFull.Store(true)
		c.must(c.scan(1, c.view(), year))
	})
}

func TestAFirstLoadThatNoKeeperCouldMergeIsRefused(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		load, n := must(c.put(1, allDays, bucket.Replace)), c.node(1)
		n.roomBytes.Store(n.usedBytes() * 3 / 2)
		if err := c.finish(1, load); !errors.Is(err, ErrNoRoomToRewrite) {
			c.t.Errorf("the load ended with %v", err)
		}
	})
}

func TestAnUploadLeavesRoomToMergeTheLoadsBeforeIt(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.must(c.load(1, allDays, bucket.Replace)) // its merge waits for a quiet moment
		n := c.node(1)
		c.must(n.Await(n.store.ctx, c.view().Version))
		n.roomBytes.Store(n.usedBytes() + int64(n.store.owedBytes(c.view())))
		if _, err := c.put(1, newDays, bucket.Replace); err == nil && headOf(c.dataset()).isDerived() {
			c.t.Error("an upload has taken that room")
		}
	})
}

func TestKnownALongScanWaitsIfEveryKeeperLacksDiskAndMemoryAfterACommit(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		days, n := day.Range{Last: (mostBuiltSegments+1)*day.RunDays - 1}, c.node(1)
		c.must(c.load(1, days, bucket.Replace)) // its merge waits for a quiet moment
		n.diskIsNearlyFull.Store(true)
		c.must(c.scan(1, c.view(), oldDays))
		if c.scan(1, c.view(), days) == nil {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		}
		n.diskIsNearlyFull.Store(false)
		c.must(c.scan(1, c.view(), days))
	}, func(c *cluster) { c.memoryBytes = 1 << 20 })
	t.Skip("KNOWN BUG: a scan of more unmerged segments than fit memory writes them first, so its job waits for room")
}

func TestAFileThatFitsNoMessageIsCopied(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		if !slices.ContainsFunc(c.node(1).store.localFiles.list(), func(held *fileCopy) bool { return held.sizeBytes > 2*c.limits.pieceBytes }) {
			c.t.Fatal("every file fits a message")
		}
		c.stop(3)
		c.start(3, vfs.NewCrashableMem(), c.view())
		c.settle()
		c.attachVault()
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx)))
		if _, lost, err := c.checkVault(); lost != nil || err != nil {
			c.t.Errorf("the vault lacks %v: %v", lost, err)
		}
	}, func(c *cluster) { c.limits.pieceBytes = 4000 })
}

func TestTheOnlyCopyOfAManifestIsWrittenAgainFromMemory(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n := c.node(1)
		held := n.store.localFiles.find(manifestFileOf(1, c.dataset().Storage.Newest, firstBucket).key)
		c.must(n.Remove(n.store.localFiles.path(held.key)))
		c.must(durable.SyncFolder(n, "/blocks"))
		time.Sleep(time.Minute)
		c.start(1, c.stop(1), c.view())
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}

func TestOtherNodesMergeForKeepersThatWaitForTheirDisks(t *testing.T) {
	simulate(t, 6, 3, func(c *cluster) {
		c.fill()
		c.must(c.load(1, newDays, bucket.Replace)) // its merge waits for a quiet moment
		for _, id := range those(c.placement().keepers(firstBucket), func(id transport.NodeID) bool { return id != 1 })[:2] {
			c.node(id).standsBy.Store(true)
		}
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
	})
}
