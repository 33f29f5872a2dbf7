package vault

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// growingFolders returns a vault of one that has written "one", and has been given two more stores.
func growingFolders(t *testing.T) *folders {
	f := newFolders(t)
	f.Vault = must(Open(must(NewConfig("file://"+f.paths[0])), keyOf(1)))
	must(f.Claim(t.Context()))
	f.write("one")
	f.Vault = f.open()
	f.enrolTwo()
	return f
}

func (f *folders) enrolTwo() {
	expect(f.t, "enrolling", f.Enrol(f.t.Context(), func(store int) bool { return store > 0 }), nil)
	f.expectConditions(Sound, Joins, Joins)
}

// growingDistant is growingFolders on a simulated clock, with no files. It also returns a process that knows only the first store.
func growingDistant(t *testing.T) (_ *folders, first *Memory, alone *Vault) {
	first = NewMemory()
	alone = newVault([]Store{distantStore{first, time.Second}}, "", keyOf(1))
	id := must(alone.Claim(t.Context()))
	stores := []Store{distantStore{first, 0}, distantStore{NewMemory(), 0}, distantStore{NewMemory(), 0}}
	f := &folders{t: t, Vault: newVault(stores, id, keyOf(1))}
	f.enrolTwo()
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return f, first, alone
}

func TestANewStoreIsJoiningUntilItHasTheLastFilesOfTheFirst(t *testing.T) {
	onOneThread(t, func(t *testing.T) {
		f, first, alone := growingDistant(t)
		var confirmed [20]bool
		var writers sync.WaitGroup
		for i := range confirmed { // whose writes are under way as the vault grows, and land later and later
			writers.Go(func() {
				slow := &soleStore{Store: encrypted{distantStore{first, time.Duration(i) * time.Second / 4}, alone}, check: alone.confirmAlone}
				slow.isWhole.renew(time.Now())
				confirmed[i] = slow.Put(t.Context(), fmt.Sprint("answers/1/", i), nil) == nil
			})
		}
		time.Sleep(100 * time.Millisecond)
		expect(t, "growing", f.three.grow(t.Context()), nil)
		f.expectConditions(Behind, Joins, Joins)
		f.catchUp()
		writers.Wait()
		for i, isConfirmed := range confirmed {
			_, _, err := f.three.getFrom(t.Context(), f.three.members[1], fmt.Sprint("answers/1/", i))
			if isConfirmed && err != nil || i < 4 && !isConfirmed {
				t.Errorf("file %d: confirmed %v, and in the second store: %v", i, isConfirmed, err)
			}
		}
	})
}

func TestAVaultThatLosesItsFirstStoreWhileItGrowsIsFilledFromTheNodes(t *testing.T) {
	onOneThread(t, func(t *testing.T) {
		f, first, _ := growingDistant(t)
		expect(t, "growing", f.three.grow(t.Context()), nil)
		for _, name := range namesIn(t, first, "") {
			expect(t, "emptying", first.Delete(t.Context(), name), nil)
		}
		if f.catchUp(); f.backfills == 0 {
			t.Error("the files that only the first store had were given up")
		}
	})
}

// failingStore fails for good at its first swap of some file.
type failingStore struct {
	Store
	suffix string
	fail   func()
}

func (s failingStore) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	if strings.HasSuffix(name, s.suffix) {
		s.fail()
		return Absent, errors.New("it has failed")
	}
	return s.Store.Swap(ctx, name, old, data)
}

func TestGrowthGoesOnWithoutANewStoreThatFails(t *testing.T) {
	for _, store := range []int{1, 2} {
		for _, suffix := range []string{"/record", labelName} {
			t.Run(fmt.Sprint(store, suffix), func(t *testing.T) {
				f := growingFolders(t)
				stores := []Store{newFolder(f.paths[0]), newFolder(f.paths[1]), newFolder(f.paths[2])}
				stores[store] = failingStore{stores[store], suffix, sync.OnceFunc(func() { f.takeDown(store) })}
				f.Vault = newVault(stores, "", keyOf(1))
				f.conditions()
				_ = f.three.grow(t.Context()) // which names that store
				f.Vault = f.open()
				f.write("two")
				f.paths[store] = t.TempDir()
				f.Vault = f.open()
				expect(t, "replacing it", f.Enrol(t.Context(), func(each int) bool { return each == store }), nil)
				f.catchUp()
				f.expectWhole("one", "two")
			})
		}
	}
}

func TestTheFirstStoreServesAndRestoresIfBothNewOnesFailWhileTheyAreFilled(t *testing.T) {
	f := growingFolders(t)
	ctx, putBack := t.Context(), f.backUp(0)
	f.takeDown(1)
	f.takeDown(2)
	_, _ = f.CatchUp(ctx, f.care()) // which names them
	f.Vault = f.open()
	f.write("two")
	_, _, err := f.Get(Unanimous(ctx, 0), testRecord)
	if _, needsWord := errors.AsType[NeededStoreError](err); !needsWord {
		t.Errorf("a restore that gives no store up got %v", err)
	}
	_, _, err = f.Get(Unanimous(ctx, 2), testRecord)
	expect(t, "a restore that does", err, nil)
	for _, store := range []int{1, 2} {
		isNew := func(each int) bool { return each == store }
		f.paths[store] = t.TempDir()
		f.Vault = f.open()
		expect(t, "replacing one", errors.Join(f.Enrol(ctx, isNew), f.TryAll(ctx, isNew)), nil)
	}
	f.catchUp()
	f.expectWhole("one", "two")

	f.takeDown(1)
	f.takeDown(2)
	putBack()
	if _, err := f.open().Check(ctx); err == nil {
		t.Error("a backup from before the growth passes for the vault")
	}
}

func TestAnOrderToGrowCanBeRepeatedAfterLabelsOfTwoTimesHaveLanded(t *testing.T) {
	onOneThread(t, func(t *testing.T) {
		f, _, _ := growingDistant(t)
		must(f.three.members[2].editLabel(t.Context(), f.three.now().born, func(label *storeLabel) { label.Born++ }))
		f.enrolTwo()
		f.catchUp()
	})
}
