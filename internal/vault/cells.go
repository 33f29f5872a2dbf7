package vault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"ration/internal/vault/register"
)

// This file runs package register on real stores.

// isRegister reports whether a file may be swapped in a vault of three.
func isRegister(name string) bool {
	return name == ringName || strings.HasPrefix(name, recordsFolder) && strings.HasSuffix(name, "/record") && copiedName.MatchString(name)
}

// recordsFolder has all registers but the ring.
const recordsFolder = "groups/"

// registers has a process's memory of each register, since the vault was born.
type registers struct {
	mutex  sync.Mutex
	born   int64
	byName map[string]*sharedRegister
}

type sharedRegister struct {
	register.Register
	lanes [register.Stores]lane
}

func (r *registers) of(name string, now standing) *sharedRegister {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.born > r.born || r.byName == nil {
		r.born, r.byName = now.born, map[string]*sharedRegister{}
	}
	if r.byName[name] == nil {
		r.byName[name] = new(sharedRegister)
	}
	for store, life := range now.lives {
		r.byName[name].Demand(store, life)
	}
	return r.byName[name]
}

// An operation is the register.Env of one call.
type operation struct {
	ctx  context.Context
	trio *trio
	name string
	*sharedRegister
	born      int64
	lastRound time.Duration
}

func (t *trio) operate(ctx context.Context, name string) (*operation, error) {
	now, err := t.majority(ctx)
	if err != nil {
		return nil, err
	}
	return &operation{ctx, t, name, t.registers.of(name, now), now.born, 0}, nil
}

func (t *trio) readRegister(ctx context.Context, name string) ([]byte, Tag, error) {
	o, err := t.operate(ctx, name)
	if err != nil {
		return nil, Absent, err
	}
	value, err := o.Read(o)
	if err == nil && value.Tag == 0 {
		err = ErrNotFound
	}
	if err != nil {
		return nil, Absent, err
	}
	return append([]byte{}, value.Data...), tagOfRegister(value.Tag), nil
}

func (t *trio) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	if !isRegister(name) {
		return Absent, errors.New(name + " cannot be swapped in a vault of three stores")
	}
	number, err := strconv.ParseUint(old.String(), 16, 64)
	if err != nil && old != Absent { // it is from before the vault grew
		return Absent, ErrChanged
	}
	o, err := t.operate(ctx, name)
	if err != nil {
		return Absent, err
	}
	if old == Absent {
		number = 0
	}
	tag, err := o.Swap(o, register.Tag(number), append([]byte{}, data...))
	if err != nil {
		return Absent, err
	}
	return tagOfRegister(tag), nil
}

func (o *operation) IsUnanimous() bool { return isUnanimous(o.ctx) }

func (*operation) Random() uint64 { return rand.Uint64() }

// Pause goes by the time of a round, since a rival needs two or three of those to finish.
func (o *operation) Pause(losses int) error {
	const leastRound, longestRound, mostDoublings = 2 * time.Millisecond, time.Second, 5
	select {
	case <-time.After(rand.N(min(max(o.lastRound, leastRound), longestRound) << min(losses, mostDoublings))):
		return nil
	case <-o.ctx.Done():
		return o.ctx.Err()
	}
}

// coldTime is how long a process's first connection to a store may take.
const coldTime = 3 * time.Second

func (o *operation) patienceFor(wait register.Wait) time.Duration {
	switch wait {
	case register.LongWait:
		return max(2*grace, coldTime-time.Since(o.trio.now().firstRun))
	case register.ShortWait:
		return grace
	}
	return 0
}

func (o *operation) Ask(manner register.Manner, visit func(int, register.File) (register.Cell, error)) ([]register.Reply, error) {
	how, over := fanOut{patience: o.patienceFor(manner.Wait)}, make(chan struct{})
	defer close(over)
	defer func(began time.Time) { o.lastRound = time.Since(began) }(time.Now())
	if manner.Leads {
		how.ended = func(store int, err error) {
			if now := o.trio.now(); err != nil && now.unreachable(store) != nil {
				o.trio.missed[store].add(noAnswers)
			}
		}
	}
	outcomes, err := callAll(o.ctx, o.trio, how, func(ctx context.Context, m *member) (register.Cell, error) {
		lane, before := &o.lanes[m.index], o.trio.now()
		if before.born != o.born {
			return register.Cell{}, errRebuilt
		}
		if manner.Leads {
			leave, err := lane.enter(ctx, over)
			if err != nil {
				return register.Cell{}, err
			}
			defer leave()
		}
		cell, err := visit(m.index, cellFile{ctx, o, m, lane})
		if errors.Is(err, register.ErrOld) || errors.Is(err, errCellDamaged) {
			o.trio.doubt(m.index, before)
		}
		return cell, o.trio.watchFor(err)
	})
	if err == nil {
		err = checkNeeded(o.ctx, o.trio.now(), outcomes)
	}
	var replies []register.Reply
	for _, each := range outcomes {
		if each.err == nil {
			replies = append(replies, register.Reply{Store: each.store, Cell: each.value})
		}
	}
	return replies, err
}

const (
	// A write waits for the one before it for at most lanePatience, since that one may hang.
	lanePatience = 500 * time.Millisecond
	// recallTime bounds how long a cell is taken to exist without being read. MinIO lets a swap create one.
	recallTime = 5 * time.Second
)

// A lane has one process's writes of one cell take turns, since of two that overlap one would fail. Of those that no round
// needs, only the newest waits, so a slow store skips values and never falls far behind.
type lane struct {
	mutex   sync.Mutex
	running chan struct{} // is closed when the last write that began ends
	waiting chan struct{} // is closed when a newer write comes

	cell    register.Cell
	version Tag
	seenAt  time.Time
}

var errOvertaken = errors.New("a later write has taken this one's place")

// enter waits for a write's turn. Over is closed once nobody waits for its round.
func (l *lane) enter(ctx context.Context, over <-chan struct{}) (leave func(), _ error) {
	l.mutex.Lock()
	if l.waiting != nil {
		close(l.waiting)
	}
	overtaken, running := make(chan struct{}), l.running
	l.waiting = overtaken
	l.mutex.Unlock()
	var needless <-chan struct{}
	for impatient := time.After(lanePatience); running != nil; {
		select {
		case <-running:
			running = nil
		case <-impatient:
			running = nil
		case <-overtaken:
			overtaken, needless = nil, over
		case <-needless:
			return nil, errOvertaken
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ended := make(chan struct{})
	l.running = ended
	return func() { close(ended) }, nil
}

func (f cellFile) remember(cell register.Cell, version Tag, began time.Time) {
	l := f.lane
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !cell.IsBefore(l.cell, f.store.index) {
		l.cell, l.version, l.seenAt = cell, version, began
	}
}

// cellFile is a register.File.
type cellFile struct {
	ctx context.Context
	*operation
	store *member
	lane  *lane
}

// errCellDamaged is not ErrDamaged, which would say that the whole register is lost.
var errCellDamaged = errors.New("its copy of a record is damaged")

func (f cellFile) Recall() (register.Cell, string, bool) {
	f.lane.mutex.Lock()
	defer f.lane.mutex.Unlock()
	return f.lane.cell, f.lane.version.String(), time.Since(f.lane.seenAt) < recallTime
}

func (f cellFile) Read() (register.Cell, string, error) {
	began := time.Now()
	cell, version, err := f.trio.readCell(f.ctx, f.store, f.name)
	if errors.Is(err, ErrNotFound) { // and not because the store was emptied a moment ago
		seen := f.trio.look(f.ctx, f.store)
		if err = seen.err; err == nil && seen.label.Born != f.born {
			err = errRebuilt
		}
		for store, life := range seen.label.Lives {
			cell.Marks[store].Life = life
		}
		cell.Marks[f.store.index].Life = seen.label.Life
	}
	if err == nil {
		f.remember(cell, version, began)
	}
	return cell, version.String(), err
}

func (f cellFile) Swap(old string, next register.Cell) error {
	began := time.Now()
	version, err := f.trio.swapCell(knownToExist(f.ctx), f.store, f.name, ParseTag(old), next)
	if err == nil {
		f.remember(next, version, began)
	}
	return err
}

func (f cellFile) Vouch(life uint64) error {
	seen := f.trio.look(f.ctx, f.store)
	if seen.err == nil && (seen.label.Born != f.born || seen.label.Life != life) {
		return errCatchingUp
	}
	return seen.err
}

// readCell returns a damaged cell's Tag too.
func (t *trio) readCell(ctx context.Context, m *member, name string) (cell register.Cell, _ Tag, _ error) {
	data, tag, err := t.getFrom(ctx, m, name)
	if err == nil {
		cell, err = register.Decode(data)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, register.ErrNoCell) {
		err = fmt.Errorf("%w: %s", errCellDamaged, name)
	}
	return cell, tag, err
}

func (t *trio) swapCell(ctx context.Context, m *member, name string, old Tag, cell register.Cell) (Tag, error) {
	file, err := t.boxFor(name).seal(ctx, name, cell.Encode())
	if err != nil {
		return Absent, err
	}
	return m.plain.Swap(ctx, name, old, file)
}
