package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/server/door"
	"ration/internal/server/httpapi"
	"ration/internal/shipping"
	"ration/internal/stall"
)

const (
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = httpapi.ReadHeaderBytes
)

// listenForClients speaks only HTTP/1.1, in which a request has a connection to
// itself. HTTP/2 would let one connection hold many requests' buffers, and stall
// each where no deadline on the socket sees it.
func (n *node) listenForClients() (net.Listener, error) {
	secured := n.clientTLS("http/1.1") // without it, Config.validate has seen that the address is loopback
	if secured != nil {
		if err := n.readCertificate(); err != nil {
			return nil, err
		}
	}
	sockets, err := net.Listen("tcp", n.config.Listen)
	if err != nil {
		return nil, err
	}
	if secured == nil {
		return n.admission.Listen(sockets), nil
	}
	return tls.NewListener(n.admission.Listen(sockets), secured), nil
}

// clientTLS returns nil on a node without a certificate.
func (n *node) clientTLS(protocol string) *tls.Config {
	if n.config.TLSCertificate == "" {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate(), nil },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			hello.Conn.(interface{ BeginHandshake() }).BeginHandshake() // an admission.Connection, perhaps wrapped
			return nil, nil                                             // which keeps this configuration
		},
		NextProtos: []string{protocol},
		// Otherwise a young connection's answers leave in packets of 1 to 4 KB, each of which costs as much as a whole one.
		DynamicRecordSizingDisabled: true,
	}
}

// serve answers clients until ctx ends and their requests have finished.
func (n *node) serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	requests, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	server := &http.Server{
		Handler:        n.metrics.measure(handler, newAccessLog(n.logger, n.signOn.OwnerOf)),
		BaseContext:    func(net.Listener) context.Context { return requests },
		ConnContext:    httpapi.ConnectionContext,
		ReadTimeout:    admission.ProgressTimeout, // a handler that reads a body extends it
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		// Anybody can make a handshake fail, and so fill the log.
		ErrorLog: slog.NewLogLogger(withoutHandshakes{n.logger.Handler()}, slog.LevelWarn),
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
	defer time.AfterFunc(door.FinishTimeout, cancelRequests).Stop()
	deadline, cancel := context.WithTimeout(context.WithoutCancel(ctx), door.FinishTimeout+door.ReplyTimeout)
	defer cancel()
	if server.Shutdown(deadline) != nil {
		n.logger.Warn("closing connections that are still open")
	}
	return nil
}

// withoutHandshakes logs failed TLS handshakes at the debug level.
type withoutHandshakes struct{ slog.Handler }

func (h withoutHandshakes) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "http: TLS handshake error") {
		record.Level = slog.LevelDebug
	}
	if !h.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

var errStopping = apitypes.Errorf(http.StatusServiceUnavailable, "node_stopping", "this node is stopping: use another")

// replicasStopped leaves out the cause, which may name files, since its reply needs no token.
func replicasStopped(cause error) *apitypes.Error {
	return apitypes.Errorf(http.StatusServiceUnavailable, "replicas_stopped", "this node's replicas have stopped: %s", diskFault(cause))
}

// Readiness fails while clients should use another node. A group without a
// leader doesn't make it fail, because jobs on other shards still run.
func (n *node) Readiness() (apitypes.Readiness, error) { return n.readinessWith(n.host) }

// replicaHealth is the part of replica.Host that readiness depends on.
type replicaHealth interface {
	Err() error
	Hangs() bool
	Leader(replica.GroupID) replica.NodeID
	Shipping() []shipping.Status
	AwaitsVault() bool
}

func (n *node) readinessWith(host replicaHealth) (apitypes.Readiness, error) {
	if n.stopping.Load() {
		return apitypes.Readiness{}, errStopping
	}
	if err := n.catalog.Current(); err != nil {
		return apitypes.Readiness{}, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale, "%v", err)
	}
	if err := host.Err(); err != nil {
		return apitypes.Readiness{}, replicasStopped(err)
	}
	if host.Hangs() {
		return apitypes.Readiness{}, replicasStopped(stall.ErrHung)
	}
	zones := map[replica.NodeID]string{}
	for _, node := range n.catalog.View().NodesIn(catalog.Active) {
		zones[node.ID] = node.Zone
	}
	readiness := apitypes.Readiness{Node: uint32(n.transport.Self()), InTouch: n.transport.IsInTouch(zones)}
	for group, members := range n.catalog.View().Placement {
		for _, member := range members {
			if member == n.transport.Self() && host.Leader(group) == 0 {
				readiness.Leaderless++
				readiness.NeedsRestore = readiness.NeedsRestore || n.frozen.IsFrozen(group) && n.vault.Named()
			}
		}
	}
	for group := range n.catalog.View().Placement {
		if host.Leader(group) == n.transport.Self() && !n.vault.Named() {
			readiness.Serves = append(readiness.Serves, uint32(group))
		}
	}
	for _, status := range host.Shipping() {
		justElected := !status.Leading && n.vault.Named() && host.Leader(replica.GroupID(status.Group)) == n.transport.Self()
		switch {
		case justElected || status.Checking:
			readiness.Leaderless++
		case status.Fenced:
			readiness.NeedsRestore = true
		case status.Verified:
			readiness.Serves = append(readiness.Serves, uint32(status.Group))
		case status.Fault != "":
			readiness.Unverified = true
		}
	}
	readiness.Unverified = readiness.Unverified || host.AwaitsVault() && n.vault.Outage() != nil
	slices.Sort(readiness.Serves)
	return readiness, nil
}
