package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/kv"
)

// The twin is a map. A crash takes both back to their last savepoint.
func TestAnArchiveAgreesWithAMapAcrossCrashes(t *testing.T) {
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, fill := rand.New(source), func(salt []byte) { _, _ = source.Read(salt) }
		small := shape{bucketCount: 1 + random.Uint64N(6), addsPerWrite: 4, entriesPerPage: 1 << random.IntN(3)}
		store, twin := kv.Memory{}, map[string][][]byte{}
		saved, savedTwin := maps.Clone(store), maps.Clone(twin)
		a := open(store, 'k', fill, small)
		for range 4000 {
			key := fmt.Append(nil, random.IntN(1500))
			switch draw := random.IntN(100); {
			case draw < 3:
				a.Savepoint()
				saved, savedTwin = maps.Clone(store), maps.Clone(twin)
			case draw < 4:
				store, twin = maps.Clone(saved), maps.Clone(savedTwin)
				a = open(store, 'k', fill, small)
			case draw < 60:
				value := make([]byte, 1+random.IntN(1<<random.IntN(18)))
				fill(value[:min(len(value), 8)])
				a.Add(key, value)
				twin[string(key)] = append(slices.Clip(twin[string(key)]), value)
			}
			want := twin[string(key)]
			if got := slices.Collect(a.All(key)); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("seed %d: key %s has %d values, and should have %d others", seed, key, len(got), len(want))
			}
			if first := a.Get(key); len(want) == 0 && first != nil || len(want) > 0 && !bytes.Equal(first, want[0]) {
				t.Fatalf("seed %d: key %s has the wrong first value", seed, key)
			}
		}
	}
}

func TestTheStoreGetsFewKeysAndARestartFindsEveryValue(t *testing.T) {
	store, count := kv.Memory{}, int(usualShape.sweep())+5000
	a := Open(store, 'k', func([]byte) {})
	for i := range count {
		a.Add(fmt.Append(nil, "key", i), fmt.Append(nil, i))
	}
	a.Savepoint()
	if len(store) > count/20 {
		t.Errorf("%d values took %d keys", count, len(store))
	}
	a = Open(store, 'k', nil)
	for i := 0; i < count; i += 997 {
		if got := a.Get(fmt.Append(nil, "key", i)); string(got) != fmt.Sprint(i) {
			t.Fatalf("key %d has %q", i, got)
		}
	}
}
