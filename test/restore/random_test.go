package restore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

// The disks are lost at the first status that says healthy. With an allowance, jobs are answered in the outages too.
func TestAfterRandomFaultsOfTheVaultHealthyMeansRestorable(t *testing.T) {
	t.Parallel()
	for seed, allowance := range []string{"none", "0.2"} {
		t.Run(allowance, func(t *testing.T) {
			t.Parallel()
			proxy, random := vaulttest.NewProxy(t, vaulttest.MinIO(t)), rand.New(rand.NewPCG(1, uint64(seed)))
			cluster, w := start(t, clustertest.Options{Shards: 2, Vault: vaulttest.URL(proxy.Address, ""), Allowance: allowance})
			stopLoad := w.load(cluster)
			proxy.Set(vaulttest.Conditions{LoseEvery: 97})
			newDay := cluster.LoadMore("visits", visitsOn(day.Range{First: late.Last + 1, Last: late.Last + 1})) // which is merged under the faults

			var tokens []string
			faults := []vaulttest.Conditions{{}, {Cut: true}, {Silent: true}, {LoseEvery: 1}, {LoseEvery: 3}, {WriteDelay: 300 * time.Millisecond}}
			random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			for turn, fault := range append(faults, vaulttest.Conditions{CutWrites: true}, vaulttest.Conditions{CutWrites: true}) {
				proxy.Set(fault)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Duration(random.IntN(1000))*time.Millisecond)
				if user, err := cluster.Admin.AddUser(ctx, client.NewUser{Name: fmt.Sprint("user", turn), Roles: []string{"analyst"}}); err == nil {
					tokens = append(tokens, user.Token)
				}
				<-ctx.Done()
				cancel()
			}
			stopLoad()
			proxy.Set(vaulttest.Conditions{})
			await(t, func() error {
				if status, err := cluster.Admin.Status(t.Context()); !status.Healthy {
					return fmt.Errorf("the problems are %q, %v", status.Problems, err)
				}
				return nil
			})
			checkWholeRestore(t, cluster, w)
			w.mustAnswer(cluster, day.Range{First: early.First, Last: newDay.Last}, smallCost)
			for _, token := range tokens {
				if w.ask(t.Context(), cluster.Admin.WithToken(token), early, smallCost) == http.StatusUnauthorized {
					t.Error("a user who was confirmed is lost")
				}
			}
			w.checkCaps(cluster, 0)
			w.checkAudit(cluster)
		})
	}
}
