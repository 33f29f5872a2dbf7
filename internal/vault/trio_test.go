package vault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/vault/vaulttest"
)

const testRecord = "groups/0/record"

// folders is a vault of three in a test, and the process that has founded it.
type folders struct {
	*Vault
	t     *testing.T
	paths []string
	// backfills counts the times that the nodes were asked for all their files.
	backfills int
}

func newFolders(t *testing.T) *folders {
	t.Parallel()
	return &folders{t: t, paths: []string{t.TempDir(), t.TempDir(), t.TempDir()}}
}

func foundFolders(t *testing.T) *folders {
	f := newFolders(t)
	f.Vault = f.open()
	must(f.Claim(t.Context()))
	return f
}

// open returns the vault as a new process sees it.
func (f *folders) open() *Vault {
	return must(Open(must(NewConfig("file://"+f.paths[0], "file://"+f.paths[1], "file://"+f.paths[2])), keyOf(1)))
}

func (f *folders) takeDown(store int) (bringBack func()) {
	expect(f.t, "unmounting", os.Rename(f.paths[store], f.paths[store]+".away"), nil)
	return func() { expect(f.t, "mounting", os.Rename(f.paths[store]+".away", f.paths[store]), nil) }
}

func (f *folders) empty(store int) {
	expect(f.t, "emptying", errors.Join(os.RemoveAll(f.paths[store]), os.Mkdir(f.paths[store], 0o700)), nil)
}

func (f *folders) backUp(store int) (putBack func()) {
	backup := f.t.TempDir()
	expect(f.t, "copying", os.CopyFS(backup, os.DirFS(f.paths[store])), nil)
	return func() {
		f.empty(store)
		expect(f.t, "putting back", os.CopyFS(f.paths[store], os.DirFS(backup)), nil)
	}
}

// write replaces the record, and adds a file of the same content.
func (f *folders) write(contents ...string) {
	f.t.Helper()
	for _, content := range contents {
		ctx := Thorough(f.t.Context())
		_, tag, _ := f.Get(ctx, testRecord)
		_, err := f.Swap(ctx, testRecord, tag, []byte(content))
		expect(f.t, "writing "+content, errors.Join(err, f.Put(ctx, "segments/1/"+content, []byte(content))), nil)
	}
}

// expectWhole requires each two stores to have all that was written.
func (f *folders) expectWhole(contents ...string) {
	f.t.Helper()
	for store := range f.paths {
		bringBack, reader := f.takeDown(store), Patient(f.open())
		if record, _, err := reader.Get(f.t.Context(), testRecord); string(record) != contents[len(contents)-1] {
			f.t.Errorf("without store %d, the record is %q, %v", store+1, record, err)
		}
		bringBack()
		for _, content := range contents {
			_, _, err := f.three.getFrom(f.t.Context(), f.three.members[store], "segments/1/"+content)
			expect(f.t, "reading a copy", err, nil)
		}
	}
}

func (f *folders) conditions() (conditions []Condition) {
	for _, state := range f.Survey(f.t.Context()) {
		conditions = append(conditions, state.Condition)
	}
	return conditions
}

func (f *folders) expectConditions(want ...Condition) {
	f.t.Helper()
	if got := f.conditions(); !slices.Equal(got, want) {
		f.t.Errorf("the stores are %v, and not %v", got, want)
	}
}

func (f *folders) care() Care {
	return Care{func(int) bool { return true }, func(context.Context) error {
		f.backfills++
		return nil
	}}
}

// catchUp does what the nodes do, until all stores are sound.
func (f *folders) catchUp() {
	f.t.Helper()
	ctx, err := f.t.Context(), error(nil)
	for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(f.conditions(), func(c Condition) bool { return c != Sound }); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("the stores stay %v: %v", f.Stores(), err)
		}
		if err = f.Publish(ctx); err == nil {
			_, err = f.CatchUp(ctx, f.care())
		}
	}
}

func TestAStoreThatReturnsCatchesUpAndHoldsUpAnErasure(t *testing.T) {
	f := foundFolders(t)
	f.write("one", "erased")
	bringBack := f.takeDown(0)
	f.write("two")
	expect(t, "deleting", f.Delete(t.Context(), "segments/1/erased"), nil)
	f.expectConditions(Down, Sound, Sound)
	_, err := listAll(Everywhere(t.Context()), f, "segments/1/")
	expect(t, "listing everywhere", err, ErrStoreAway)
	f.awaitWrites()
	bringBack()
	f.expectConditions(Behind, Sound, Sound)
	expect(t, "publishing", f.Publish(t.Context()), nil)
	f.Vault = f.open() // which knows only what the labels say
	f.expectConditions(Behind, Sound, Sound)
	f.catchUp()
	f.expectWhole("one", "two")
	if names := must(listAll(Everywhere(t.Context()), f, "segments/1/")); !slices.Contains(names, "segments/1/erased") {
		t.Errorf("an erasure would overlook the copy that is left: %v", names)
	}
	expect(t, "tidying", f.Delete(Everywhere(t.Context()), "segments/1/erased"), nil)
	if names := must(listAll(Everywhere(t.Context()), f, "segments/1/")); slices.Contains(names, "segments/1/erased") {
		t.Errorf("a deleted file is among %v", names)
	}
}

func TestReadersInAWritersProcessDisturbNeitherItNorEachOther(t *testing.T) {
	f := foundFolders(t)
	tag := must(f.Swap(t.Context(), testRecord, Absent, nil))
	var readers sync.WaitGroup
	var isOver atomic.Bool
	for range 6 {
		readers.Go(func() {
			for ; !isOver.Load(); time.Sleep(time.Millisecond) {
				_, _, err := f.Get(t.Context(), testRecord)
				expect(t, "reading", err, nil)
			}
		})
	}
	for range 60 {
		tag = must(f.Swap(t.Context(), testRecord, tag, nil))
	}
	isOver.Store(true)
	readers.Wait()
	f.awaitWrites()
}

func (f *folders) awaitWrites() {
	for f.MayStillWrite(time.Now()) {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAnEmptiedOrOldStoreCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	for _, fault := range []string{"emptied", "rolled back", "damaged"} {
		t.Run(fault, func(t *testing.T) {
			f := foundFolders(t)
			f.write("erased", "one")
			strike := map[string]func(){
				"emptied": func() { f.empty(2) }, "rolled back": f.backUp(2),
				"damaged": func() {
					for _, name := range []string{testRecord, "segments/1/one"} {
						expect(t, "damaging", os.WriteFile(filepath.Join(f.paths[2], name), nil, 0o600), nil)
					}
				},
			}[fault]
			expect(t, "deleting", f.Delete(Thorough(t.Context()), "segments/1/erased"), nil)
			f.write("two", "three")
			bringBack := f.takeDown(0)
			f.write("four")
			bringBack()
			strike()
			bringBack = f.takeDown(1) // the only one that has the last write
			if record, _, err := f.open().Get(t.Context(), testRecord); err == nil || IsLost(err) {
				t.Errorf("the record is %q, %v", record, err)
			}
			bringBack()
			f.conditions()
			f.write("five")
			f.catchUp()
			f.expectWhole("one", "two", "three", "four", "five")
			_, _, err := f.Get(t.Context(), "segments/1/erased")
			expect(t, "reading what was deleted", err, ErrNotFound)
		})
	}
}

func TestAFolderIsNotRefilledWhereItsStorageMayOnlyBeUnmounted(t *testing.T) {
	f := foundFolders(t)
	for _, m := range f.three.members {
		must(m.editLabel(t.Context(), f.three.now().born, func(label *storeLabel) { label.Mounts[2] = f.paths[2] }))
	}
	f.empty(2)
	f.conditions()
	time.Sleep(emptyPatience)
	if must(f.CatchUp(t.Context(), f.care())) || len(must(os.ReadDir(f.paths[2]))) > 0 {
		t.Error("a mount point was written to")
	}
	expect(t, "an operator's order", f.Enrol(t.Context(), func(int) bool { return false }), nil)
	f.catchUp()
}

func TestAStoreThatWasReplacedNoLongerCounts(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	before := &folders{t: t, paths: slices.Clone(f.paths)}
	f.paths[1] = t.TempDir()
	expect(t, "copying", os.CopyFS(f.paths[1], os.DirFS(before.paths[1])), nil)
	f.Vault = f.open()
	expect(t, "enrolling", f.Enrol(t.Context(), func(store int) bool { return store == 1 }), nil)
	f.expectConditions(Sound, Lost, Sound)
	f.catchUp()
	f.write("two")
	f.expectWhole("one", "two")
	before.Vault = before.open()
	before.expectConditions(Sound, Lost, Sound)
}

func TestAVaultOfOneGrowsToThree(t *testing.T) {
	f := newFolders(t)
	alone := must(Open(must(NewConfig("file://"+f.paths[0])), keyOf(1)))
	must(alone.Claim(t.Context()))
	f.Vault = alone
	f.write("one")
	_, oldTag, _ := alone.Get(t.Context(), testRecord)
	putBack := f.backUp(0)
	refused := &folders{t: t, paths: []string{f.paths[0], f.paths[2], f.paths[1]}} // as by an order that some node could not follow
	expect(t, "enrolling", refused.open().Enrol(t.Context(), func(store int) bool { return store > 0 }), nil)
	f.Vault = f.open()
	expect(t, "enrolling", f.Enrol(t.Context(), func(store int) bool { return store > 0 }), nil)
	f.expectConditions(Sound, Joins, Joins)
	expect(t, "writing meanwhile", f.Put(t.Context(), "segments/1/two", nil), nil)
	_, err := listAll(Everywhere(t.Context()), f, "segments/1/")
	expect(t, "listing everywhere", err, ErrStoreBehind)
	f.catchUp()
	_, err = alone.stores[0].Swap(t.Context(), testRecord, oldTag, []byte("unfenced")) // which has passed its checks already
	expect(t, "a swap by a process that knows of one store", err, ErrChanged)
	_, err = alone.Check(t.Context())
	expect(t, "its check", err, errOneOfThree)
	f.expectWhole("two", "one")

	f.write("three")
	putBack()
	f.Vault = f.open()
	f.expectConditions(Lost, Sound, Sound)
	f.catchUp()
	f.expectWhole("one", "two", "three")
}

func TestACommandEndsAGrowthThatWasCutShortAfterAChangeOfKey(t *testing.T) {
	f, ctx := newFolders(t), t.Context()
	keys := keyOf(1)
	keys.Follow(must(keys.Rotate(Ring{}, []Holder{{Key: keys.Public()}})))
	f.Vault = must(Open(must(NewConfig("file://"+f.paths[0])), keys))
	id := must(f.Claim(ctx))
	f.write("one")
	f.Vault = f.open()
	expect(t, "enrolling", f.Enrol(ctx, func(store int) bool { return store > 0 }), nil)
	f.conditions()
	first := f.three.members[0]
	_, tag, _ := first.readLabel(ctx)
	expect(t, "beginning", first.writeLabel(ctx, tag, storeLabel{Vault: id, Born: f.three.now().born, Life: 1, Lives: [3]uint64{1, 1, 1}}), nil)
	must(f.three.makeCell(ctx, ringName))
	if record, _, err := f.open().Get(ctx, testRecord); string(record) != "one" {
		t.Errorf("the record is %q, %v", record, err)
	}
	f.expectConditions(Sound, Joins, Joins)
	f.catchUp()
	f.expectWhole("one")
}

func TestAScrubMendsEachStoreAndADrillOnlyLooks(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	expect(t, "spoiling", errors.Join(os.Remove(filepath.Join(f.paths[0], "segments/1/one")), os.WriteFile(filepath.Join(f.paths[1], "segments/1/one"), nil, 0o600)), nil)
	if stamp := must(f.Stamps(t.Context(), "segments/1/"))["segments/1/one"]; stamp.MayHold(3) {
		t.Errorf("a listing shows nothing amiss: %v", stamp)
	}
	var lacking []int
	inspecting := Inspecting(t.Context(), func(store int, _ string) { lacking = append(lacking, store) })
	for _, ctx := range []context.Context{t.Context(), inspecting, inspecting, Scrubbing(t.Context()), inspecting} {
		if data, _, err := f.Get(ctx, "segments/1/one"); string(data) != "one" {
			t.Errorf("the file is %q, %v", data, err)
		}
	}
	if slices.Sort(lacking); !slices.Equal(lacking, []int{0, 0, 1, 1}) {
		t.Errorf("these stores were found lacking: %v", lacking)
	}
}

func TestARebuildTakesNoSingleStoreOnTrust(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	f.empty(0)
	f.empty(1)
	rebuilder := f.open()
	rebuilder.id = f.three.now().seen[2].label.Vault
	_, err := rebuilder.Claim(t.Context())
	expect(t, "rebuilding", err, errHoldsRecords)
	f.empty(2)
	must(rebuilder.Claim(t.Context()))
	f.expectConditions(Sound, Sound, Sound)
	_, _, err = f.Get(t.Context(), testRecord)
	if expect(t, "reading", err, ErrNotFound); !rebuilder.Unfilled() {
		t.Error("the new vault does not ask to be filled")
	}
	f.write("two")
	f.expectWhole("two")
}

func TestThreeStoresMustBeThree(t *testing.T) {
	a, b, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	expect(t, "linking", os.Symlink(a, link), nil)
	for _, paths := range [][]string{{a, b}, {a, b, a}, {a, b, a + "/inside"}, {a, b, link}} {
		for i, path := range paths {
			paths[i] = "file://" + path
		}
		config, err := NewConfig(paths...)
		if err == nil {
			_, err = must(Open(config, keyOf(1))).Claim(t.Context())
		}
		if err == nil {
			t.Errorf("%v were taken for three stores", paths)
		}
	}
}

func TestACallTurnsToAStoreThatReturnsJustAsAnotherFallsSilent(t *testing.T) {
	f, proxies := foundBuckets(t)
	proxies[0].Set(vaulttest.Conditions{Cut: true})
	f.expectConditions(Down, Sound, Sound)
	expect(t, "writing", f.Put(t.Context(), "segments/1/one", nil), nil)
	proxies[1].Set(vaulttest.Conditions{Silent: true})
	time.AfterFunc(100*time.Millisecond, func() { proxies[0].Set(vaulttest.Conditions{}) })
	ctx, cancel := context.WithTimeout(t.Context(), stragglerTimeout)
	defer cancel()
	expect(t, "writing", f.Put(ctx, "segments/1/two", nil), nil)
}

func foundBuckets(t *testing.T) (_ *folders, proxies []*vaulttest.Proxy) {
	t.Parallel()
	server := vaulttest.MinIO(t)
	var slots Slots
	for store := range slots {
		proxies = append(proxies, vaulttest.NewProxy(t, server))
		slots[store] = Place{vaulttest.URL(proxies[store].Address, fmt.Sprint(store)), testKeys}
	}
	f := &folders{Vault: must(Open(Config{}.With(slots), keyOf(1))), t: t}
	must(f.Claim(t.Context()))
	return f, proxies
}

// Each has many writes that need the ring. All but one would rather leave its writing to another.
func TestProcessesThatLearnOfANewKeyTogetherDoNotDuelOverTheRing(t *testing.T) {
	for _, patience := range []time.Duration{0, time.Hour} {
		t.Run(patience.String(), func(t *testing.T) {
			f, proxies := foundBuckets(t)
			var slots Slots
			for store, proxy := range proxies {
				slots[store] = Place{vaulttest.URL(proxy.Address, fmt.Sprint(store)), testKeys}
				proxy.Set(vaulttest.Conditions{WriteDelay: 150 * time.Millisecond})
			}
			ring := must(f.keyring.Rotate(Ring{}, []Holder{{Key: f.keyring.Public()}}))
			var writers sync.WaitGroup
			for process := range 4 {
				keys := keyOf(1)
				keys.Follow(ring)
				keys.Defer(patience * time.Duration(process))
				vault := must(Open(Config{}.With(slots), keys))
				for range 5 {
					writers.Go(func() { expect(t, "writing", vault.Put(t.Context(), "segments/1/one", nil), nil) })
				}
			}
			writers.Wait()
		})
	}
}

func TestNoCallWaitsForASilentBucket(t *testing.T) {
	f, proxies := foundBuckets(t)
	ctx := t.Context()
	tag := must(f.Swap(ctx, testRecord, Absent, nil))
	for store, proxy := range proxies {
		f.awaitWrites()
		began := time.Now()
		proxy.Set(vaulttest.Conditions{Silent: true})
		for i := range 5 {
			name := fmt.Sprint("segments/1/", store, i)
			tag = must(f.Swap(ctx, testRecord, tag, []byte(name)))
			expect(t, "writing", f.Put(ctx, name, nil), nil)
		}
		if !f.MayStillWrite(time.Now()) || f.MayStillWrite(began) {
			t.Error("the writes that hang are not known")
		}
		proxy.Set(vaulttest.Conditions{})
		f.awaitWrites()
		f.catchUp()
	}
	for _, m := range f.three.members {
		if names := must(listAll(ctx, m.plain, "segments/1/")); len(names) != 15 {
			t.Errorf("store %d has %v", m.index+1, names)
		}
	}
}

func TestAFileWhoseWriterDiedIsNotTakenForStoredAndIsCopied(t *testing.T) {
	const name = "answers/1/half"
	for way, mend := range map[string]func(*folders) error{
		"a comparison": func(f *folders) error {
			f.Compare(time.Time{})
			f.catchUp()
			return nil
		},
		"a reading that must confirm it": func(f *folders) error {
			_, _, err := f.Get(Scrubbing(f.t.Context()), name)
			return err
		},
		"a rebuild": func(f *folders) error {
			plant(f.t, f.paths[1], name) // which no listing tells from a sound copy
			return new(Mender).Mend(f.t.Context(), f.Vault)
		},
	} {
		t.Run(way, func(t *testing.T) {
			f := foundFolders(t)
			expect(t, "writing", f.three.copyFile(t.Context(), name, nil, f.three.members[0], f.three.members[0]), nil)
			if names := must(listAll(Confirmed(Thorough(t.Context())), f, answersFolder)); len(names) > 0 {
				t.Errorf("%v pass for stored", names)
			}
			expect(t, "mending", mend(f), nil)
			_, _, err := f.Get(Inspecting(t.Context(), func(store int, _ string) { t.Errorf("store %d lacks it", store+1) }), name)
			expect(t, "inspecting", err, nil)
		})
	}
}

func TestARebuildPassesOverRecordsThatReappearedInEmptiedStores(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	f.awaitWrites()
	rebuilder := f.open()
	rebuilder.id = f.three.now().seen[2].label.Vault
	for _, path := range f.paths {
		expect(t, "emptying", errors.Join(os.Remove(filepath.Join(path, labelName)), os.Remove(filepath.Join(path, ringName))), nil)
	}
	must(rebuilder.Claim(t.Context()))
	f.Vault = rebuilder
	_, _, err := f.Get(t.Context(), testRecord)
	expect(t, "reading", err, ErrNotFound)
}

func TestAStoreThatMissedTheEndOfARebuildHasItRepeated(t *testing.T) {
	f := foundFolders(t)
	expect(t, "leaving the note", f.three.members[2].common.Put(t.Context(), unfilledName, nil), nil)
	f.Compare(time.Time{})
	if f.catchUp(); !f.Unfilled() {
		t.Error("nobody will delete the note, so every drill fails")
	}
}

func TestOneOfThreeStoresThatRefusesListingsIsNamed(t *testing.T) {
	f, proxies := foundBuckets(t)
	f.expectConditions(Sound, Sound, Sound)
	expect(t, "probing", f.ProbeListings(t.Context()), nil)
	proxies[1].Set(vaulttest.Conditions{RefuseListings: true})
	f.expectConditions(Sound, Sound, Sound)
	if err := f.ProbeListings(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "store 2:") {
		t.Errorf("the probe says %v", err)
	}
}
