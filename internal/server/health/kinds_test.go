package health

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/shipping"
	"ration/internal/store/segmentstore"
)

func TestEachProblemHasACodeAndARemedy(t *testing.T) {
	view := &catalog.View{Version: 9, Vault: &catalog.Vault{Backfilling: true, HasOldDefault: true}, Losses: []string{"a load was lost"}, Members: catalog.Members{
		Shards: 1, Replicas: 3, Arranged: 7, Nodes: []catalog.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Placement: replica.Placement{0: {1, 2, 3}, 1: {1, 2, 3}},
	}}
	members := []replica.Member{{Node: 1}, {Node: 2}, {Node: 3}}
	_, found := Summarize(view, nil, []Report{{
		Node: apitypes.NodeStatus{Up: true, Slow: true}, RowsFault: "full", SlabsFault: "full", LacksVocabulary: true, Scrubbing: true,
		Replicas:  []replica.Status{{Abstaining: true, Members: members}, {Group: 1, BehindVault: true, Members: members}},
		Rollbacks: []replica.GroupID{1}, Exposed: []replica.NodeID{2}, Shipping: []shipping.Status{{Fenced: true}},
		Answers: AnswersReport{Fault: "full"}, LostDays: []segmentstore.LostDays{{Days: day.UndatedRange}, {}},
		Vault: VaultReport{Fault: "silent", Unknown: true, Lacks: []string{"rows"}, RefusesMerge: true, KeepsVersions: true, Overdue: []string{"rows"}},
	}, {Node: apitypes.NodeStatus{Up: true, NotReady: "it stops"}}, {}})
	codes := map[string]uint32{}
	for _, problem := range found.Details() {
		if codes[problem.Code] = problem.Node; problem.Code == "" || problem.Remedy == "" || problem.Passing != (problem.Remedy == wait) {
			t.Errorf("got %+v", problem)
		}
	}
	if len(codes) < 20 || codes["node_down"] != 3 || codes["node_not_ready"] != 2 {
		t.Errorf("got the codes and nodes %v", codes)
	}
}

func TestSilentShardsAreBlamedOnTheVaultOnlyIfItIsSlowAndTheyHaveLeaders(t *testing.T) {
	for _, c := range []struct {
		vault  *apitypes.VaultStatus
		leader uint32
		want   Kind
	}{
		{&apitypes.VaultStatus{DelaySeconds: 1.5}, 1, vaultSlow}, {&apitypes.VaultStatus{DelaySeconds: 1.5}, 0, holdsUnknown},
		{&apitypes.VaultStatus{DelaySeconds: 0.01}, 1, holdsUnknown}, {nil, 1, holdsUnknown},
	} {
		if found := explainSilentShards(apitypes.Status{Vault: c.vault, Shards: []apitypes.GroupStatus{{Leader: c.leader}}}); found[0].kind != c.want {
			t.Errorf("with the vault %+v and the leader %d, got %q", c.vault, c.leader, found.Texts())
		}
	}
}
