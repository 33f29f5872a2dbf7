package vault

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"ration/internal/vault/vaulttest"
)

var testKeys = Keys{AccessKeyID: vaulttest.AccessKeyID, SecretAccessKey: vaulttest.SecretAccessKey}

func expect(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func namesIn(t *testing.T, store Store, prefix string) (names []string) {
	t.Helper()
	for name, err := range store.List(t.Context(), prefix) {
		expect(t, "listing", err, nil)
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// Each kind of store makes an empty place, and returns a function that opens it as one more process would.
func TestEveryStoreKeepsTheContract(t *testing.T) {
	t.Parallel()
	kinds := map[string]func(t *testing.T) func() Store{
		"memory": func(*testing.T) func() Store {
			memory := NewMemory()
			return func() Store { return memory }
		},
		"encrypted": func(*testing.T) func() Store {
			memory := NewMemory()
			return func() Store { return encrypted{memory, firstKey("secret")} }
		},
		"folder": func(t *testing.T) func() Store {
			path := t.TempDir()
			expect(t, "preparing", newFolder(path).prepare(), nil)
			return func() Store { return newFolder(path) }
		},
		"s3": func(t *testing.T) func() Store {
			config := Config{URL: vaulttest.URL(vaulttest.MinIO(t), "some/prefix"), Keys: testKeys}
			return func() Store { return must(openStore(config.Places()[0], 0)) }
		},
	}
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			open := kind(t)
			expect(t, "probing", Probe(t.Context(), open()), nil)
			checkFiles(t, open())
			checkSwaps(t, open(), open())
			checkRivals(t, open)
			checkStamps(t, open())
		})
	}
}

func checkFiles(t *testing.T, store Store) {
	ctx := t.Context()
	_, _, err := store.Get(ctx, "a/b")
	expect(t, "reading a missing file", err, ErrNotFound)
	expect(t, "deleting a missing file", store.Delete(ctx, "a/b"), nil)
	all := []string{"a-1", "a/b", "a/c-1", "a/c/d", "b"}
	for i, name := range slices.Backward(all) {
		content := bytes.Repeat([]byte(name), i*100_000)
		expect(t, "writing", store.Put(ctx, name, content), nil)
		expect(t, "writing again", store.Put(ctx, name, content), nil)
		if data, tag, err := store.Get(ctx, name); err != nil || tag == Absent || !bytes.Equal(data, content) {
			t.Fatalf("%s read back as %d bytes with tag %q: %v", name, len(data), tag, err)
		}
	}
	for prefix, want := range map[string][]string{"": all, "a": all[:4], "a/": all[1:4], "a/c": all[2:4], "c/d/": nil} {
		if got := namesIn(t, store, prefix); !slices.Equal(got, want) {
			t.Errorf("under %q: got %q, want %q", prefix, got, want)
		}
	}
	expect(t, "deleting", store.Delete(ctx, "a/b"), nil)
	_, _, err = store.Get(ctx, "a/b")
	expect(t, "reading a deleted file", err, ErrNotFound)

	ended, cancel := context.WithCancel(ctx)
	cancel()
	for _, err = range store.List(ended, "") {
	}
	expect(t, "a listing that was cut short", err, context.Canceled)
}

func checkStamps(t *testing.T, store Store) {
	stampOf := func(content string) Stamp {
		expect(t, "writing", store.Put(t.Context(), "stamped/file", []byte(content)), nil)
		stamps := must(store.Stamps(t.Context(), "stamped/"))
		if stamp := stamps["stamped/file"]; len(stamps) != 1 || !stamp.MayHold(3) || stamp.MayHold(4) {
			t.Errorf("one file of 3 bytes has the stamps %v", stamps)
		}
		return stamps["stamped/file"]
	}
	first := stampOf("one")
	if time.Sleep(50 * time.Millisecond); first == stampOf("two") { // a file's time moves in ticks
		t.Error("a write has left the stamp as it was")
	}
}

func checkSwaps(t *testing.T, store, other Store) {
	ctx := t.Context()
	const name = "groups/1/record"
	first, err := store.Swap(ctx, name, Absent, []byte("first"))
	expect(t, "creating", err, nil)
	_, err = other.Swap(ctx, name, Absent, []byte("other"))
	expect(t, "creating again", err, ErrChanged)
	second, err := other.Swap(ctx, name, first, []byte("second"))
	expect(t, "swapping", err, nil)
	_, err = store.Swap(ctx, name, first, []byte("stale"))
	expect(t, "swapping from a stale tag", err, ErrChanged)
	if data, tag, err := store.Get(ctx, name); string(data) != "second" || tag != second {
		t.Fatalf("read %q with tag %q, want tag %q: %v", data, tag, second, err)
	}
	expect(t, "deleting", other.Delete(ctx, name), nil)
	for _, writer := range []Store{store, other} {
		_, err = writer.Swap(ctx, name, second, []byte("again"))
		expect(t, "swapping a missing file", err, ErrChanged)
	}
	_, _, err = store.Get(ctx, name)
	expect(t, "reading after that", err, ErrNotFound)
}

// Rivals add to one counter. If two of them ever won from the same tag, it would end short.
func checkRivals(t *testing.T, open func() Store) {
	const rivals, each = 6, 15
	var group sync.WaitGroup
	for range rivals {
		group.Go(func() {
			store := open()
			for won := 0; won < each; {
				data, tag, err := store.Get(t.Context(), "counter")
				if err == nil || errors.Is(err, ErrNotFound) {
					count, _ := strconv.Atoi(string(data))
					_, err = store.Swap(t.Context(), "counter", tag, []byte(strconv.Itoa(count+1)))
				}
				if err == nil {
					won++
				} else if !errors.Is(err, ErrChanged) {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	if data, _, err := open().Get(t.Context(), "counter"); string(data) != strconv.Itoa(rivals*each) {
		t.Fatalf("%d swaps won, and the counter is %s: %v", rivals*each, data, err)
	}
}

func TestMemoryCanFailAWriteAndStillApplyIt(t *testing.T) {
	lost := errors.New("lost")
	for applied, want := range map[bool]error{true: nil, false: ErrNotFound} {
		memory := NewMemory()
		memory.SetFault(func(Operation, string) (bool, error) { return applied, lost })
		_, err := memory.Swap(t.Context(), "file", Absent, nil)
		expect(t, "writing", err, lost)
		memory.SetFault(nil)
		_, _, err = memory.Get(t.Context(), "file")
		expect(t, "reading", err, want)
	}
}
