package simulation

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/vault/register"
)

// RunWithThreeStores is RunWithVault with each group's record in a register over three stores.
// One store at a time is down, emptied or rolled back, from the start through the disaster.
func RunWithThreeStores(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.vault = w.drawVault()
		w.useThreeStores()
		w.withDrawnVault()
	})
}

func (w *world) useThreeStores() {
	w.vault.three = &threeStores{world: w, down: noStore, lost: noStore, memories: map[*node]map[string]*registerMemory{}}
	for store := range w.vault.three.cells {
		w.vault.three.cells[store] = map[string]string{}
	}
	w.vault.three.strikeLater()
}

// threeStores has the records. The other files stay in the vault, since they never change.
type threeStores struct {
	world      *world
	cells      [register.Stores]map[string]string // the content is its own version
	lives      [register.Stores]uint64
	down, lost int
	memories   map[*node]map[string]*registerMemory // an operator's commands are under nil
}

const noStore = -1

type registerMemory struct {
	register.Register
	recalled [register.Stores]string
}

// hasRegister reports whether a file is a record in three stores.
func (v *vault) hasRegister(name string) bool {
	return v.three != nil && strings.HasSuffix(name, "/record")
}

// A registerCall is the register.Env of one call by a node, or by an operator, whose calls do not fail.
type registerCall struct {
	*threeStores
	*registerMemory
	name string
	node *node
}

func (t *threeStores) callBy(n *node, name string) registerCall {
	if n == nil || t.memories[n] == nil || t.world.chance(0.01) { // as in a new process
		t.memories[n] = map[string]*registerMemory{}
	}
	if t.memories[n][name] == nil {
		t.memories[n][name] = new(registerMemory)
	}
	return registerCall{t, t.memories[n][name], name, n}
}

func (c registerCall) get() ([]byte, string, error) {
	value, err := c.Read(c)
	if err != nil || value.Tag == 0 {
		return nil, "", err
	}
	return value.Data, strconv.FormatUint(uint64(value.Tag), 10), nil
}

func (c registerCall) swap(old string, data []byte) (string, error) {
	number, _ := strconv.ParseUint(old, 10, 64) // no tag is 0
	tag, err := c.Swap(c, register.Tag(number), data)
	return strconv.FormatUint(uint64(tag), 10), err
}

func (c registerCall) IsUnanimous() bool { return false } // as if each restore gave up the store at fault
func (c registerCall) Random() uint64    { return c.world.random.Uint64() }
func (c registerCall) Pause(int) error   { return nil }

func (c registerCall) Ask(manner register.Manner, visit func(int, register.File) (register.Cell, error)) (replies []register.Reply, _ error) {
	w := c.world
	for _, store := range w.random.Perm(register.Stores) {
		ask := func() (register.Cell, error) {
			if store == c.down || store == c.lost || c.node != nil && (vaultLink{c.node}).isDown() {
				return register.Cell{}, errVault
			}
			cell, err := visit(store, cellFile{c, store})
			if errors.Is(err, register.ErrOld) && c.lost == noStore {
				w.count("vault: a store is found old")
				c.lost = store
			}
			return cell, err
		}
		if len(replies) == register.Majority && manner.Wait == register.NoWait && c.node != nil {
			w.after(w.between(0, pick(w.random, 5*time.Millisecond, 200*time.Millisecond)), func() { _, _ = ask() }) // nobody waits for it
		} else if cell, err := ask(); err == nil {
			replies = append(replies, register.Reply{Store: store, Cell: cell})
		}
	}
	if len(replies) < register.Majority {
		return nil, errVault
	}
	return replies, nil
}

// cellFile is a register.File.
type cellFile struct {
	call  registerCall
	store int
}

func (f cellFile) Read() (cell register.Cell, version string, err error) {
	if w := f.call.world; f.call.node != nil && w.vault.flaky > 0 && w.chance(0.1) {
		return cell, "", errVault
	}
	if version = f.call.cells[f.store][f.call.name]; version == "" {
		cell.Marks[f.store].Life = f.call.lives[f.store]
		return cell, "", nil
	}
	f.call.recalled[f.store] = version
	cell, err = register.Decode([]byte(version))
	return cell, version, err
}

func (f cellFile) Recall() (register.Cell, string, bool) {
	cell, err := register.Decode([]byte(f.call.recalled[f.store]))
	return cell, f.call.recalled[f.store], err == nil
}

func (f cellFile) Swap(version string, next register.Cell) error {
	content := string(next.Encode())
	apply := func() error {
		if f.call.cells[f.store][f.call.name] != version {
			return register.ErrChanged
		}
		f.call.cells[f.store][f.call.name], f.call.recalled[f.store] = content, content
		return nil
	}
	if f.call.node == nil {
		return apply()
	}
	return vaultLink{f.call.node}.write(apply)
}

// Vouch has nothing to do, since a lost store gets no call, and a revival writes every cell.
func (cellFile) Vouch(uint64) error { return nil }

// strikeLater harms one store, mends it, and begins again.
func (t *threeStores) strikeLater() {
	w, store := t.world, t.world.random.IntN(register.Stores)
	backup := maps.Clone(t.cells[store])
	w.after(w.between(0, 3*time.Second), func() {
		switch w.random.IntN(3) {
		case 0:
			w.count("fault: a store is down")
			t.down = store
		case 1:
			w.count("fault: a store is emptied")
			t.cells[store], t.lost = map[string]string{}, store
		default:
			w.count("fault: a store is rolled back")
			t.spread() // no other may lag behind the backup, which would be a second fault
			t.cells[store] = backup
		}
		w.after(w.between(0, 5*time.Second), func() {
			t.down = noStore
			t.spread()
			t.revive()
			t.strikeLater()
		})
	})
}

func (t *threeStores) names() (names []string) {
	for _, cells := range t.cells {
		names = slices.AppendSeq(names, maps.Keys(cells))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (t *threeStores) spread() {
	for _, name := range t.names() {
		call := t.callBy(nil, name)
		if err := call.Spread(call); err != nil {
			failf("%s cannot be read: %v", name, err)
		}
	}
}

func (t *threeStores) revive() {
	if t.lost == noStore {
		return
	}
	t.lives[t.lost]++
	for _, name := range t.names() {
		call := t.callBy(nil, name)
		t.cells[t.lost][name] = string(must(call.Revive(call, t.lost, t.lives[t.lost])).Encode())
	}
	t.lost = noStore
}
