package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (h *clusterRoutes) addURLRoutes(s *Server) {
	handleJSON(s, route{
		name: "listNodeURLs", method: http.MethodGet, path: "/v1/node-urls", roles: catalog.AllRoles, witness: nobody,
		summary: "List where clients reach the active nodes",
	}, func(c *call, _ none) (apitypes.NodeURLs, error) {
		return apitypes.NodeURLs{URLs: h.cluster.URLs(c.ctx)}, nil
	})
}
