package client

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/apitypes"
)

// script is a node that gives its replies in order, repeats the last one, and
// records what it was asked.
type script struct {
	*httptest.Server // nil if it is served by pipes
	replies          []Reply
	mutex            sync.Mutex
	requests         []string
}

// hangUp is a reply that never arrives.
var hangUp = Reply{}

func scriptOf(replies ...Reply) *script { return &script{replies: replies} }

// newScript serves a script on a socket.
func newScript(t *testing.T, replies ...Reply) *script {
	s := scriptOf(replies...)
	s.Server = httptest.NewServer(http.HandlerFunc(s.serve))
	t.Cleanup(s.Close)
	return s
}

func (s *script) serve(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.mutex.Lock()
	reply := s.replies[min(len(s.requests), len(s.replies)-1)]
	s.requests = append(s.requests, strings.Join([]string{r.Header.Get("Authorization"), r.Method, r.URL.Path, string(body)}, " "))
	s.mutex.Unlock()
	if reply.Status == 0 {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(reply.Status)
	_, _ = w.Write(bodyFor(r, reply))
}

// bodyFor makes a reply about the job "a" one about the request's.
func bodyFor(r *http.Request, reply Reply) []byte {
	return []byte(strings.Replace(string(reply.Body), `"id":"a"`, `"id":"`+path.Base(r.URL.Path)+`"`, 1))
}

func (s *script) asked() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requests
}

func connect(t *testing.T, config Config) *Client {
	config.Token = "secret"
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

var (
	me         = apitypes.NewReply(http.StatusOK, User{Name: "epi"})
	noMajority = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "try later").Reply()
)

func TestGivingUpReportsTheNodesOwnReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := scriptOf(noMajority, hangUp)
		_, err := connectByPipes(t, Config{RetryFor: 50 * time.Millisecond}, node.serve).Me(t.Context())
		if !apitypes.HasCode(err, "no_majority") || len(node.asked()) < 2 {
			t.Errorf("got %v after %d requests", err, len(node.asked()))
		}
	})
}

func TestARefusalIsNotRetried(t *testing.T) {
	for code, reply := range map[string]Reply{
		"wrong_role": apitypes.Errorf(http.StatusForbidden, "wrong_role", "no").Reply(),
		"not_ration": {Status: http.StatusNotFound, Body: []byte("<html>")},
	} {
		node := newScript(t, reply, me)
		if _, err := connect(t, Config{URLs: []string{node.URL}}).Me(t.Context()); !apitypes.HasCode(err, code) {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestRetriesEndWithTheContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	c := connect(t, Config{URLs: []string{newScript(t, noMajority).URL}, RetryFor: time.Hour})
	if _, err := c.Me(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestCertificatesAreChecked(t *testing.T) {
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(me.Body)
	}))
	node.Config.ErrorLog = log.New(io.Discard, "", 0)
	node.StartTLS()
	defer node.Close()
	roots := x509.NewCertPool()
	config := Config{URLs: []string{node.URL}, RootCAs: roots, RetryFor: time.Hour}
	if _, err := connect(t, config).Me(t.Context()); err == nil {
		t.Error("an unknown authority was trusted")
	}
	roots.AddCert(node.Certificate())
	if user, err := connect(t, config).Me(t.Context()); err != nil || user.Name != "epi" {
		t.Errorf("got %+v, %v", user, err)
	}
}
