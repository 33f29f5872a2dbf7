package segmentstore

import (
	"context"
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/vault"
)

func vaultIsDown(vault.Operation, string) (bool, error) { return false, errors.New("down") }

func (c *cluster) checkVault() (files int, lost []LostDays, _ error) {
	found, err := NewVaultCheck(c.vault).Run(c.t.Context(), c.view())
	return found.Files, found.Lost, err
}

func TestALoadIsConfirmedOnlyWithItsParcelsInTheVault(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		s, load, counted := c.node(1).store, must(c.put(1, oldDays, bucket.Replace)), c.view().Version
		if c.attachVault(); c.view().StillHasCopiesOf(counted) {
			c.t.Error("a count of copies from before the vault was attached still holds")
		}
		c.must(c.node(1).Await(s.ctx, c.view().Version))
		c.vault.SetFault(vaultIsDown)
		_, putting := c.put(1, oldDays, bucket.Replace)
		for _, err := range []error{s.Confirm(s.ctx, c.dataset(), load), putting} {
			if !apitypes.HasCode(err, apitypes.CodeVaultUnavailable) {
				c.t.Errorf("in an outage: %v", err)
			}
		}
		left, leave := context.WithCancel(s.ctx)
		if leave(); !errors.Is(s.loadNeedsVault(left, syscall.ECONNRESET), context.Canceled) {
			c.t.Error("a load whose sender has left is given the vault's own error, which a node logs as its failure")
		}
		c.vault.SetFault(nil)
		c.must(c.finish(1, load))
		if live, lost, err := c.checkVault(); live != len(load.Parcels) || lost != nil || err != nil {
			c.t.Errorf("of %d live files, the vault lacks %v: %v", live, lost, err)
		}
	})
}

func TestPinnedRowsComeBackFromTheVaultAndAreNotLostMeanwhile(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		pinned, _ := c.charge()
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
		c.attachVault()
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx), s.NewVaultCleaner().Clean(s.ctx)))
		c.vault.SetFault(vaultIsDown)
		c.emptyEveryDisk()
		time.Sleep(time.Minute)
		if s = c.node(1).store; s.Lost(c.dataset(), allDays) || s.Reachable(c.dataset(), allDays) {
			c.t.Error("rows that only a silent vault has count as lost, or as reachable")
		}
		c.vault.SetFault(nil)
		c.eventually("both loads can be scanned", func() bool { return c.scan(1, pinned, allDays) == nil && c.scan(1, c.view(), allDays) == nil })
	})
}

func TestTheVaultLosesAFileOnlyForAShippedReason(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		c.fill()
		s := c.node(1).store
		before := len(must(s.listVault(s.ctx, "")))
		for _, isFenced := range []bool{true, false} {
			c.isFenced.Store(isFenced)
			err := s.NewVaultCleaner().Clean(s.ctx)
			if after := len(must(s.listVault(s.ctx, ""))); (err != nil) != isFenced || (after == before) != isFenced {
				c.t.Errorf("with isFenced %v, cleaning left %d of %d files: %v", isFenced, after, before, err)
			}
		}
	})
}

// After a pass that reports no error, the next may be an hour away.
func TestACleanerThatCannotTellWhichFilesAreLiveSaysSo(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		c.must(c.load(1, allDays, bucket.Erase))
		c.settle()
		c.vault.SetFault(func(operation vault.Operation, name string) (bool, error) {
			if operation == vault.Get {
				return vaultIsDown(operation, name)
			}
			return false, nil
		})
		c.emptyEveryDisk()
		s := c.node(1).store
		if s.NewVaultCleaner().Clean(s.ctx) == nil {
			c.t.Error("a pass that could read no manifest reports no error")
		}
		c.vault.SetFault(nil)
		c.settle()
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(true, "after the next pass")
	})
}

func TestAFileThatTheVaultHasLostOrDamagedIsPutBack(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s := c.node(1).store
		name, scrub := s.vaultFilesOf(s.ctx, c.dataset())[0].vaultName(), s.NewVaultScrub()
		for _, spoil := range []func() error{
			func() error { return c.vault.Delete(s.ctx, name) },
			func() error { return c.vault.Put(s.ctx, name, []byte("damaged")) },
		} {
			c.must(spoil())
			var read vault.Stretch
			for range s.vaultFilesOf(s.ctx, c.dataset()) {
				read = must(scrub.Read(s.ctx, read.Next, 1))
			}
			if !read.IsLast {
				c.t.Error("a step for each file has not ended the round")
			}
			if !must(s.NewVaultWatch().LacksFiles(s.ctx)) {
				c.t.Fatal("the scrub has found nothing")
			}
			c.must(s.FillVault(s.ctx))
			must(scrub.Read(s.ctx, "", math.MaxInt64))
			if _, lost, err := c.checkVault(); lost != nil || err != nil || must(s.NewVaultWatch().LacksFiles(s.ctx)) {
				c.t.Errorf("the vault still lacks %v: %v", lost, err)
			}
		}
	})
}

func TestAListingFindsAFileThatWasOverwrittenOrHasComeBack(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s := c.node(1).store
		name := those(s.vaultFilesOf(s.ctx, c.dataset()), func(file liveFile) bool { return file.isSegment })[0].vaultName()
		sound, _, err := c.vault.Get(s.ctx, name)
		c.must(err)
		watch := s.NewVaultWatch()
		c.vault.SetFault(func(operation vault.Operation, name string) (bool, error) {
			if operation == vault.Get {
				c.t.Errorf("%s was read though it had not changed", name)
			}
			return false, nil
		})
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		must(watch.LacksFiles(s.ctx))
		if watch.FoundStray = false; must(watch.LacksFiles(s.ctx)) || watch.FoundStray {
			c.t.Error("a sound vault has raised an alarm")
		}
		c.vault.SetFault(nil)
		for by, damaged := range map[*VaultWatch][]byte{watch: make([]byte, len(sound)), s.NewVaultWatch(): sound[1:]} {
			if c.must(c.vault.Put(s.ctx, name, damaged)); !must(by.LacksFiles(s.ctx)) {
				c.t.Errorf("%d wrong bytes pass for %d", len(damaged), len(sound))
			}
			if c.must(s.FillVault(s.ctx)); must(by.LacksFiles(s.ctx)) {
				c.t.Error("the file was not mended")
			}
		}
		c.must(c.vault.Put(s.ctx, "segments/1/checkpoint_1/"+strings.Repeat("ab", 32), []byte("erased rows")))
		for range 2 { // it may have been deleted in between, and have reached a slow store again
			watch.FoundStray = false
			if must(watch.LacksFiles(s.ctx)); !watch.FoundStray {
				c.t.Error("a file has come back unseen")
			}
		}
	})
}

func TestACheckOfTheVaultCoversPinnedRowsAndReadsNothingTwice(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s, check := c.node(1).store, NewVaultCheck(c.vault)
		earlier := s.vaultFilesOf(s.ctx, c.dataset())
		must(check.Run(s.ctx, c.view()))
		c.charge()
		c.must(c.load(1, allDays, bucket.Replace))
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
		c.must(c.vault.Delete(s.ctx, those(earlier, func(file liveFile) bool { return file.isSegment })[0].vaultName()))
		if found := must(check.Run(s.ctx, c.view())); found.Lost != nil {
			c.t.Error("a file was read twice")
		}
		check = NewVaultCheck(c.vault)
		for _, isLasting := range []bool{false, true} {
			if found := must(check.Run(s.ctx, c.view())); found.Lost == nil || found.IsLasting != isLasting {
				c.t.Errorf("without rows that a job has pinned, the check finds %+v", found)
			}
		}
	})
}

func TestAnErasureLeavesNoDraftInTheVault(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s, cleaner := c.node(1).store, c.node(1).store.NewVaultCleaner()
		c.must(c.load(1, allDays, bucket.Erase))
		c.settle()
		for step, purge := range []func(){func() { c.must(cleaner.Clean(s.ctx)) }, func() { c.expectPurged(true, "with a draft") }} {
			c.must(c.vault.Put(s.ctx, vault.Drafts+"."+strings.Repeat("ab", 32)+"123", nil))
			if purge(); len(must(s.listVault(s.ctx, vault.Drafts))) > 0 {
				c.t.Errorf("step %d has left a draft", step)
			}
		}
	})
}

func TestAStrayFileInTheVaultHoldsUpNoErasure(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s := c.node(1).store
		c.must(errors.Join(c.vault.Put(s.ctx, "segments/1/.DS_Store", nil), c.load(1, allDays, bucket.Erase)))
		c.settle()
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(true, "beside a stray file")
	})
}

// heldVault holds each write up until a channel is closed.
type heldVault struct {
	vault.Link
	begun, mayEnd chan struct{}
}

func (v heldVault) Put(_ context.Context, name string, data []byte) error {
	select {
	case v.begun <- struct{}{}:
		<-v.mayEnd
	default:
	}
	return v.Link.Put(context.Background(), name, data)
}

func TestAnErasureWaitsForAFileThatIsBeingCopiedToTheVault(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		s := c.node(1).store
		c.must(c.node(1).Await(s.ctx, c.view().Version))
		held := heldVault{c.vault, make(chan struct{}), make(chan struct{})}
		filler := s.fetcher
		filler.common = &common{config: s.config, ctx: s.ctx, limits: s.limits}
		filler.config.Vault = held
		go func() {
			time.Sleep(time.Second)
			_ = filler.FillVault(s.ctx)
		}()
		<-held.begun
		c.must(c.load(1, allDays, bucket.Erase))
		c.eventually("the erasure was merged", func() bool { return c.dataset().Storage.Oldest.Version >= c.dataset().Withdrawn })
		time.Sleep(time.Minute)
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(false, "while old rows are on their way to the vault")
		close(held.mayEnd)
		c.settle()
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.expectPurged(true, "at last")
	})
}

// frozenVault can be read, and its writes hang.
type frozenVault struct{ vault.Link }

func (frozenVault) Put(ctx context.Context, _ string, _ []byte) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestALoadSoonLearnsThatWritesToTheVaultHang(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.attachVault()
		c.must(c.node(1).Await(c.t.Context(), c.view().Version))
		s, began := &vaultFiles{common: &common{config: c.node(1).store.config}}, time.Now()
		s.config.Vault = frozenVault{c.vault}
		if err := s.putParcelInVault(c.t.Context(), liveFile{}, nil); !apitypes.HasCode(err, apitypes.CodeVaultUnavailable) || time.Since(began) > 20*time.Second {
			c.t.Errorf("after %v it gets %v", time.Since(began), err)
		}
	})
}

// eraseIntoAFullVault commits an erasure, and returns once the vault has refused its new files.
func (c *cluster) eraseIntoAFullVault() {
	c.attachVault()
	c.fill()
	c.vault.SetFault(func(operation vault.Operation, name string) (bool, error) {
		if operation == vault.Put && strings.Contains(name, "checkpoint_") {
			return false, syscall.ENOSPC
		}
		return false, nil
	})
	c.must(c.load(1, allDays, bucket.Erase))
	c.eventually("the status named the vault", func() bool { return c.node(1).store.Status().VaultRefusesMerge })
}

func TestTheStatusNamesAVaultThatRefusesAMerge(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.eraseIntoAFullVault()
		c.vault.SetFault(nil)
		c.settle()
		c.eventually("the report ended", func() bool { return !c.node(1).store.Status().VaultRefusesMerge })
	})
}

func TestKnownAnErasureWaitsForRoomInTheVault(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.eraseIntoAFullVault()
		s := c.node(1).store
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		c.scanEverywhere(c.view(), allDays)
		c.expectPurged(false, "the bug has gone, so take it out of the README's known issues")
	})
	t.Skip("KNOWN BUG: the vault keeps an erasure's old files until it has had room for all of the new ones")
}
