package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

const (
	// finishTimeout is how long requests get to finish when the node stops.
	// Those that outlast it are waiting for budget or a majority, and are
	// cancelled; their jobs are durable, and the client asks another node.
	finishTimeout = 3 * time.Second
	// replyTimeout is how long cancelled requests then get to say so.
	replyTimeout = time.Second
)

func listenForClients(config Config) (net.Listener, error) {
	if config.TLSCertificate == "" {
		return net.Listen("tcp", config.Listen) // Config.validate has seen that it is loopback
	}
	certificate, err := tls.LoadX509KeyPair(config.TLSCertificate, config.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("reading tls_certificate and tls_key: %w", err)
	}
	return tls.Listen("tcp", config.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}})
}

// serve answers clients until ctx ends and their requests have finished.
func (n *node) serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	requests, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	server := &http.Server{
		Handler:           n.metrics.measure(handler),
		BaseContext:       func(net.Listener) context.Context { return requests },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}

	n.logger.Info("stopping", "cause", context.Cause(ctx))
	n.stopping.Store(true)
	defer time.AfterFunc(finishTimeout, cancelRequests).Stop()
	deadline, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout+replyTimeout)
	defer cancel()
	if server.Shutdown(deadline) != nil {
		n.logger.Warn("closing connections that are still open")
	}
	return nil
}

// Readiness fails while clients should use another node. A group without a
// leader doesn't make it fail, because jobs on other shards still run.
func (n *node) Readiness() (apitypes.Readiness, error) {
	if n.stopping.Load() {
		return apitypes.Readiness{}, apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping", "this node is stopping: use another")
	}
	if err := n.catalog.Current(); err != nil {
		return apitypes.Readiness{}, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale, "%v", err)
	}
	if err := n.host.Err(); err != nil {
		// The cause may name files, and this reply needs no token.
		return apitypes.Readiness{}, apitypes.Errorf(http.StatusServiceUnavailable, "replicas_stopped",
			"this node's replicas have stopped: %s", diskFault(err))
	}
	readiness := apitypes.Readiness{Node: uint32(n.transport.Self())}
	for group, members := range n.catalog.View().Placement {
		for _, member := range members {
			if member == n.transport.Self() && n.host.Leader(group) == 0 {
				readiness.Leaderless++
			}
		}
	}
	return readiness, nil
}
