package client

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
)

var finishing = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeFinishing, "charged").Reply()

func TestAJobThatWasNeverSentSaysSo(t *testing.T) {
	closed := newScript(t, answered)
	closed.Close()
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	plain := strings.Replace(newScript(t, answered).URL, "http", "https", 1)
	large := countJob
	large.SQL += strings.Repeat(" ", maxDirectBytes)
	for _, job := range []JobRequest{countJob, large} {
		for want, config := range map[string]Config{
			"no node answered":    {URLs: []string{closed.URL}, RetryFor: -1},
			"set RATION_CA":       {URLs: []string{untrusted.URL, closed.URL}, RetryFor: time.Hour},
			"doesn't serve https": {URLs: []string{plain}, RetryFor: time.Hour},
		} {
			_, err := connect(t, config).Query(t.Context(), job)
			if !errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		}
		_, err := connect(t, Config{URLs: []string{newScript(t, hangUp).URL}, RetryFor: -1}).Query(t.Context(), job)
		if err == nil || errors.Is(err, ErrNotSent) {
			t.Errorf("after a lost reply: got %v", err)
		}
	}
}

func TestAWaitingJobWasSentThoughItsNodeIsGone(t *testing.T) {
	node := newScript(t, waiting)
	c := connect(t, Config{URLs: []string{node.URL}, RetryFor: -1})
	_, err := c.Run(t.Context(), "a", countJob, func(*Job) { c.Close(); node.Close() })
	if err == nil || errors.Is(err, ErrNotSent) {
		t.Errorf("got %v", err)
	}
}

func TestAFinishingJobIsAwaitedAsAWaitingOneIs(t *testing.T) {
	for name, ask := range map[string]func(*Client) (*Job, error){
		"Run":    func(c *Client) (*Job, error) { return c.Run(t.Context(), "a", countJob, nil) },
		"Submit": func(c *Client) (*Job, error) { return c.Submit(t.Context(), "a", countJob, time.Hour) },
		"Job":    func(c *Client) (*Job, error) { return c.Job(t.Context(), "a", time.Hour) },
	} {
		node := newScript(t, finishing, finishing, finishing, answered)
		job, err := ask(connect(t, Config{URLs: []string{node.URL}, RetryFor: -1}))
		if asked := node.asked(); err != nil || job.State != Answered || len(slices.Compact(asked)) != 1 {
			t.Errorf("%s: got %v after %q", name, err, asked)
		}
	}
	c := connect(t, Config{URLs: []string{newScript(t, finishing).URL}, RetryFor: -1})
	if _, err := c.Submit(t.Context(), "a", countJob, 0); !apitypes.HasCode(err, apitypes.CodeFinishing) {
		t.Errorf("without a wait: got %v", err)
	}
}

func TestAGatewaysErrorIsRetriedWithATrimmedToken(t *testing.T) {
	gateway := Reply{Status: http.StatusBadGateway, Body: []byte(`{"message":"no upstream","reason":"reset"}`)}
	node := newScript(t, gateway, answered)
	_, err := connect(t, Config{URLs: []string{node.URL}}).WithToken(" other\r\n").Query(t.Context(), countJob)
	if asked := node.asked(); err != nil || !strings.HasPrefix(asked[1], "Bearer other PUT") {
		t.Errorf("got %v after %q", err, asked)
	}
}
