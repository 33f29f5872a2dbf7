package deploy

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
)

// scripted returns a node that gives the replies in turn, and then repeats the last.
func scripted(t *testing.T, id transport.NodeID, replies ...apitypes.Readiness) Process {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(replies[min(int(asked.Add(1)), len(replies))-1])
	}))
	t.Cleanup(server.Close)
	return Process{ID: id, URL: server.URL}
}

func TestAClusterServesOnlyOnTheWordOfEachGroupsLeader(t *testing.T) {
	var follows apitypes.Readiness
	serves := func(group uint32) apitypes.Readiness { return apitypes.Readiness{Serves: []uint32{group}} }
	for name, test := range map[string]struct {
		first, second []apitypes.Readiness
		want          error
	}{
		"the lead of a backup moves to a node that was asked": {
			[]apitypes.Readiness{follows, {NeedsRestore: true}}, []apitypes.Readiness{serves(0)}, ErrNeedsRestore,
		},
		"the vault is silent at first": {
			[]apitypes.Readiness{serves(0)}, []apitypes.Readiness{follows, follows, {NeedsRestore: true}}, ErrNeedsRestore,
		},
		"the vault is away":               {[]apitypes.Readiness{serves(0)}, []apitypes.Readiness{{Unverified: true}}, ErrUnverified},
		"the lead of a sound group moves": {[]apitypes.Readiness{follows, serves(1)}, []apitypes.Readiness{serves(0), follows}, nil},
	} {
		cluster := &Cluster{Manifest: Manifest{Nodes: []Process{scripted(t, 1, test.first...), scripted(t, 2, test.second...)}}}
		if err := cluster.await(t.Context(), newStartup(1), false); err != nil || !errors.Is(cluster.Degraded, test.want) {
			t.Errorf("%s: got %v, %v", name, cluster.Degraded, err)
		}
	}
}
