package httpapi

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

var orderParameters = []parameter{
	{"change", "An ID of your choice, given with seen. The change applies once, however often it is sent.", ""},
	{"seen", "The version from GET /v1/catalog. The change gets 409 concurrent_change if what it sets has been changed since.", 0},
}

func (h *clusterRoutes) addCatalogRoute(s *Server) {
	handleJSON(s, route{
		name: "getCatalog", method: http.MethodGet, path: "/v1/catalog", roles: catalog.AllRoles | catalog.Monitor,
		summary: "Get the catalog's version, to make a change against",
	}, func(*call, none) (apitypes.Catalog, error) {
		return apitypes.Catalog{Version: h.catalog.View().Version}, nil
	})
}

// handleChange is handleJSON for an endpoint that makes one change to the catalog, and takes orderParameters.
func handleChange[In, Out any](s *Server, r route, handler func(*call, In) (Out, error)) {
	r.query, r.refusesUnknownParameters = append(r.query, orderParameters...), true
	handleJSON(s, r, func(c *call, in In) (out Out, err error) {
		if err := c.takeOrder(in); err != nil {
			return out, err
		}
		return handler(c, in)
	})
}

// takeOrder puts the request's order, if it has one, in its context. The ID stands for this very
// request, so one that is used again for another cannot pass off the first's outcome.
func (c *call) takeOrder(body any) error {
	query := c.request.URL.Query()
	if !query.Has("change") && !query.Has("seen") {
		return nil
	}
	seen, err := strconv.ParseUint(query.Get("seen"), 10, 64)
	if err != nil || query.Get("change") == "" {
		return badRequest("bad_change", "give both change, which is an ID of your choice, and seen, which is the version from GET /v1/catalog")
	}
	id := sha256.New()
	if err := json.NewEncoder(id).Encode([]any{c.user.ID, query.Get("change"), seen, c.request.Method, c.request.URL.Path, body}); err != nil {
		return err
	}
	c.ctx = catalog.WithOrder(c.ctx, catalog.Order{ID: id.Sum(nil), Seen: seen})
	return nil
}
