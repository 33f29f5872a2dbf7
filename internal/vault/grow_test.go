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

// growingFolders returns a vault of one that has written "one" and been given two more stores, and a process that knows only the first.
func growingFolders(t *testing.T) (_ *folders, alone *Vault) {
	f := newFolders(t)
	alone = must(Open(must(NewConfig("file://"+f.paths[0])), keyOf(1)))
	must(alone.Claim(t.Context()))
	f.Vault = alone
	f.write("one")
	f.Vault = f.open()
	expect(t, "enrolling", f.Enrol(t.Context(), func(store int) bool { return store > 0 }), nil)
	f.expectConditions(Sound, Joins, Joins)
	return f, alone
}

func TestANewStoreIsJoiningUntilItHasTheLastFilesOfTheFirst(t *testing.T) {
	f, alone := growingFolders(t)
	expect(t, "growing", f.three.grow(t.Context()), nil)
	f.expectConditions(Behind, Joins, Joins)
	var confirmed []string
	for i := 0; ; i++ {
		name := fmt.Sprint("answers/1/", i)
		if alone.alone.Put(t.Context(), name, nil) != nil { // as by a call that was under way
			break
		} else if i > 1000 {
			t.Fatal("writes to the first store alone are still confirmed")
		}
		confirmed = append(confirmed, name)
		time.Sleep(20 * time.Millisecond)
	}
	f.catchUp()
	f.empty(0)
	for _, name := range confirmed {
		_, _, err := f.open().Get(t.Context(), name)
		expect(t, "reading "+name, err, nil)
	}
}

func TestAVaultThatLosesItsFirstStoreWhileItGrowsIsFilledFromTheNodes(t *testing.T) {
	f, _ := growingFolders(t)
	expect(t, "growing", f.three.grow(t.Context()), nil)
	f.empty(0)
	f.catchUp()
	if f.expectWhole("one"); f.backfills == 0 {
		t.Error("the files that only the first store had were given up")
	}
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
				f, _ := growingFolders(t)
				m := f.three.members[store]
				m.plain = failingStore{m.plain, suffix, sync.OnceFunc(func() { f.takeDown(store) })}
				m.common.Store = m.plain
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
	f, _ := growingFolders(t)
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
