package httpapi

import (
	"cmp"
	"net/http"
	"reflect"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// public marks a route that needs no token. Its calls have no user.
const public = ^catalog.Roles(0)

// route describes an endpoint.
type route struct {
	name    string // the OpenAPI operation ID, such as submitJob
	method  string
	path    string // with {wildcards}, as in http.ServeMux
	summary string
	roles   catalog.Roles // the caller needs one of them
	query   []parameter
	witness witness

	// wait is how long a request may queue even if its caller offers less.
	wait time.Duration
	// timeout replaces admission.WorkTimeout, if it is not zero.
	timeout time.Duration
	// largestBody replaces maxBodyBytes, if it is not zero.
	largestBody int64
	// hasSchemas says that the reply may have many megabytes of codes, so it is sent as it is encoded.
	hasSchemas bool
	// bodyIsOptional takes no body for an empty object.
	bodyIsOptional bool
	// refusesUnknownParameters is for a route on which a misspelt parameter would do harm.
	refusesUnknownParameters bool
	// changesTokens lets a request finish although it revokes its own token, or changes its own user's access.
	changesTokens bool
	// followsRows is for a route whose number of calls depends on rows, which keeps it out of the security log.
	followsRows bool
	// servesStale accepts a token by the node's copy of the catalog, however old that is.
	servesStale bool
	// servesAfterBoot does so only while the copy may be a backup.
	servesAfterBoot bool

	// The bodies, for the OpenAPI document: a value of the JSON type, a
	// mediaType, or nil. handleJSON fills them in.
	request, response any
	// otherStatuses describes the statuses besides 200 whose body is a response.
	otherStatuses map[int]string
}

// parameter describes a query parameter.
type parameter struct {
	name, doc string
	example   any // a value of its type
}

// mediaType describes a body that isn't JSON.
type mediaType string

// none is the request type of an endpoint that takes no body.
type none struct{}

// handle adds an endpoint whose handler writes its own reply. A handler that
// returns an error must have written nothing.
func (s *Server) handle(r route, handler func(*call) error) {
	s.add(r, func(c *call) error {
		if err := c.hear(r); err != nil {
			return err
		}
		return handler(c)
	})
}

func (s *Server) add(r route, handler func(*call) error) {
	if r.roles == 0 {
		panic("api: route " + r.name + " names no roles")
	}
	s.routes = append(s.routes, r)
	s.document(r)
	s.mux.HandleFunc(r.method+" "+r.path, s.guard(r, handler))
}

// handleJSON adds an endpoint that takes an In, unless that is none, and
// replies 200 with an Out. The handler runs as one of admission's reads.
func handleJSON[In, Out any](s *Server, r route, handler func(*call, In) (Out, error)) {
	takesBody := reflect.TypeFor[In]() != reflect.TypeFor[none]()
	if takesBody {
		r.request = *new(In)
	}
	r.response = *new(Out)
	s.add(r, func(c *call) error {
		var in In
		if takesBody && (!r.bodyIsOptional || c.request.ContentLength != 0) {
			if err := c.decode(&in, cmp.Or(r.largestBody, maxBodyBytes)); err != nil {
				return err
			}
		}
		// Only once the body is read does the server notice a caller who has gone, whose change must not be made.
		if err := c.hear(r); err != nil {
			return err
		}
		var out Out
		var reply apitypes.Reply
		err := c.read(func() (err error) {
			if out, err = handler(c, in); err == nil && !r.hasSchemas {
				reply = apitypes.NewReply(http.StatusOK, out)
			}
			return err
		})
		if err != nil {
			return err
		}
		if r.hasSchemas {
			return c.replyWithSchemas(out)
		}
		return c.reply(reply)
	})
}

// refuseUnknownRoute stands in for the plain-text 404 and 405 of http.ServeMux.
func (s *Server) refuseUnknownRoute(c *call) error {
	var allowed []string
	probe := *c.request
	for _, probe.Method = range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&probe); pattern != "/" {
			allowed = append(allowed, probe.Method)
		}
	}
	if len(allowed) == 0 {
		return errUnknownPath
	}
	methods := strings.Join(allowed, ", ")
	c.writer.Header().Set("Allow", methods)
	return apitypes.Errorf(http.StatusMethodNotAllowed, "wrong_method", "this endpoint takes only %s", methods)
}

var errUnknownPath = apitypes.Errorf(http.StatusNotFound, "unknown_path", "there is no such endpoint; %s lists them all", openAPIPath)
