package vault

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Real Vaults run here on simulated stores and a simulated clock. A vault of one grows to three while processes write rows, and answers of any age. Calls fail,
// land after they have failed, and land twice. Processes die, and stores go down, are emptied, rolled back and replaced.
// Whenever every process calls all stores sound, each two of them must have all that was confirmed.
//
// A seed fixes the order of the events, but not how goroutines that wake at the same moment interleave.

var (
	simulatedSeeds = flag.Int("seeds", 12, "how many histories of three stores to simulate")
	firstSeed      = flag.Int("first-seed", 1, "the first of them")
)

func TestAnyOneOfThreeSoundStoresCanBeLost(t *testing.T) {
	withBatchesOf(t, 100)
	for seed := *firstSeed; seed < *firstSeed+*simulatedSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			onOneThread(t, func(t *testing.T) { simulate(t, uint64(seed)) })
		})
	}
}

// onOneThread runs a test on a simulated clock, whose timers crash the race detector if they fire on two threads at once.
func onOneThread(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

const (
	simulatedProcesses = 2
	latestLanding      = 15 * time.Second
	// healingTime is far more than any catch-up takes here.
	healingTime = 30 * time.Minute
)

type dice struct {
	mutex sync.Mutex
	rand  *rand.Rand
}

func (d *dice) below(n int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.rand.IntN(n)
}

func (d *dice) upTo(most time.Duration) time.Duration { return time.Duration(d.below(int(most))) }

type simulatedStore struct {
	*Memory
	isDown atomic.Bool
}

func (s *simulatedStore) snapshot() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.files)
}

func (s *simulatedStore) become(files map[string][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = maps.Clone(files)
}

// A wire is one process's way to one store. Its listings are atomic, and only slow.
type wire struct {
	*simulatedStore
	world *world
	alive context.Context
}

var errSimulated = errors.New("a simulated failure")

func (w wire) travel(ctx context.Context) error {
	delay := time.Millisecond + w.world.calls.upTo(40*time.Millisecond)
	if w.world.calls.below(100) == 0 {
		delay += w.world.calls.upTo(3 * time.Second)
	}
	if !sleep(ctx, delay) || w.alive.Err() != nil || w.isDown.Load() || w.world.calls.below(100) == 0 {
		return errSimulated
	}
	return nil
}

func (w wire) write(ctx context.Context, apply func(context.Context) error) error {
	if err := w.travel(ctx); err != nil {
		return err
	}
	later := func() { time.AfterFunc(w.world.calls.upTo(latestLanding), func() { _ = apply(context.Background()) }) }
	switch w.world.calls.below(100) {
	case 0:
		later()
		return errSimulated
	case 1:
		later()
	}
	err := apply(context.Background())
	if lost := w.travel(ctx); lost != nil {
		return lost
	}
	return err
}

func (w wire) Put(ctx context.Context, name string, data []byte) error {
	return w.write(ctx, func(ctx context.Context) error { return w.Memory.Put(ctx, name, data) })
}

func (w wire) Delete(ctx context.Context, name string) error {
	return w.write(ctx, func(ctx context.Context) error { return w.Memory.Delete(ctx, name) })
}

func (w wire) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	err := w.write(ctx, func(ctx context.Context) error {
		_, err := w.Memory.Swap(ctx, name, old, data)
		return err
	})
	if err != nil {
		return Absent, err
	}
	return tagOf(data), nil
}

func (w wire) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	if err := w.travel(ctx); err != nil {
		return nil, Absent, err
	}
	return w.Memory.Get(ctx, name)
}

func (w wire) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() ([]string, error) {
		if err := w.travel(ctx); err != nil {
			return nil, err
		}
		names, err := listAll(ctx, w.Memory, prefix)
		return names, cmp.Or(err, w.travel(ctx))
	})
}

func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type process struct {
	*Vault
	kill func()
}

// A world's events and checks are for one goroutine.
type world struct {
	t             *testing.T
	events, calls dice
	id            string
	stores        []*simulatedStore
	processes     [simulatedProcesses]process
	running       sync.WaitGroup
	history       []string

	mutex sync.Mutex
	// files has each one that was confirmed, and that nobody has tried to delete.
	files   map[string]bool
	records [simulatedProcesses]int // the last that was confirmed
	written int
}

func (w *world) open(alive context.Context, stores []*simulatedStore) *Vault {
	var wires []Store
	for _, store := range stores {
		wires = append(wires, wire{store, w, alive})
	}
	return newVault(wires, w.id, keyOf(1))
}

// start replaces a process, which dies at once, with one that does what a node does.
func (w *world) start(index int) {
	if old := w.processes[index]; old.Vault != nil {
		old.kill()
	}
	alive, kill := context.WithCancel(context.Background())
	v := w.open(alive, w.stores)
	v.Narrow()
	v.Compare(time.Now())
	w.processes[index] = process{v, kill}
	every := func(pause time.Duration, do func(context.Context)) {
		w.running.Go(func() {
			for sleep(alive, pause) {
				ctx, cancel := context.WithTimeout(alive, time.Minute)
				do(ctx)
				cancel()
			}
		})
	}
	every(time.Second, func(ctx context.Context) { _, _ = v.Check(ctx) })
	every(250*time.Millisecond, func(ctx context.Context) { _ = v.Publish(ctx) })
	every(400*time.Millisecond, func(ctx context.Context) { w.writeFile(ctx, v) })
	every(900*time.Millisecond, func(ctx context.Context) { w.writeRecord(ctx, v, index) })
	every(time.Second+time.Duration(index)*40*time.Second, func(ctx context.Context) { // seldom do two think that they lead
		_, _ = v.CatchUp(ctx, Care{func(int) bool { return true }, func(ctx context.Context) error { return w.backfill(ctx, v) }})
	})
}

func (w *world) confirmed() ([]string, [simulatedProcesses]int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Sorted(maps.Keys(w.files)), w.records
}

func (w *world) writeFile(ctx context.Context, v *Vault) {
	const mostFiles = 150
	w.mutex.Lock()
	w.written++
	name, old := fmt.Sprintf("segments/1/%06d", w.written), ""
	if w.written%4 == 0 {
		name = answerAt(time.Now().Add(-w.calls.upTo(time.Second<<w.calls.below(24))), w.written)
	} else if rows := slices.DeleteFunc(slices.Collect(maps.Keys(w.files)), func(name string) bool { return !mayBeDeleted(name) }); len(rows) > mostFiles {
		old = slices.Min(rows)
		delete(w.files, old)
	}
	w.mutex.Unlock()
	if old != "" {
		_ = v.Delete(ctx, old)
	}
	if v.Put(ctx, name, []byte(name)) == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.files[name] = true
	}
}

func recordOf(index int) string { return fmt.Sprintf("groups/%d/record", index) }

func (w *world) writeRecord(ctx context.Context, v *Vault, index int) {
	_, least := w.confirmed()
	data, tag, err := v.Get(ctx, recordOf(index))
	if err != nil && !errors.Is(err, ErrNotFound) {
		return
	}
	count, unread := strconv.Atoi(string(data))
	if unread != nil && err == nil { // a cell, to a process that knows of one store
		return
	} else if count < least[index] {
		w.t.Errorf("record %d went back from %d to %d", index, least[index], count)
	}
	if _, err := v.Swap(ctx, recordOf(index), tag, []byte(strconv.Itoa(count+1))); err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.records[index] = max(w.records[index], count+1)
	}
}

func (w *world) backfill(ctx context.Context, v *Vault) error {
	names, _ := w.confirmed()
	for _, name := range names {
		if err := v.Put(ctx, name, []byte(name)); err != nil {
			return err
		}
	}
	return nil
}

// allAre reports whether each process finds each of three stores in one of some conditions.
func (w *world) allAre(conditions ...Condition) bool {
	return !slices.ContainsFunc(w.processes[:], func(p process) bool {
		states := p.Stores()
		return states == nil || slices.ContainsFunc(states, func(state StoreState) bool { return !slices.Contains(conditions, state.Condition) })
	})
}

func (w *world) note(format string, args ...any) {
	w.history = append(w.history, time.Now().Format(time.TimeOnly+" ")+fmt.Sprintf(format, args...))
}

func (w *world) await(what string, passes func() bool) {
	for began := time.Now(); !passes(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > healingTime {
			w.t.Fatalf("%s never came: the stores are %v and %v", what, w.processes[0].Stores(), w.processes[1].Stores())
		}
	}
}

// check reads each two stores as a restore would.
func (w *world) check() {
	names, records := w.confirmed()
	var snapshots []map[string][]byte
	for _, store := range w.stores {
		snapshots = append(snapshots, store.snapshot())
	}
	stillKept, _ := w.confirmed()
	names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(stillKept, name) })
	for lost := range w.stores {
		var stores []Store
		for _, files := range snapshots {
			stores = append(stores, &Memory{files: maps.Clone(files)})
		}
		stores[lost] = NewMemory()
		v := newVault(stores, "", keyOf(1))
		listed, err := listAll(w.t.Context(), v, "")
		for _, name := range names {
			if _, isListed := slices.BinarySearch(listed, name); !isListed {
				w.t.Fatalf("at %s, without store %d, %s is lost: %v", time.Now().Format(time.TimeOnly), lost+1, name, err)
			}
		}
		for index, least := range records {
			data, _, err := v.Get(w.t.Context(), recordOf(index))
			if count, _ := strconv.Atoi(string(data)); count < least {
				w.t.Fatalf("without store %d, record %d is %q, and not %d: %v", lost+1, index, data, least, err)
			}
		}
	}
}

// heal waits until the status is healthy, and holds it to that.
func (w *world) heal() {
	w.await("health", func() bool { return w.allAre(Sound) })
	w.check()
}

// mayCrash lets some time pass, in which a process may die.
func (w *world) mayCrash(most time.Duration) {
	time.Sleep(w.events.upTo(most))
	if index := w.events.below(2 * simulatedProcesses); index < simulatedProcesses {
		w.note("process %d dies", index)
		w.start(index)
	}
}

// change gives the vault new stores. The processes hear of that one by one.
func (w *world) change(isNew func(int) bool) {
	stores := make([]*simulatedStore, 3)
	for index := range stores {
		if stores[index] = (&simulatedStore{Memory: NewMemory()}); !isNew(index) {
			stores[index] = w.stores[index]
		}
	}
	w.await("an order", func() bool { return w.open(w.t.Context(), stores).Enrol(w.t.Context(), isNew) == nil })
	w.stores = stores
	for index := range w.processes {
		w.start(index)
		time.Sleep(w.events.upTo(6 * time.Second))
	}
}

func (w *world) replace(store int) {
	w.note("store %d is replaced", store+1)
	w.stores[store].isDown.Store(true)
	w.change(func(each int) bool { return each == store })
}

// strike gives a store other files, and returns once that has been noticed.
func (w *world) strike(store int, files map[string][]byte) {
	w.note("store %d is left with %d files", store+1, len(files))
	w.stores[store].become(files)
	w.await("a notice", func() bool { return !w.allAre(Sound, Behind, Joins, Down) })
}

func (w *world) counts(store int) bool {
	label, _, _ := readLabel(w.t.Context(), encrypted{w.stores[store].Memory, firstKey(keyOf(1).first)}, "")
	return label.Life > 0
}

func (w *world) grow() {
	w.note("the vault grows")
	w.change(func(store int) bool { return store > 0 })
	switch w.events.below(4) {
	case 0: // a new store fails for good at any step
		time.Sleep(w.events.upTo(4 * time.Second))
		store := 1 + w.events.below(2)
		w.await("a moment with no other store lost", func() bool { return !w.counts(store) || w.counts(3-store) })
		w.replace(store)
	case 1: // the first is lost as soon as the status says that it may be
		w.await("growth", func() bool { return w.allAre(Sound, Behind) })
		w.strike(0, map[string][]byte{})
	default:
		w.mayCrash(5 * time.Second)
	}
}

func (w *world) disturb() {
	store := w.events.below(len(w.stores))
	switch w.events.below(5) {
	case 0:
		w.strike(store, map[string][]byte{})
	case 1:
		backup := w.stores[store].snapshot()
		time.Sleep(2 * latestLanding)
		w.heal()
		w.strike(store, backup)
	case 2:
		w.replace(store)
	default:
		w.note("store %d is down", store+1)
		w.stores[store].isDown.Store(true)
		w.mayCrash(20 * time.Second)
		w.stores[store].isDown.Store(false)
	}
	w.mayCrash(8 * time.Second)
}

func simulate(t *testing.T, seed uint64) {
	w := &world{t: t, files: map[string]bool{}, stores: []*simulatedStore{{Memory: NewMemory()}}}
	w.events.rand, w.calls.rand = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	w.id = must(newVault([]Store{w.stores[0].Memory}, "", keyOf(1)).Claim(t.Context()))
	defer func() {
		for _, p := range w.processes {
			p.kill()
		}
		w.running.Wait()
		if time.Sleep(time.Minute); t.Failed() {
			t.Log(strings.Join(w.history, "\n"))
		}
	}()
	for index := range w.processes {
		w.start(index)
	}
	time.Sleep(5 * time.Second)
	w.grow()
	for range 6 {
		w.heal()
		w.disturb()
	}
	w.heal()
}
