package vault

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// holders are the processes of one cluster, by node.
type holders struct {
	t    *testing.T
	path string
}

func newHolders(t *testing.T) holders {
	h := holders{t, t.TempDir()}
	must(h.start(1).Claim(t.Context()))
	return h
}

// start returns the vault as a node sees it that has no catalog.
func (h holders) start(node byte) *Vault {
	return must(Open(Config{URL: "file://" + h.path}, NewKeyring(privateKey(100), privateKey(node))))
}

func holdersOf(nodes ...byte) (all []Holder) {
	for _, node := range nodes {
		all = append(all, Holder{uint32(node), NewKeyring(privateKey(100), privateKey(node)).Public()})
	}
	return all
}

func (h holders) rotate(v *Vault, ring Ring, nodes ...byte) Ring {
	ring = must(ParseRing(must(v.keyring.Rotate(ring, holdersOf(nodes...))).Encode()))
	v.keyring.Follow(ring)
	return ring
}

func (h holders) put(v *Vault, name string) {
	h.t.Helper()
	expect(h.t, "writing "+name, v.Put(h.t.Context(), name, []byte(name)), nil)
}

func (h holders) expectRead(v *Vault, name string, want error) {
	h.t.Helper()
	data, _, err := v.Get(h.t.Context(), name)
	if expect(h.t, "reading "+name, err, want); err == nil && string(data) != name {
		h.t.Errorf("%s holds %q", name, data)
	}
}

func TestAFileOpensForTheHoldersOfItsKeyOrALaterOne(t *testing.T) {
	h := newHolders(t)
	writer := h.start(1)
	h.put(writer, "a/0")
	ring := h.rotate(writer, Ring{}, 1, 2)
	h.put(writer, "a/1")
	ring = h.rotate(writer, ring, 1)
	h.put(writer, "a/2")
	expect(t, "admitting", writer.Admit(t.Context(), ring, holdersOf(4)), nil)
	for node, last := range map[byte]string{1: "a/2", 2: "a/0", 3: "a/0", 4: "a/2"} {
		for _, name := range []string{"a/0", "a/1", "a/2"} {
			h.expectRead(h.start(node), name, map[bool]error{true: ErrNoKey}[name > last])
		}
	}
}

func TestANodeWithoutTheCatalogLearnsOfANewKeyFromTheVault(t *testing.T) {
	h := newHolders(t)
	writer, cutOff, removed := h.start(1), h.start(2), h.start(3)
	h.rotate(writer, Ring{}, 1, 2)
	h.put(writer, "a/new")
	must(cutOff.SyncKeys(t.Context()))
	h.put(cutOff, "a/late")
	h.expectRead(removed, "a/late", ErrNoKey)
	expect(t, "a removed node's write", removed.Put(t.Context(), "a/old", nil), ErrNoKey)
}

func TestALostRingIsNoLostFileAndIsPutBack(t *testing.T) {
	h := newHolders(t)
	writer, path := h.start(1), filepath.Join(h.path, ringName)
	ring := h.rotate(writer, Ring{}, 1, 2)
	h.put(writer, "a/1")
	older := must(os.ReadFile(path))
	h.rotate(writer, ring, 1, 2)
	h.put(writer, "a/2")
	for _, content := range [][]byte{nil, []byte("damage"), older} {
		if expect(t, "deleting", os.Remove(path), nil); content != nil {
			expect(t, "planting", os.WriteFile(path, content, 0o600), nil)
		}
		h.expectRead(h.start(2), "a/2", errRingLost)
		must(writer.SyncKeys(t.Context()))
		h.expectRead(h.start(2), "a/2", nil)
	}
	expect(t, "emptying", os.RemoveAll(h.path), nil)
	must(writer.Claim(t.Context()))
	h.put(writer, "a/3")
	h.expectRead(h.start(2), "a/3", nil)
}

func TestDamageIsNeverTakenForAnotherKey(t *testing.T) {
	h := newHolders(t)
	writer := h.start(1)
	h.rotate(writer, Ring{}, 1)
	file := must(writer.alone.Store.(encrypted).seal(t.Context(), "file", []byte("a patient")))
	for i := range file {
		changed := slices.Clone(file)
		changed[i]--
		for _, damaged := range [][]byte{changed, slices.Clone(file[:i])} {
			_, err := writer.alone.Store.(encrypted).open(t.Context(), "file", damaged)
			expect(t, "a damaged file", err, ErrDamaged)
		}
	}
}

func TestNoNodeWritesUnderAKeyThatARemovedOneChose(t *testing.T) {
	for _, isAppended := range []bool{false, true} {
		h := newHolders(t)
		writer, removed := h.start(1), h.start(3)
		base := h.rotate(writer, Ring{}, 1, 2)
		if !isAppended {
			base = must(Ring{}.next(nil, nil))
		}
		forged := must(base.next(make([]byte, keyBytes), holdersOf(1, 2, 3)))
		expect(t, "planting", removed.common().Put(t.Context(), ringName, forged.Encode()), nil)
		if writer.Put(t.Context(), "a/file", nil) == nil {
			t.Errorf("a file was written beside a forged ring; appended: %v", isAppended)
		}
	}
}
