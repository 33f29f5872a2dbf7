package httpapi

import (
	"net/http"
	"reflect"
	"strings"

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
	if r.roles == 0 {
		panic("api: route " + r.name + " names no roles")
	}
	s.routes = append(s.routes, r)
	s.document(r)
	s.mux.HandleFunc(r.method+" "+r.path, s.guard(r.roles, handler))
}

// handleJSON adds an endpoint that takes an In, unless that is none, and
// replies 200 with an Out.
func handleJSON[In, Out any](s *Server, r route, handler func(*call, In) (Out, error)) {
	takesBody := reflect.TypeFor[In]() != reflect.TypeFor[none]()
	if takesBody {
		r.request = *new(In)
	}
	r.response = *new(Out)
	s.handle(r, func(c *call) error {
		var in In
		if takesBody {
			if err := c.decode(&in, maxBodyBytes); err != nil {
				return err
			}
		}
		out, err := handler(c, in)
		if err != nil {
			return err
		}
		return c.reply(apitypes.NewReply(http.StatusOK, out))
	})
}

// guard lets only callers with one of the roles through to handler, and reports errors.
func (s *Server) guard(roles catalog.Roles, handler func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{writer: w, request: r}
		err := s.authorize(c, roles)
		if err == nil {
			err = handler(c)
		}
		if err != nil {
			c.reply(s.explain(c, err).Reply())
		}
	}
}

func (s *Server) authorize(c *call, roles catalog.Roles) (err error) {
	if roles == public {
		return nil
	}
	scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return apitypes.Errorf(http.StatusUnauthorized, "no_token", "send your token in the header Authorization: Bearer TOKEN")
	}
	if c.user, err = s.Catalog.Authenticate(token); err != nil {
		return err
	}
	if !c.user.Roles.Has(roles) {
		return apitypes.Errorf(http.StatusForbidden, "wrong_role", "this needs the role %s, and %s has only %s",
			strings.Join(roles.Names(), " or "), c.user.Name, strings.Join(c.user.Roles.Names(), " and "))
	}
	return nil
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
		return apitypes.Errorf(http.StatusNotFound, "unknown_path", "there is no such endpoint; %s lists them all", openAPIPath)
	}
	methods := strings.Join(allowed, ", ")
	c.writer.Header().Set("Allow", methods)
	return apitypes.Errorf(http.StatusMethodNotAllowed, "wrong_method", "this endpoint takes only %s", methods)
}
