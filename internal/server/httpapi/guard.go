package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/door"
)

type connectionKey struct{}

// ConnectionContext is the ConnContext of a server that listens through admission.
func ConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	if secured, ok := connection.(*tls.Conn); ok {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// guard admits a request, lets only callers with one of the route's roles through
// to handler, and reports errors.
func (s *Server) guard(r route, handler func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		c := &call{server: s, writer: w, request: request, ctx: request.Context()}
		defer c.record(r)
		arrival := admission.Arrival{User: admission.Strangers, Wait: r.wait, Timeout: r.timeout}
		arrival.Connection, _ = c.ctx.Value(connectionKey{}).(*admission.Connection)
		token, refusal := s.authorize(c, r)
		refusal = cmp.Or(checkHeaderSize(request), refusal)
		if refusal == nil && c.user != nil {
			c.wait, refusal = offeredWait(request)
			refusal = cmp.Or(r.checkQuery(request.URL.RawQuery), refusal)
			arrival.Wait = max(arrival.Wait, c.wait)
		}
		if c.user != nil {
			arrival.User, c.token, c.ctx = c.user.ID, token, catalog.WithActor(c.ctx, c.user)
			if s.isBusy() {
				w.Header().Set(apitypes.BusyHeader, "1")
			}
		} else if request.ContentLength != 0 {
			w.Header().Set("Connection", "close") // or the server would wait for the body before it replied
			if refusal != nil {
				// Delaying this refusal would slow nobody, who can always connect again, and would hold memory.
				_ = c.reply(c.explain(refusal).Reply())   // it never fails
				_ = http.NewResponseController(w).Flush() // a dismissed connection may be closed at any moment
				arrival.Connection.Dismiss()
				return
			}
		}
		if !r.changesTokens {
			arrival.Token, arrival.Bearer, arrival.CatalogVersion = token, c.user, s.Catalog.View().Version
		}

		// Any other request that is to be refused enters too, so that refusals are paced.
		ctx, admitted, err := s.Admission.Enter(c.ctx, arrival)
		if err == nil {
			defer admitted.Leave()
			c.ctx, c.admitted, err = ctx, admitted, refusal
		} else if c.user == nil && refusal == nil {
			err = nil // a crowd of strangers must not make a healthy node fail its probes
		}
		if err == nil {
			err = handler(c)
		}
		if err != nil {
			c.findSQL(r)
			_ = c.reply(c.explain(err).Reply()) // it never fails
		}
	}
}

// authorize sets the call's user, and returns their token, if that is valid.
func (s *Server) authorize(c *call, r route) (token string, err error) {
	if r.roles == public {
		return "", nil
	}
	if token = bearerToken(c.request); token == "" {
		return "", apitypes.Errorf(http.StatusUnauthorized, "no_token",
			"send your token in the header Authorization: Bearer TOKEN")
	}
	c.user, err = s.SignOn.Authenticate(c.ctx, token)
	isBackup := errors.Is(err, catalog.ErrMayBeRestored) || errors.Is(err, catalog.ErrNeedsRestore)
	if err != nil && r.servesStale && s.Catalog.CheckTokensMayPass() != nil || r.servesAfterBoot && isBackup {
		if user, refusal := s.Catalog.View().Authenticate(token, time.Now()); refusal == nil {
			c.user, err = user, nil
		}
	}
	if err != nil {
		return "", err
	}
	return token, s.checks().Permit(c.user, r.roles)
}

func bearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

func (s *Server) checks() door.Checks {
	return door.Checks{Admission: s.Admission, Catalog: s.Catalog, Node: s.Cluster, Witness: s.Accounts}
}

// offeredWait reads the parameter wait, which any request with a token may have.
func offeredWait(request *http.Request) (time.Duration, error) {
	text := request.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || seconds < 0 || math.IsNaN(seconds) {
		return 0, badRequest("bad_wait", "wait must be a number of seconds, 0 or more")
	}
	return time.Duration(min(seconds, apitypes.MaxWait.Seconds()) * float64(time.Second)), nil
}

// read runs the work of a request that is not a job, in its user's turn.
func (c *call) read(work func() error) error {
	if c.user == nil {
		return work()
	}
	end, err := c.server.Admission.Read(c.ctx)
	if err != nil {
		return err
	}
	defer end()
	return work()
}

const (
	maxHeaderBytes = 16 << 10
	// ReadHeaderBytes is how much net/http should read. It refuses more in plain text, so it gets a higher limit than the API's.
	ReadHeaderBytes = 28 << 10
)

func checkHeaderSize(request *http.Request) error {
	size := len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(": \r\n") + len(value)
		}
	}
	if size > maxHeaderBytes {
		return apitypes.Errorf(http.StatusRequestHeaderFieldsTooLarge, "headers_too_large",
			"the URL and headers are over the limit of %d KiB; send fewer cookies or other headers", maxHeaderBytes>>10)
	}
	return nil
}
