package client

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOutageGetsFewRetriesAndItsBacklogDrainsSoonAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobsPerSecond, outageSeconds = 50, 20
		var refused atomic.Int64
		recovery := time.Now().Add(outageSeconds * time.Second)
		node := func(w http.ResponseWriter, r *http.Request) {
			if time.Now().Before(recovery) {
				refused.Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
				_, _ = w.Write([]byte(`{"state":"unavailable","reason":{"code":"no_majority","message":"Retry."}}`))
				return
			}
			time.Sleep(100 * time.Millisecond)
			_, _ = w.Write(bodyFor(r, answered))
		}
		c := connectByPipes(t, Config{}, slices.Repeat([]http.HandlerFunc{node}, 3)...)
		var all sync.WaitGroup
		for range jobsPerSecond * outageSeconds {
			all.Go(func() {
				if _, err := c.Query(t.Context(), countJob); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second / jobsPerSecond)
		}
		all.Wait()
		drained, perJob := time.Since(recovery), float64(refused.Load())/(jobsPerSecond*outageSeconds)
		if t.Logf("each job was refused %.1f times, and the last was answered %v after the outage", perJob, drained); perJob > 4 || drained > 5*time.Second {
			t.Fail()
		}
		time.Sleep(time.Minute)
	})
}
