package register

import (
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var seeds = flag.Uint64("seeds", 1500, "how many orders of events to try")

// A world runs processes one call to a store at a time, in an order that its seed chooses.
type world struct {
	random *rand.Rand
	stores [Stores]struct {
		file   []byte
		life   uint64
		isLost bool
		isDown bool
	}
	failureRate   float64
	reads, writes int
	tasks         []func() (struct{}, bool)
	yield         func(struct{}) bool // of the task that runs
}

func newWorld(seed uint64) *world { return &world{random: rand.New(rand.NewPCG(seed, 0))} }

func (w *world) start(task func()) {
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		w.yield = yield
		task()
	})
	w.tasks = append(w.tasks, next)
}

func (w *world) pause() {
	yield := w.yield
	yield(struct{}{})
	w.yield = yield
}

func (w *world) linger(most int) {
	for range w.random.IntN(most) {
		w.pause()
	}
}

func (w *world) run(tasks ...func()) {
	for _, task := range tasks {
		w.start(task)
	}
	for len(w.tasks) > 0 {
		i := w.random.IntN(len(w.tasks))
		if _, goesOn := w.tasks[i](); !goesOn {
			w.tasks = slices.Delete(w.tasks, i, i+1)
		}
	}
}

// A process is an Env, with a Register and a memory of each cell.
type process struct {
	*world
	Register
	recalled    [Stores][]byte
	isUnanimous bool
}

var errDown = errors.New("the store is down")

func (p *process) IsUnanimous() bool { return p.isUnanimous }
func (p *process) Random() uint64    { return p.random.Uint64() }
func (p *process) Pause(int) error   { p.linger(40); return nil }

func (p *process) Ask(_ Manner, visit func(int, File) (Cell, error)) ([]Reply, error) {
	var replies []Reply
	var failures []error
	for store := range p.stores {
		p.start(func() {
			cell, err := Cell{}, errDown
			if !p.stores[store].isLost {
				cell, err = visit(store, file{p, store})
			}
			if err != nil {
				failures = append(failures, err)
			} else {
				replies = append(replies, Reply{store, cell})
			}
		})
	}
	needed := Majority
	if p.isUnanimous {
		needed = Stores
	}
	for len(replies) < needed && len(failures) <= Stores-needed {
		p.pause()
	}
	if len(replies) < needed {
		return nil, errors.Join(failures...)
	}
	return slices.Clone(replies), nil
}

type file struct {
	*process
	store int
}

// call has a store take a request. Either the request or its reply may be slow, or be lost.
func (f file) call(take func() error) error {
	delay := []int{2, 2, 2, 60}[f.random.IntN(4)]
	if f.linger(delay); f.stores[f.store].isDown || f.random.Float64() < f.failureRate {
		return errDown
	}
	err := take()
	if f.linger(delay); f.random.Float64() < f.failureRate {
		return errDown
	}
	return err
}

func (f file) Read() (cell Cell, version string, err error) {
	f.reads++
	err = f.call(func() (err error) {
		store := f.stores[f.store]
		if store.file == nil && store.isLost { // as its label shows
			return errDown
		} else if store.file == nil {
			cell.Marks[f.store].Life = store.life
			return nil
		}
		f.recalled[f.store], version = store.file, string(store.file)
		cell, err = Decode(store.file)
		return err
	})
	return cell, version, err
}

func (f file) Recall() (Cell, string, bool) {
	cell, err := Decode(f.recalled[f.store])
	return cell, string(f.recalled[f.store]), err == nil
}

func (f file) Swap(version string, next Cell) error {
	f.writes++
	return f.call(func() error {
		if string(f.stores[f.store].file) != version {
			return ErrChanged
		}
		f.stores[f.store].file, f.recalled[f.store] = next.Encode(), next.Encode()
		return nil
	})
}

func (f file) Vouch(life uint64) error {
	return f.call(func() error {
		if store := f.stores[f.store]; store.isLost || store.life != life {
			return errDown
		}
		return nil
	})
}

// revive is what package vault does for a lost store.
func (w *world) revive(store int) {
	for mender := (&process{world: w}); w.stores[store].isLost; {
		w.stores[store].life++
		if cell, err := mender.Revive(mender, store, w.stores[store].life); err == nil {
			w.linger(20)
			w.stores[store].file, w.stores[store].isLost = cell.Encode(), false
		}
	}
}

// Each writer appends to what it has read, so every value that anybody is told of must begin the longest one.
func TestRivalsSeeOneHistoryThoughAStoreIsEmptied(t *testing.T) {
	var swaps int
	for seed := range *seeds {
		w, longest := newWorld(seed), ""
		w.failureRate = []float64{0, 0.05, 0.2}[seed%3]
		told := func(value, atLeast string) {
			if len(value) < len(atLeast) || !strings.HasPrefix(value, longest) && !strings.HasPrefix(longest, value) {
				t.Errorf("seed %d: %q was told after %q, and beside %q", seed, value, atLeast, longest)
			}
			longest = max(longest, value)
		}
		client := func(name string, writes int) func() {
			return func() {
				p := &process{world: w}
				for try := range 5 {
					before := longest
					value, err := p.Read(p)
					if err == nil {
						told(string(value.Data), before)
					}
					for i := 0; i < writes && err == nil; i++ {
						value.Data = fmt.Append(slices.Clone(value.Data), name, try, i)
						if value.Tag, err = p.Swap(p, value.Tag, value.Data); err == nil {
							told(string(value.Data), "")
							swaps++
						}
					}
				}
			}
		}
		w.run(client("a", 3), client("b", 1), client("reader", 0), func() {
			for range 2 {
				w.linger(300)
				store := w.random.IntN(Stores)
				w.stores[store].file, w.stores[store].isLost = nil, true
				w.revive(store)
			}
		})
	}
	if swaps < 5000 {
		t.Errorf("only %d swaps succeeded", swaps)
	}
}

// write has a process replace the value.
func (p *process) write(t *testing.T, data string) {
	p.run(func() {
		value, err := p.Read(p)
		if err == nil {
			_, err = p.Swap(p, value.Tag, []byte(data))
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestASteadyWriterMakesOneCallToEachStoreAndAReaderDoesNotDisturbIt(t *testing.T) {
	w := newWorld(1)
	writer, reader := &process{world: w}, &process{world: w}
	writer.write(t, "first")
	writer.write(t, "second") // all three cells are now as it recalls them
	for _, down := range []bool{false, true} {
		var value Value
		w.stores[0].isDown = down
		w.run(func() { value, _ = reader.Read(reader) })
		w.reads, w.writes = 0, 0
		var err error
		if w.run(func() { _, err = writer.Swap(writer, value.Tag, nil) }); err != nil || w.reads != 0 || w.writes != Stores {
			t.Errorf("a swap took %d readings and %d writes, and gave %v", w.reads, w.writes, err)
		}
	}
}

func TestAStoreThatWasRolledBackIsNotBelievedBesideOneThatLags(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed)
		writer, restorer := &process{world: w}, &process{world: w}
		writer.write(t, "old")
		backup := w.stores[2].file
		writer.write(t, "later")
		writer.write(t, "later still")
		w.stores[0].isDown = true
		writer.write(t, "newest")
		w.stores[0].isDown, w.stores[1].isDown, w.stores[2].file = false, true, backup
		w.run(func() {
			if value, err := restorer.Read(restorer); !errors.Is(err, ErrOld) {
				t.Errorf("seed %d: read %q, %v", seed, value.Data, err)
			}
			w.stores[1].isDown = false
			if value, err := restorer.Read(restorer); string(value.Data) != "newest" {
				t.Errorf("seed %d: with all in reach, read %q, %v", seed, value.Data, err)
			}
		})
	}
}

// A rival has been promised a higher ballot at one store, which the other two could outvote.
func TestAUnanimousCallLeavesItsValueInEveryStore(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed)
		restorer := &process{world: w}
		restorer.write(t, "old")
		for _, want := range []string{"order", "claim"} {
			cell, _ := Decode(w.stores[0].file)
			cell.Promised.Round += 5
			w.stores[0].file, restorer.isUnanimous = cell.Encode(), true
			restorer.write(t, want)
			for store := range w.stores {
				if cell, _ := Decode(w.stores[store].file); string(cell.Data) != want {
					t.Errorf("seed %d: store %d has %q, and not %q", seed, store, cell.Data, want)
				}
			}
		}
	}
}

// A writer has store 2's promise beside store 1's, and has seen no value. Store 0 alone has a value of an older ballot.
func TestARevivedStoreKeepsAPromiseAndCastsNoVoteAgainstIt(t *testing.T) {
	for seed := range uint64(20) {
		w, older, promised := newWorld(seed), Ballot{Round: 1}, Ballot{Round: 2}
		w.stores[0].file = Cell{Promised: older, Value: Value{Proposal: Proposal{1, older, 1}}}.Encode()
		w.stores[1].file, w.stores[2].isLost = Cell{Promised: promised}.Encode(), true
		w.run(func() { w.revive(2) })
		revived, _ := Decode(w.stores[2].file)
		if revived.Promised.compare(promised) < 0 || revived.Ballot == older {
			t.Errorf("seed %d: the store is revived with %+v", seed, revived)
		}
	}
}
