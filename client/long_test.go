package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUploadMayTakeLongToSendAndToServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connectByPipes(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
			for err := error(nil); r.Method == http.MethodPut && err == nil; time.Sleep(5 * time.Second) {
				_, err = io.CopyN(io.Discard, r.Body, 64<<10)
			}
			if r.Method == http.MethodPut {
				time.Sleep(10 * time.Minute)
				_, _ = io.WriteString(w, "{}")
			} else if r.URL.Path == "/v1/datasets/visits/loads/id" {
				_, _ = io.WriteString(w, `{"steps": 1}`)
			}
		})
		if _, err := c.UploadDays(t.Context(), "visits", "id", 0, make([]byte, 4<<20)); err != nil {
			t.Error(err)
		}
	})
}

func TestACommitPassesTwoHungNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if !strings.HasSuffix(r.Host, ":3") {
				<-r.Context().Done()
			}
			_, _ = io.WriteString(w, "{}")
		}
		c := connectByPipes(t, Config{RetryFor: time.Second}, node, node, node)
		c.sender.nodes.turn.Store(2)
		began := time.Now()
		if _, err := c.CommitLoad(t.Context(), "visits", "id", CommitRequest{}); err != nil || time.Since(began) > time.Minute {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestOtherNodesBehindABalancerKeepNoSilentStepAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var oneHung atomic.Bool
		c := connectByPipes(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if !oneHung.Swap(true) {
				<-r.Context().Done()
			}
			_, _ = io.WriteString(w, "{}")
		})
		began := time.Now()
		if _, err := c.CommitLoad(t.Context(), "visits", "id", CommitRequest{}); err != nil || time.Since(began) > time.Minute {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAWithdrawalPassesAHungNodeAndAwaitsABusyOne(t *testing.T) {
	for name, withdraw := range map[string]func(context.Context, *Client) error{
		"erase": func(ctx context.Context, c *Client) error {
			_, err := c.Erase(ctx, "visits", EraseRequest{})
			return err
		},
		"retire": func(ctx context.Context, c *Client) error {
			_, err := c.RetireDays(ctx, "visits", 0)
			return err
		},
		"reclaim": func(ctx context.Context, c *Client) error { return c.ReclaimDays(ctx, "visits", Range{}) },
		"delete":  func(ctx context.Context, c *Client) error { return c.DeleteDataset(ctx, "visits") },
	} {
		synctest.Test(t, func(t *testing.T) {
			var oneHung atomic.Bool
			var busyWith atomic.Value
			node := func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				switch {
				case r.URL.Path == busyWith.Load():
					_, _ = io.WriteString(w, `{"steps": 1}`)
					return
				case r.Method == http.MethodGet:
				case !oneHung.Swap(true):
					<-r.Context().Done()
				default:
					busyWith.Store("/v1/datasets/visits/loads/" + r.URL.Query().Get("watch"))
					time.Sleep(10 * time.Minute)
				}
				_, _ = io.WriteString(w, "{}")
			}
			c, began := connectByPipes(t, Config{}, node, node), time.Now()
			if err := withdraw(t.Context(), c); err != nil || time.Since(began) > 11*time.Minute {
				t.Errorf("%s got %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestALongCommitOutlivesStallsThatAreMinutesApart(t *testing.T) {
	for work, succeeds := range map[time.Duration]bool{2 * time.Minute: true, 12 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			var commits atomic.Int64
			c := connectByPipes(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.Method == http.MethodGet {
					_, _ = io.WriteString(w, `{"steps": 1}`)
					return
				}
				if time.Sleep(work); commits.Add(1) < 6 {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				_, _ = io.WriteString(w, "{}")
			})
			if _, err := c.CommitLoad(t.Context(), "visits", "id", CommitRequest{}); (err == nil) != succeeds {
				t.Errorf("refusals after %v each gave %v", work, err)
			}
		})
	}
}
