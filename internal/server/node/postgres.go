package node

import (
	"context"
	"net"
	"time"

	"ration/internal/server/door"
	"ration/internal/server/pgwire"
)

// portRetryInterval is how often a node tries again for a PostgreSQL port that is taken.
const portRetryInterval = 5 * time.Second

// listenForPostgres returns what serves PostgreSQL's protocol until ctx ends. A port that is
// taken does not stop the node, whose replicas and HTTP clients do not need it.
func (n *node) listenForPostgres(ctx context.Context) (serve func()) {
	if n.config.PostgresListen == "" {
		return func() {}
	}
	server := &pgwire.Server{
		Checks: door.Checks{Admission: n.admission, Catalog: n.catalog, Node: n, Witness: n.accounts},
		SignOn: n.signOn, Jobs: n.jobs, Waiters: n.waiters, TLS: n.clientTLS("postgresql"), Logger: n.logger,
		SecurityLog: n.securityLog, Refused: newAccessLog(n.logger, n.signOn.OwnerOf).notePostgresRefusal,
	}
	sockets, err := net.Listen("tcp", n.config.PostgresListen)
	if err != nil {
		n.logger.Warn("PostgreSQL's protocol is not served until postgres_listen is free", "error", err)
	}
	return func() {
		for ; err != nil; sockets, err = net.Listen("tcp", n.config.PostgresListen) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(portRetryInterval):
			}
		}
		server.Serve(ctx, n.admission.Listen(sockets))
	}
}

func (l *accessLog) notePostgresRefusal(token string, from net.Addr) {
	if !l.refusals.Allow() {
		l.unlogged.Add(1)
		return
	}
	line := []any{"route", "postgres", "from", from.String(), "unlogged_refusals", l.unlogged.Swap(0)}
	if owner := l.ownerOf(token); owner != nil {
		line = append(line, "user", owner.Name)
	}
	l.logger.Warn("request", line...)
}
