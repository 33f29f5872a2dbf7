package client_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/internal/admission/admissiontest"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/server/httpapi"
)

func (noShards) AwaitSettings(context.Context, *catalog.Dataset) error { return nil }

// proxied is a real API behind a proxy that can mishandle the next change.
type proxied struct {
	*client.Client
	// next, if set, gets the next change in place of the API, and its reply is lost. It may deliver it at any time.
	next atomic.Pointer[func(deliver func())]
}

func newProxied(t *testing.T, config client.Config) *proxied {
	catalogs, p := catalogtest.New(t, 1, 1, 1), new(proxied)
	api := httpapi.New(httpapi.Config{Admission: admissiontest.New(2), Catalog: catalogs.Catalog(1), Accounts: noShards{}, Logger: slog.New(slog.DiscardHandler)})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || p.next.Load() == nil {
			api.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		held := r.Clone(t.Context())
		held.Body = io.NopCloser(bytes.NewReader(body))
		(*p.next.Swap(nil))(func() { api.ServeHTTP(httptest.NewRecorder(), held) })
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(server.Close)
	config.URLs, config.Token = []string{server.URL}, catalogs.AdminToken
	var err error
	if p.Client, err = client.New(config); err != nil {
		t.Fatal(err)
	}
	return p
}

// hold keeps the next change back, and returns what delivers it.
func (p *proxied) hold() (deliver func()) {
	held := make(chan func(), 1)
	p.next.Store(new(func(deliver func()) { held <- deliver }))
	return func() { (<-held)() }
}

func TestAChangeAppliesOnceAndNeverOverALaterOne(t *testing.T) {
	p := newProxied(t, client.Config{})
	p.next.Store(new(func(deliver func()) { deliver() }))
	if _, err := p.CreateDataset(t.Context(), schema.Of(synth.Schema())); err != nil {
		t.Fatalf("after a lost reply: %v", err)
	}
	setReuse := func(reuse string) {
		if _, err := p.ChangePolicy(t.Context(), "visits", client.PolicyChange{Reuse: &reuse}); err != nil {
			t.Error(err)
		}
	}
	wantReuse := func(want string) {
		t.Helper()
		if policy, err := p.Policy(t.Context(), "visits"); err != nil || policy.Reuse != want {
			t.Errorf("got %q, %v, want %q", policy.Reuse, err, want)
		}
	}
	deliver := p.hold()
	setReuse("own")
	setReuse("off")
	deliver()
	wantReuse("off")

	// A caller who is still waiting goes after a rival.
	p.next.Store(new(func(func()) { setReuse("own") }))
	setReuse("anyone")
	wantReuse("anyone")
}

func TestATokenThatMayBeInForceIsReturnedWithTheError(t *testing.T) {
	p := newProxied(t, client.Config{RetryFor: -1})
	deliver := p.hold()
	issued, err := p.AddToken(t.Context(), "admin", client.NewToken{Replace: true})
	if err == nil {
		t.Fatal("a change that was held back was confirmed")
	}
	deliver()
	if _, err := p.WithToken(issued.Token).Me(t.Context()); err != nil {
		t.Errorf("the only operator is locked out: %v", err)
	}
}
