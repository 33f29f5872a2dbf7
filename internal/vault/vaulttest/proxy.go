package vaulttest

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Conditions say how a Proxy misbehaves. The zero value passes everything on.
type Conditions struct {
	// Delay is added to each round trip, and WriteDelay to those that change a file.
	Delay, WriteDelay time.Duration
	// DelayedName, if set, limits WriteDelay to the files whose names end so.
	DelayedName string
	// Cut closes the connection of each request. Silent leaves it open and unanswered until the
	// conditions change. Neither passes the request on.
	Cut, Silent bool
	// CutWrites is Cut for the requests that would change a file.
	CutWrites bool
	// RefuseListings answers each listing with 403, as a bucket's policy may.
	RefuseListings bool
	// LoseEvery, if it is n, passes every nth write on and then closes its connection with no reply.
	LoseEvery int64
	// IgnoreConditions reports success for a write whose condition failed, as some stores do.
	IgnoreConditions bool
}

// Proxy stands between a test's clients and its S3 server.
type Proxy struct {
	// Address is the HOST:PORT to give to URL.
	Address string
	// Requests counts all that have arrived, and Writes those that were passed on to change a file.
	Requests, Writes atomic.Int64

	conditions atomic.Pointer[Conditions]
	forward    httputil.ReverseProxy
}

// NewProxy starts a proxy for the server at an address. It ends with the test.
func NewProxy(t testing.TB, server string) *Proxy {
	p := new(Proxy)
	p.Set(Conditions{})
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	p.forward = httputil.ReverseProxy{
		Transport: transport, ErrorLog: log.New(io.Discard, "", 0),
		// The Host header stays, because it is signed.
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", server },
		ModifyResponse: func(reply *http.Response) error {
			if p.conditions.Load().IgnoreConditions && reply.StatusCode == http.StatusPreconditionFailed {
				reply.StatusCode = http.StatusOK
			}
			return nil
		},
	}
	front := httptest.NewServer(http.HandlerFunc(p.serve))
	t.Cleanup(func() {
		p.Set(Conditions{Cut: true})
		front.Close()
		transport.CloseIdleConnections()
	})
	p.Address = front.Listener.Addr().String()
	return p
}

// Set replaces the conditions.
func (p *Proxy) Set(conditions Conditions) { p.conditions.Store(&conditions) }

func (p *Proxy) serve(w http.ResponseWriter, r *http.Request) {
	p.Requests.Add(1)
	conditions := p.conditions.Load()
	time.Sleep(conditions.Delay)
	for conditions.Silent && p.conditions.Load() == conditions && r.Context().Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	writes := r.Method == http.MethodPut || r.Method == http.MethodDelete
	if conditions.Cut || conditions.Silent || conditions.CutWrites && writes {
		panic(http.ErrAbortHandler)
	}
	if conditions.RefuseListings && r.URL.Query().Has("prefix") {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	if writes {
		if strings.HasSuffix(r.URL.Path, conditions.DelayedName) {
			time.Sleep(conditions.WriteDelay)
		}
		if count := p.Writes.Add(1); conditions.LoseEvery > 0 && count%conditions.LoseEvery == 0 {
			p.forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
	}
	p.forward.ServeHTTP(w, r)
}
