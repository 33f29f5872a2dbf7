package node

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/securitylog"
)

const (
	// refusalsPerSecond are logged, since anybody can cause them.
	refusalsPerSecond = 10
	// mostPathBytes has room for any path that the API accepts.
	mostPathBytes = 400
)

// accessLog writes a line for a request. It never writes a token, a query string or a body.
type accessLog struct {
	logger   *slog.Logger
	ownerOf  func(token string) *catalog.User
	refusals *rate.Limiter
	unlogged atomic.Int64 // refusals since the last that was logged
}

func newAccessLog(logger *slog.Logger, ownerOf func(token string) *catalog.User) *accessLog {
	return &accessLog{logger: logger, ownerOf: ownerOf, refusals: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond)}
}

// levelOf keeps what comes by the thousand out of the usual log. The ledger records every job.
func levelOf(r *http.Request, status int) slog.Level {
	_, route, _ := strings.Cut(r.Pattern, " ")
	switch {
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return slog.LevelWarn
	case strings.HasSuffix(route, "/audit") || strings.HasPrefix(route, "/debug/"):
		return slog.LevelInfo
	case route == "" || route == "/v1/sign-on/finish" || r.Method == http.MethodGet || r.Method == http.MethodHead:
		return slog.LevelDebug
	case strings.HasPrefix(route, "/v1/jobs") || route == "/v1/quote" || route == "/v1/dry-run" || strings.Contains(route, "/days/"):
		return slog.LevelDebug
	}
	return slog.LevelInfo
}

func (l *accessLog) note(r *http.Request, status int, took time.Duration) {
	level := levelOf(r, status)
	if !l.logger.Enabled(r.Context(), level) {
		return
	}
	line := []any{"route", r.Pattern, "status", status, "from", r.RemoteAddr, "ms", took.Milliseconds()}
	if level == slog.LevelWarn {
		if !l.refusals.Allow() {
			l.unlogged.Add(1)
			return
		}
		line = append(line, "unlogged_refusals", l.unlogged.Swap(0))
	}
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if owner := l.ownerOf(strings.TrimSpace(token)); owner != nil {
		line = append(line, "user", owner.Name, "path", r.URL.Path[:min(len(r.URL.Path), mostPathBytes)])
	}
	l.logger.Log(r.Context(), level, "request", line...)
}

// securityFolder, in data_dir, has no owner's label, since a node can run without what was in it.
const securityFolder = "security"

func openSecurityLog(config Config, network *transport.Transport, logger *slog.Logger) *securitylog.Log {
	const mostDays = 36500
	log := securitylog.Open(securitylog.Config{
		Disk: vfs.Default, Dir: securityFolder, Node: uint32(network.Self()), Logger: logger,
		Bytes: int64(config.SecurityLogMiB) << 20, Age: time.Duration(min(config.SecurityLogDays, mostDays)) * 24 * time.Hour,
	})
	network.Serve(transport.SecurityLog, log.Serve)
	return log
}
