package catalog_test

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

func TestARotationAppliesOnceAndItsRecordHasNoSecret(t *testing.T) {
	cluster := catalogtest.New(t, 3, 1, 3)
	version, err := cluster.Catalog(2).RotateReceiptKey(t.Context(), "admin", "once")
	again, errAgain := cluster.Catalog(3).RotateReceiptKey(t.Context(), "admin", "once")
	if err != nil || errAgain != nil || again != version {
		t.Fatalf("versions %d and %d: %v, %v", version, again, err, errAgain)
	}
	c := cluster.Catalog(3)
	first, key := c.ReceiptKey(0), c.ReceiptKey(version)
	if key.Equal(first) || !c.ReceiptKey(version-1).Equal(first) || !cluster.Catalog(1).ReceiptKey(version).Equal(key) {
		t.Error("the key does not change at its version, or differs between nodes")
	}
	changes, _ := catalog.AllChanges(c)
	records, err := json.Marshal(changes)
	secret := key.Seed()[:30] // whole groups of base64
	for _, spelling := range []string{hex.EncodeToString(secret), base64.StdEncoding.EncodeToString(secret)} {
		if err != nil || strings.Contains(string(records), spelling) {
			t.Errorf("the records are %s, %v", records, err)
		}
	}
}

func TestARemovedNodeCannotFetchALaterKey(t *testing.T) {
	cluster := catalogtest.New(t, 4, 1, 3)
	c := cluster.Catalog(1)
	_, err := c.Arrange(t.Context(), "admin", func(nodes []catalog.Node) ([]catalog.Node, error) {
		nodes[3].State = catalog.Removed
		return nodes, nil
	})
	if err != nil || !c.View().RemovedNodeHasKey {
		t.Fatal("the removal was not noted:", err)
	}
	version, err := c.RotateReceiptKey(t.Context(), "admin", "after")
	if err != nil || c.View().RemovedNodeHasKey {
		t.Fatal("the rotation was not noted:", err)
	}
	for peer := transport.NodeID(1); peer <= 3; peer++ {
		_, err := cluster.Transport(4).Call(t.Context(), peer, transport.Catalog, nil)
		if !errors.Is(err, transport.ErrExcluded) {
			t.Errorf("node %d answered with %v", peer, err)
		}
	}
	cluster.Catalog(4).Refresh(t.Context())
	if cluster.Catalog(4).View().Version >= version {
		t.Error("the removed node has the key")
	}
}

func TestEveryNodeHasShutOutARemovedOneBeforeTheKeyIsReplaced(t *testing.T) {
	cluster := catalogtest.New(t, 4, 1, 3)
	c := cluster.Catalog(2)
	_, err := c.Arrange(t.Context(), "admin", func(nodes []catalog.Node) ([]catalog.Node, error) {
		nodes[3].State = catalog.Removed
		return nodes, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for peer := transport.NodeID(1); peer <= 3; peer++ {
		if err := cluster.Catalog(peer).Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := cluster.Transport(peer).Call(t.Context(), 4, transport.Catalog, nil); !errors.Is(err, transport.ErrExcluded) {
			t.Errorf("node %d has the removal, and its call to the removed node gave %v", peer, err)
		}
	}
}
