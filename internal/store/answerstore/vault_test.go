package answerstore

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"ration/internal/catalog"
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

	must(t, c.despiteFalseAlarms(3, func() error { return c.stores[3].RefillFromVault(t.Context()) }))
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
	backfill := c.stores[1].NewBackfill()
	c.isolate(3, true)
	if err := backfill.Run(t.Context(), nil); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("without the only copies of some answers: %v", err)
	}
	c.isolate(3, false)
	c.eventually("it has finished", func() bool { return backfill.Run(t.Context(), nil) == nil })
	packed := map[recordKey]bool{}
	for name, err := range c.vault.List(t.Context(), vaultFolder) {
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
