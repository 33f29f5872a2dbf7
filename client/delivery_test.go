package client

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/apitypes"
)

var finishing = apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeFinishing, "charged").Reply()

// refusingURL has a port that is bound and not listening, so that no other test can take it.
func refusingURL(t *testing.T) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	err = syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, unnamed := syscall.Getsockname(socket)
	if err != nil || unnamed != nil {
		t.Fatal(err, unnamed)
	}
	return fmt.Sprint("http://127.0.0.1:", address.(*syscall.SockaddrInet4).Port)
}

func TestAJobThatWasNeverSentSaysSo(t *testing.T) {
	closed := refusingURL(t)
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	plain := strings.Replace(newScript(t, answered).URL, "http", "https", 1)
	large := countJob
	large.SQL += strings.Repeat(" ", maxDirectBytes)
	for _, job := range []JobRequest{countJob, large} {
		for want, config := range map[string]Config{
			"no node answered":    {URLs: []string{closed}, RetryFor: -1},
			"set RATION_CA":       {URLs: []string{untrusted.URL, closed}, RetryFor: time.Hour},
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
	node, gone := newScript(t, waiting), strings.TrimPrefix(refusingURL(t), "http://")
	c := connect(t, Config{URLs: []string{node.URL}, RetryFor: -1})
	_, err := c.Run(t.Context(), "a", countJob, func(*Job) { c.Close(); c.sender.nodes.all[0].url.Host = gone })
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

func TestARefusalOfAnIDThatMayHaveBeenSentIsCheckedWithTheLedger(t *testing.T) {
	refused := apitypes.Errorf(http.StatusBadRequest, "bad_patience", "too long").Reply()
	unknown := apitypes.Errorf(http.StatusNotFound, "unknown_job", "none").Reply()
	for name, ask := range map[string]func(*Client) (*Job, error){
		"Run":    func(c *Client) (*Job, error) { return c.Run(t.Context(), "a", countJob, nil) },
		"Submit": func(c *Client) (*Job, error) { return c.Submit(t.Context(), "a", countJob, 0) },
		"Query":  func(c *Client) (*Job, error) { return c.Query(t.Context(), countJob) },
	} {
		for exists, found := range map[bool]Reply{true: waiting, false: unknown} {
			_, err := ask(connect(t, Config{URLs: []string{newScript(t, refused, found).URL}, RetryFor: -1}))
			if got, ok := errors.AsType[*Error](err); !ok || got.Code != "bad_patience" || got.Retryable() != (exists && name != "Query") {
				t.Errorf("%s, where the job exists: %v, got %v", name, exists, err)
			}
		}
	}
}
