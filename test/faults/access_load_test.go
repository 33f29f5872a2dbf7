package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

var withdrawals = flag.Int("withdrawals", 2, "how many times TestWithdrawalsBindUnderLoad withdraws access")

// Two analysts send paid jobs, free ones and retries through every node. One of them loses access while a node is cut off or dead.
func TestWithdrawalsBindUnderLoad(t *testing.T) {
	t.Parallel()
	const nodes = 5
	w := newWard(t, nodes, 3, 3, "paced")
	var (
		phase            atomic.Int64 // odd from a withdrawal's confirmation until the next grant is sent
		answered, denied atomic.Int64 // of the nurse's requests
		senders          sync.WaitGroup
	)
	ctx, stop := context.WithCancel(t.Context())
	defer senders.Wait()
	defer stop()
	for i := range 2 * nodes {
		node, isNurse := 1+i/2, i%2 == 1
		analyst := w.through(node, []string{w.Token, w.token}[i%2])
		senders.Go(func() {
			answers := map[int]string{}
			for sent := 0; ctx.Err() == nil; sent++ {
				number := sent - rand.IntN(min(sent+1, 4))
				first := w.days.First + client.Day(number*7%w.days.Len())
				request := client.JobRequest{SQL: "SELECT COUNT(*) FROM " + w.dataset.Name, From: first, To: min(w.days.Last, first+client.Day(number%50)), Rho: "0.001", Reuse: new(number%2 == 0)}
				before := phase.Load()
				reply, _ := analyst.SubmitRaw(ctx, fmt.Sprint(node, "-", number), request, time.Second)
				isWithdrawn := isNurse && before%2 == 1 && phase.Load() == before
				switch earlier, body := answers[number], string(reply.Body); {
				case reply.Status == http.StatusOK && (isWithdrawn || earlier != "" && earlier != body),
					reply.Status == http.StatusUnauthorized,
					!isNurse && (reply.Status == http.StatusForbidden || reply.Status == http.StatusGone):
					t.Errorf("in phase %d, node %d gave %s (to the nurse: %t)", before, node, body, isNurse)
					return
				case reply.Status == http.StatusOK:
					if answers[number] = body; isNurse {
						answered.Add(1)
					}
				case isWithdrawn && reply.Status == http.StatusForbidden:
					denied.Add(1)
				}
			}
		})
	}
	awaitMore := func(count *atomic.Int64) {
		want := count.Load() + 200
		clustertest.Await(t, func() error {
			if got := count.Load(); got < want {
				return fmt.Errorf("only %d of %d requests have ended so", got, want)
			}
			return nil
		})
	}
	setRule := func(rule client.Rule) {
		clustertest.Await(t, func() error {
			_, err := w.Admin.SetAccess(t.Context(), w.dataset.Name, rule)
			return err
		})
	}
	for round := range *withdrawals {
		awaitMore(&answered)
		status := w.awaitHealthy()
		victim := int(append(status.Shards, status.Catalog)[(round+round/4)%4].Leader)
		heal := func() { w.Restart(victim) }
		if round%2 == 0 {
			heal = w.Split(victim)
		} else {
			w.Kill(victim)
		}
		setRule(client.Rule{Users: []string{"admin"}})
		phase.Add(1)
		awaitMore(&denied)
		heal()
		w.awaitHealthy()
		awaitMore(&denied)
		phase.Add(1)
		setRule(client.Rule{Everyone: true})
	}
	t.Logf("the nurse got %d answers and %d denials", answered.Load(), denied.Load())
}
