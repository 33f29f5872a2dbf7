package console_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

// gateway stands between a tab and a node, and fails the requests that a test names.
type gateway struct {
	url  string
	node http.Handler

	mu      sync.Mutex
	methods []string
	failure http.HandlerFunc
	kept    []*http.Request // those that it failed
}

func startGateway(t *testing.T, nodeURL string) *gateway {
	target, err := url.Parse(nodeURL)
	clustertest.Must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, r *http.Request, _ error) { hangUp(w, r) }
	g := &gateway{node: proxy}
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	g.url = server.URL
	return g
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
	r.Body = io.NopCloser(bytes.NewReader(body))
	handler := g.node
	g.mu.Lock()
	if slices.Contains(g.methods, r.Method) {
		handler = g.failure
		kept := httptest.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body))
		kept.Header, kept.GetBody = r.Header.Clone(), func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		g.kept = append(g.kept, kept)
	}
	g.mu.Unlock()
	handler.ServeHTTP(w, r)
}

// fail answers all further requests with these methods itself.
func (g *gateway) fail(failure http.HandlerFunc, methods ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.failure, g.methods = failure, methods
}

func (g *gateway) mend() { g.fail(nil) }

func (g *gateway) hasFailedOne() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.kept) == 0 {
		return errors.New("no request has come")
	}
	return nil
}

// deliverLate passes on the first failed request with this method, and returns the node's status. A busy node gets it again.
func (g *gateway) deliverLate(method string) int {
	g.mu.Lock()
	request := g.kept[slices.IndexFunc(g.kept, func(r *http.Request) bool { return r.Method == method })]
	g.mu.Unlock()
	for giveUp := time.Now().Add(clustertest.Patience); ; time.Sleep(100 * time.Millisecond) {
		reply, again := httptest.NewRecorder(), request.Clone(request.Context())
		again.Body, _ = request.GetBody() // which cannot fail
		if g.node.ServeHTTP(reply, again); reply.Code != http.StatusServiceUnavailable || time.Now().After(giveUp) {
			return reply.Code
		}
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func replyWith(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

var noMajority = replyWith(http.StatusServiceUnavailable, `{"state":"unavailable","reason":{"code":"no_majority","message":"No majority."}}`)
