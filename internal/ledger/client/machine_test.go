package client

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
	"ration/internal/shipping"
)

func TestALeaderDecidesNothingOnAnOlderCatalogThanItsNodeHasHad(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	err := errors.Join(
		cluster.Catalog(2).AddUser(t.Context(), "admin", "ada", catalog.Analyst, apitypes.NewTokenText(), time.Time{}),
		cluster.Catalog(2).RevokeTokens(t.Context(), "admin", "ada"),
		cluster.Catalog(2).Close(), os.RemoveAll(cluster.Dir(2)))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Network.Isolate(2, true)
	old := cluster.Open(2)
	c, stop := Connect(cluster.Transport(2), old, replica.New(replica.Config{Transport: cluster.Transport(2)}), catalogsPlacement)
	defer stop()
	shard := c.Machine(catalog.ShardGroup(0), kv.Memory{})
	shard.Lead(1)
	defer shard.Follow()
	if shard.Turn(time.Now()) != nil || !shard.(core.Abstainer).Abstains() {
		t.Fatal("it has proposed an entry, or would keep the lead")
	}
	cluster.Network.Isolate(2, false)
	if err := old.Await(t.Context(), cluster.Catalog(1).View().Version); err != nil {
		t.Fatal(err)
	}
	if shard.Turn(time.Now()) == nil {
		t.Error("it has caught up, and does not log the revocation")
	}
}

func TestDrainingNodesAreGivenJobsOnlyIfNoOtherIsUp(t *testing.T) {
	view := &catalog.View{Members: catalog.Members{Nodes: []catalog.Node{{ID: 1, State: catalog.Draining}, {ID: 2, State: catalog.Active}}}}
	if got := workers(view, func(uint32) bool { return true }); !slices.Equal(got, []uint32{2}) {
		t.Errorf("with both up, jobs go to %v", got)
	}
	if got := workers(view, func(node uint32) bool { return node == 1 }); !slices.Equal(got, []uint32{1}) {
		t.Errorf("with the active node down, jobs go to %v", got)
	}
}

func TestAShardFollowsOnlyACatalogThatNamesItsEpoch(t *testing.T) {
	cluster := catalogtest.New(t, 1, 1, 1)
	own := cluster.Catalog(1)
	c, stop := Connect(cluster.Transport(1), own, replica.New(replica.Config{Transport: cluster.Transport(1)}), catalogsPlacement)
	defer stop()
	epoch, err := shipping.FirstEpoch.Next(1)
	store := kv.Memory{}
	Forfeit(0, own.View(), epoch, store)
	old, restarted := c.Machine(catalog.ShardGroup(0), kv.Memory{}).(machine), c.Machine(catalog.ShardGroup(0), store).(machine)
	if err != nil || old.environment.Catalog(0) == nil || restarted.environment.Catalog(0) != nil {
		t.Fatal("before the restart is recorded, only the old group should follow the catalog", err)
	}
	_, err = own.RecordRestore(t.Context(), "admin", 0, epoch, true)
	if err != nil || old.environment.Catalog(0) != nil || restarted.environment.Catalog(0) == nil {
		t.Fatal("afterwards only the new one should", err)
	}
}

func catalogsPlacement(view *catalog.View) replica.Placement { return view.Placement }
