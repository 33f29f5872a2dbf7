package answerstore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/tally"
	"ration/internal/vault"
)

func (c *cluster) attach() {
	must(c.t, c.Catalog(1).AttachVault(c.t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})))
}

func vaultIsDown(vault.Operation, string) (bool, error) { return false, errors.New("down") }

func (c *cluster) loseAllDisks() {
	for _, store := range c.stores {
		store.Close()
	}
	for node := range c.stores {
		c.open(node, emptyDisk(c.t))
	}
}

func TestAnswersOutliveAllDisksInTheVault(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.attach()
	c.vault.SetFault(vaultIsDown)
	c.put(1, 20)
	c.vault.SetFault(nil)
	unknown := Key{Millis: 1, Stripe: 1}
	unfound, err := c.stores[2].CopyToVault(t.Context(), slices.AppendSeq([]Key{unknown}, maps.Keys(c.answers)))
	if err != nil || !slices.Equal(unfound, []Key{unknown}) {
		t.Fatalf("no copy was found of %v: %v", unfound, err)
	}
	c.put(1, 20)
	c.loseAllDisks()
	c.getAll(2)

	must(t, c.despiteFalseAlarms(3, func() error { return c.stores[3].NewRefill().Run(t.Context(), c.list()) }))
	c.vault.SetFault(vaultIsDown)
	c.getAll(2)
	if _, err := c.stores[1].Get(t.Context(), unknown); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("an answer that a silent vault may have gave %v", err)
	}
}

func TestABackfillCopiesEveryOlderAnswer(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.put(1, 2*pageKeys+10)
	c.attach()
	backfill := c.stores[1].NewBackfill(1)
	c.isolate(3, true)
	if err := backfill.Run(t.Context(), nil); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("without the only copies of some answers: %v", err)
	}
	c.isolate(3, false)
	c.eventually("it has finished", func() bool { return backfill.Run(t.Context(), nil) == nil })
	packed := map[recordKey]bool{}
	for name, err := range c.vault.List(t.Context(), "answers/") {
		must(t, err)
		records, err := readPack(t.Context(), c.vault, name)
		must(t, err)
		for _, r := range records {
			packed[r.key()] = mayHold(name, r.key())
		}
	}
	for key := range c.answers {
		if !packed[key.recordKey()] {
			t.Fatalf("the vault lacks %v", key)
		}
	}
}

func TestAnotherNodeCarriesOnABackfillButNotAnEarlierOne(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.put(1, pagesPerNote*pageKeys+10)
	c.attach()
	copiedBy := func(store *Store, number uint64) (answers int) {
		for name, err := range c.vault.List(t.Context(), "answers/") {
			must(t, errors.Join(err, c.vault.Delete(t.Context(), name)))
		}
		c.eventually("it has finished", func() bool { return store.NewBackfill(number).Run(t.Context(), nil) == nil })
		missing, err := CheckVault(t.Context(), c.vault, c.list())
		must(t, err)
		return len(c.answers) - missing.Count
	}
	first, second, later := copiedBy(c.stores[1], 1), copiedBy(c.stores[2], 1), copiedBy(c.stores[2], 2)
	if first != len(c.answers) || second != 10 || later != len(c.answers) {
		t.Errorf("the backfills copied %d, %d and %d answers", first, second, later)
	}
}

func TestAnswersThatTheVaultHasLostOrDamagedAreFoundAndPutBack(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.attach()
	c.put(1, 20)
	scrub := c.stores[1].NewVaultScrub()
	for _, spoil := range []func(name string) error{
		func(name string) error { return c.vault.Delete(t.Context(), name) },
		func(name string) error { return c.vault.Put(t.Context(), name, nil) },
	} {
		for name, err := range c.vault.List(t.Context(), "answers/") {
			must(t, errors.Join(err, spoil(name)))
		}
		if missing, err := CheckVault(t.Context(), c.vault, c.list()); missing.Count != len(c.answers) || err != nil {
			t.Fatalf("of %d lost answers, %d are missed: %v", len(c.answers), missing.Count, err)
		}
		c.eventually("the vault has them again", func() bool {
			must(t, scrub.Run(t.Context(), c.list()))
			missing, err := CheckVault(t.Context(), c.vault, c.list())
			return missing.Count == 0 && err == nil
		})
	}
}

func TestAWalkOfTheVaultCarriesOnAfterFailuresAndPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs = 500
		store, list := vault.NewMemory(), new(plainList)
		for i := range int64(packs) {
			var records []record
			for _, millis := range []int64{i * i * 50_000, i*i*50_000 + i%3*i*i*1000 + 1} { // so the packs are at every level
				records = append(records, newRecord(recordKey{millis: millis}, nil))
				list.keys = append(list.keys, tally.NewKey(millis, nil, 0))
			}
			must(t, writePacks(t.Context(), store, records))
		}
		began, reads := time.Now(), 0
		store.SetFault(func(vault.Operation, string) (bool, error) {
			if reads++; reads%50 == 0 || time.Since(began)%time.Minute > 40*time.Second {
				return vaultIsDown("", "")
			}
			return false, nil
		})
		var used, failures atomic.Int64
		w := newVaultWalk(store)
		w.use = func(context.Context, []record) error {
			time.Sleep(time.Second)
			used.Add(1)
			return nil
		}
		w.lacks = func(_ context.Context, keys []recordKey) error {
			t.Errorf("%d answers were missed", len(keys))
			return nil
		}
		for steps := 0; ; steps++ {
			_, err := w.Step(t.Context(), list, 1<<20)
			if err != nil {
				failures.Add(1)
			} else if w.next == 0 {
				break
			}
			if steps > packs {
				t.Fatal("the walk never ends")
			}
		}
		if used.Load() < packs || used.Load() > 3*packs || failures.Load() == 0 {
			t.Errorf("with %d failures, %d packs were read %d times", failures.Load(), packs, used.Load())
		}
	})
}

func TestAnAnswerIsPutAgainOnlyOnceTheVaultHasIt(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.attach()
	c.vault.SetFault(vaultIsDown)
	c.put(1, 1)
	for key := range c.answers {
		answer, err := c.stores[1].Get(t.Context(), key)
		if must(t, err); c.stores[1].PutAgain(t.Context(), key, answer) == nil {
			t.Error("its seed would be forgotten, though the vault has no copy")
		}
		c.vault.SetFault(nil)
		c.eventually("it is stored", func() bool { return c.stores[1].PutAgain(t.Context(), key, answer) == nil })
	}
	if missing, err := CheckVault(t.Context(), c.vault, c.list()); missing.Count > 0 || err != nil {
		t.Errorf("the vault lacks it: %v", err)
	}
}

func TestAnAnswerWithNoSeedIsInTheVaultFirstAndOnlyOnce(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.attach()
	answer := []byte(`{"rows":[]}`)
	put := func(node transport.NodeID) (stored Stored, err error) {
		err = c.despiteFalseAlarms(node, func() error {
			stored, err = c.stores[node].PutVaultFirst(t.Context(), 1000, answer)
			return err
		})
		return stored, err
	}
	c.vault.SetFault(vaultIsDown)
	if _, err := put(1); !errors.Is(err, ErrNotInVault) {
		t.Fatalf("in an outage: %v", err)
	}
	c.vault.SetFault(nil)
	first, err := put(1)
	must(t, err)
	if again, err := put(2); err != nil || again != first || !first.InVault {
		t.Fatalf("it is stored as %+v, and then as %+v, with %v", first, again, err)
	}
	packs := 0
	for _, err := range c.vault.List(t.Context(), "answers/") {
		must(t, err)
		packs++
	}
	if packs != 1 {
		t.Errorf("the vault has %d packs", packs)
	}
	c.answers[first.Key] = answer
	c.vault.SetFault(vaultIsDown)
	c.getAll(3)
	c.vault.SetFault(nil)
	c.loseAllDisks()
	c.getAll(3)
}
