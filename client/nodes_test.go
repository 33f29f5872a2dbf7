package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/apitypes"
)

func TestABusyNodeIsSparedUnlessNoOtherIsWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(apitypes.BusyHeader, "1")
			_, _ = w.Write(answered.Body)
		}
		c := connectByPipes(t, Config{}, busy, scriptOf(answered).serve)
		for range 2 {
			if _, err := c.SubmitRaw(t.Context(), "a", JobRequest{}, 0); err != nil {
				t.Fatal(err)
			}
		}
		// Each node may be tried once whenever its period has passed.
		picks := func() (ofBusy int) {
			for range 100 {
				if c.sender.nodes.pick() == c.sender.nodes.all[0] {
					ofBusy++
				}
			}
			return ofBusy
		}
		if got := picks(); got > 10 {
			t.Errorf("the busy node was picked %d times", got)
		}
		c.sender.nodes.all[1].failed()
		if got := picks(); got < 90 {
			t.Errorf("with the other down, the busy node was picked %d times", got)
		}
	})
}

func TestRequestsAreSpreadAndAFailedNodeIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken, first, second := scriptOf(hangUp), scriptOf(me), scriptOf(me)
		c := connectByPipes(t, Config{}, broken.serve, first.serve, second.serve)
		c.sender.nodes = connect(t, Config{URLs: []string{"http://localhost:1", "http://localhost:2/", " http://localhost:3"}}).sender.nodes
		const requests = 60
		for range requests {
			if _, err := c.Me(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if got := [3]int{len(broken.asked()), len(first.asked()), len(second.asked())}; got[0] == 0 || got[0] > requests/6 || min(got[1], got[2]) < requests/3 {
			t.Errorf("the nodes got %v requests", got)
		}
	})
}

func TestTheJobsOfASilentNodeAreSpreadOverThoseThatServe(t *testing.T) {
	n := &nodes{all: []*node{{}, {}, {}, {}}}
	for _, serving := range n.all[2:] {
		serving.servedAt.Store(time.Now().Add(time.Hour).UnixNano()) // so that no pause of this test makes it silent
	}
	picks := map[*node]int{}
	for range 200 {
		picked := n.besides(n.all[0]).pickUntried(nil)
		picked.open.Add(1)
		picks[picked]++
	}
	if len(picks) != 2 || min(picks[n.all[2]], picks[n.all[3]]) < 50 {
		t.Errorf("the two that serve got %d and %d of 200", picks[n.all[2]], picks[n.all[3]])
	}
}

func TestURLs(t *testing.T) {
	for url, valid := range map[string]bool{
		"http://127.0.0.1:7400":       true,
		"http://[::1]:7400":           true,
		"http://localhost:7400":       true,
		"https://ration.invalid:7400": true,
		"http://ration.invalid:7400":  false,
		"127.0.0.1:7400":              false,
		"":                            false,
	} {
		if _, err := newNodes([]string{url}); (err == nil) != valid {
			t.Errorf("%q: got %v", url, err)
		}
	}
}
