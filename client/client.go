// Package client talks to a Ration cluster. It spreads requests over the nodes,
// moves on from one that fails, and retries a job under the same ID, so that a
// job is charged once however often it is sent.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"time"
	"unicode"

	"ration/internal/apitypes"
)

// Config says where the cluster is and who is asking.
type Config struct {
	URLs  []string // one or more nodes, such as https://ration1.example.org:7400
	Token string
	// RootCAs verifies the nodes' certificates. Nil means the system's.
	RootCAs *x509.CertPool
	// TLS, if set, is used in place of RootCAs.
	TLS *tls.Config
	// RetryFor is how long one call keeps retrying while the cluster is
	// unreachable or unavailable, and at least until it has asked every node or one has replied.
	// While most retries fail, all of a client's calls share a few each second.
	// Zero means 30 seconds; negative, no retries.
	RetryFor time.Duration
}

// Client has a method for each endpoint of the API. It is safe for concurrent use.
type Client struct {
	submitter
	viewsProject string // see ForViewsOf
}

// New checks config and returns a client. It makes no connection yet.
func New(config Config) (*Client, error) {
	nodes, err := newNodes(config.URLs)
	if err != nil {
		return nil, err
	}
	if config.RetryFor == 0 {
		config.RetryFor = defaultRetryFor
	}
	var client Client
	client.sender = sender{
		nodes:    nodes,
		copies:   new(budget),
		retries:  new(budget),
		retryFor: config.RetryFor,
		transport: &http.Transport{
			DialContext:         dialer.DialContext,
			TLSClientConfig:     cmp.Or(config.TLS, &tls.Config{RootCAs: config.RootCAs}),
			TLSHandshakeTimeout: defaultTimeout,
			MaxIdleConnsPerHost: 1 << 14,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		},
	}
	return client.WithToken(config.Token), nil
}

// WithToken returns a client for another user that shares c's connections.
func (c *Client) WithToken(token string) *Client {
	other := *c
	// A control character would end the header. No token has one.
	words := strings.FieldsFunc(strings.TrimSpace(token), unicode.IsControl)
	other.sender.authorization = []string{"Bearer " + strings.Join(words, " ")}
	return &other
}

// Close drops the idle connections.
func (c *Client) Close() {
	c.sender.transport.CloseIdleConnections()
	for _, node := range c.sender.nodes.all {
		node.pool.close()
	}
}

// call makes a request and decodes a successful reply into an Out.
func call[Out any](ctx context.Context, c *Client, r request) (Out, error) {
	if r.method == http.MethodGet {
		r.hedgeAfter = hedgeAfter
	}
	var out Out
	reply, err := c.sender.send(ctx, r)
	if err != nil {
		return out, err
	}
	if err := reply.Err(); err != nil {
		return out, err
	}
	if err = decode(reply.Body, &out); err == nil && isAnotherObject(reply.Body, &out) {
		err = apitypes.NotRation(reply.Status)
	}
	return out, err
}

// isAnotherObject reports whether a body has filled nothing of the struct that out points at, and has other fields.
func isAnotherObject(body []byte, out any) bool {
	if value := reflect.ValueOf(out).Elem(); !value.IsZero() || value.NumField() == 0 {
		return false
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return decoder.Decode(out) != nil
}

func decode(body []byte, out any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(out); err != nil {
		return fmt.Errorf("read the server's reply: %w", err)
	}
	return nil
}
