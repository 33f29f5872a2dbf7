package vault

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/vault/vaulttest"
)

// A busyStore serves so many calls at once, in the order in which they come.
type busyStore struct {
	*Memory
	servers            chan struct{}
	distance, callTime time.Duration
}

func (s busyStore) Put(context.Context, string, []byte) error {
	time.Sleep(s.distance)
	s.servers <- struct{}{}
	time.Sleep(s.callTime)
	<-s.servers
	return nil
}

func TestNodesThatLoadRowsLeaveRoomForARecordAndKeepTheStoreBusy(t *testing.T) {
	for _, test := range []struct {
		nodes, servers     int
		distance, callTime time.Duration
		leastPerSecond     float64
	}{
		{200, 50, time.Millisecond, 100 * time.Millisecond, 475},
		{3, 50, time.Millisecond, 10 * time.Millisecond, 4000},
		{3, 1000, 200 * time.Millisecond, 10 * time.Millisecond, 500},
	} {
		synctest.Test(t, func(t *testing.T) {
			const filesPerNode, parallelFiles = 640, 40
			store, began := busyStore{NewMemory(), make(chan struct{}, test.servers), test.distance, test.callTime}, time.Now()
			files := filesPerNode * max(1, 10/test.nodes) / max(1, test.nodes/50)
			var loads sync.WaitGroup
			for range test.nodes {
				link := Paced(store, func() int { return test.nodes })
				for range parallelFiles {
					loads.Go(func() {
						for range files / parallelFiles {
							_ = link.Put(t.Context(), "segments/file", nil) // it cannot fail
						}
					})
				}
			}
			var slowest time.Duration
			ctx, stop := context.WithCancel(t.Context())
			go func() { loads.Wait(); stop() }()
			for ctx.Err() == nil {
				asked := time.Now()
				_ = store.Put(ctx, "record", nil)
				slowest = max(slowest, time.Since(asked))
			}
			perSecond := float64(files*test.nodes) / time.Since(began).Seconds()
			if t.Logf("%+v: %.0f files a second, and a record took up to %v", test, perSecond, slowest); slowest > time.Second || perSecond < test.leastPerSecond {
				t.Fail()
			}
		})
	}
}

func TestWritersShareACheckOfTheirLeaseAndABusyOneNeverWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lease Lease
		var writers sync.WaitGroup
		checks, began := make(chan struct{}, 1000), time.Now()
		for range 40 {
			writers.Go(func() {
				for range 100 {
					expect(t, "keeping", lease.Keep(t.Context(), func(context.Context) error {
						checks <- struct{}{}
						time.Sleep(200 * time.Millisecond)
						return nil
					}), nil)
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		if writers.Wait(); len(checks) > 11 || time.Since(began) != 10200*time.Millisecond {
			t.Errorf("there were %d checks, and the writers took %v", len(checks), time.Since(began))
		}
		time.Sleep(time.Second)
	})
}

func TestAListingGoesOnForAsLongAsTheStoreGivesNames(t *testing.T) {
	t.Parallel()
	const pages, pageTime, patience = 30, 100 * time.Millisecond, 2 * time.Second
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page int
		_, _ = fmt.Sscan(r.URL.Query().Get("continuation-token"), &page) // the first has none
		if time.Sleep(pageTime); r.URL.Query().Get("prefix") == "silent/" {
			<-r.Context().Done()
		}
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>long/%[2]d</Key></Contents></ListBucketResult>", page+1 < pages, page+1)
	}))
	defer server.Close()
	store := must(openStore(Place{vaulttest.URL(server.Listener.Addr().String(), ""), testKeys}, 0))
	for prefix, want := range map[string]int{"long/": pages, "silent/": 0} {
		ctx, stop := UntilSilent(t.Context(), patience)
		if names, err := listAll(ctx, store, prefix); len(names) != want || (err == nil) != (want > 0) {
			t.Errorf("%s has %d names, %v", prefix, len(names), err)
		}
		stop()
	}
}
