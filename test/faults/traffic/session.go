// Package traffic uses a cluster as analysts and a steward would, through its
// HTTP API alone, and records every request and reply. It judges nothing.
package traffic

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
)

const (
	// Analysts is how many users send jobs with one token throughout.
	Analysts = 12
	// visitors is how many more have their tokens revoked and their spend limited.
	visitors = 4
	// replyTimeout outlasts a node's own patience with a shard that has no majority.
	replyTimeout = 6 * time.Second
	// progressTimeout is what promise 5 allows.
	progressTimeout = 5 * time.Minute
)

// Target is a running cluster. Node i+1 is at URLs[i].
type Target struct {
	URLs    []string
	Spares  int // how many of the last URLs are for nodes that are yet to be added
	RootCAs *x509.CertPool
	Token   string // with every role
}

// Session is one run's users, datasets and jobs. It is safe for concurrent use.
type Session struct {
	Admin *client.Client

	target    Target
	dir       string
	log       *record.Writer
	http      *http.Client
	prefix    string     // of the names that it makes, so that runs can share a cluster
	analysts  []*analyst // the visitors are last
	shards    int
	dashboard *dashboard            // nil without a Crowd
	nodes     atomic.Pointer[[]int] // that clients know of

	mutex    sync.Mutex
	datasets []*Dataset
	jobs     []*Job
}

// Open waits for the cluster to be healthy, and adds the analysts. Audit exports go to dir.
func Open(ctx context.Context, target Target, dir string, log *record.Writer) (*Session, error) {
	admin, err := client.New(client.Config{URLs: target.URLs, Token: target.Token, RootCAs: target.RootCAs})
	if err != nil {
		return nil, err
	}
	s := &Session{Admin: admin, target: target, dir: dir, log: log, prefix: fmt.Sprintf("f%06x", rand.N(1<<24)), http: &http.Client{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: target.RootCAs}, MaxIdleConnsPerHost: 512, IdleConnTimeout: time.Minute},
	}}
	status, err := s.AwaitHealthy(ctx)
	if err != nil {
		return nil, err
	}
	var nodes []int
	for i := range len(target.URLs) - target.Spares {
		nodes = append(nodes, i+1)
	}
	s.UseNodes(nodes)
	s.RecordLayout(0, status)
	s.shards = len(status.Shards)
	for i := range Analysts + visitors {
		credential, err := admin.AddUser(ctx, client.NewUser{Name: fmt.Sprint(s.prefix, "-", i), Roles: []string{"analyst"}})
		if err != nil {
			return nil, err
		}
		s.analysts = append(s.analysts, &analyst{name: credential.Name, tokens: []string{credential.Token}})
	}
	return s, nil
}

// UseNodes tells the clients which nodes there are.
func (s *Session) UseNodes(nodes []int) { s.nodes.Store(new(slices.Clone(nodes))) }

// RecordLayout records where a healthy cluster has its shards, which began to move there at start.
func (s *Session) RecordLayout(start time.Duration, status client.Status) {
	layout := record.Event{Kind: record.Layout, Start: start, Began: s.log.Began}
	for _, shard := range status.Shards {
		layout.Members = append(layout.Members, Members(shard))
	}
	s.log.Add(layout)
}

// Members returns the nodes that a group belongs on, its preferred leader first.
func Members(group client.GroupStatus) (nodes []int) {
	for _, node := range group.Wanted {
		nodes = append(nodes, int(node))
	}
	return nodes
}

// Close drops the session's connections.
func (s *Session) Close() {
	s.Admin.Close()
	s.http.CloseIdleConnections()
}

// AwaitHealthy waits until every replica and block is where it should be, and has been checked.
// Traffic on a busy disk can keep the nodes slow for as long as it lasts, so only Settle waits for that to end.
func (s *Session) AwaitHealthy(ctx context.Context) (status client.Status, err error) {
	err = Persist(ctx, func() (err error) {
		if status, err = s.Admin.Status(ctx); err == nil && !clustertest.IsSound(status) {
			err = fmt.Errorf("the cluster is not healthy: %q", status.Problems)
		}
		if err == nil && slices.ContainsFunc(status.Nodes, func(node apitypes.NodeStatus) bool { return node.Checking }) {
			err = errors.New("a node is still checking its files")
		}
		return err
	})
	return status, err
}

// Persist tries until it succeeds, for as long as promise 5 allows.
func Persist(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(progressTimeout); ; {
		if err := try(); err == nil || time.Now().After(deadline) || !Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Sleep reports false if ctx ends first.
func Sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (s *Session) anyNode() int {
	nodes := *s.nodes.Load()
	return nodes[rand.N(len(nodes))]
}

// throughEach uses every node at once, and waits for them all.
func (s *Session) throughEach(use func(node int)) {
	var running sync.WaitGroup
	for _, node := range *s.nodes.Load() {
		running.Go(func() { use(node) })
	}
	running.Wait()
}

// exchange sends event.Method to event.Node once, and records what comes of it.
func (s *Session) exchange(event record.Event, token, path string, body []byte, timeout time.Duration) record.Event {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	event.Start = s.log.Now()
	status, reply, err := s.send(ctx, event.Method, s.target.URLs[event.Node-1]+path, token, body)
	switch {
	case err != nil:
		event.Error = err.Error()
	case json.Valid(reply):
		event.Status, event.Body = status, reply
	default:
		event.Status, event.Error = status, string(reply)
	}
	s.log.Add(event)
	return event
}

func (s *Session) send(ctx context.Context, method, url, token string, body []byte) (status int, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := s.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}

// readBudget reads balances through any node.
func (s *Session) readBudget(kind record.Kind, dataset string, days client.Range) ([]client.Block, error) {
	path := fmt.Sprintf("/v1/datasets/%s/budget?from=%s&to=%s", dataset, days.First, days.Last)
	event := s.exchange(record.Event{Kind: kind, Node: s.anyNode(), Method: http.MethodGet, Dataset: dataset}, s.target.Token, path, nil, replyTimeout)
	if event.Status != http.StatusOK {
		return nil, fmt.Errorf("reading the budget of %s: %d %s%s", dataset, event.Status, event.Body, event.Error)
	}
	var budget client.Budget
	err := json.Unmarshal(event.Body, &budget)
	return budget.Blocks, err
}
