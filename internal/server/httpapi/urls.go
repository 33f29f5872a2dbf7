package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (s *Server) addURLRoutes() {
	handleJSON(s, route{
		name: "listNodeURLs", method: http.MethodGet, path: "/v1/node-urls", roles: catalog.AllRoles, witness: nobody,
		summary: "List where clients reach the active nodes",
	}, func(*call, none) (apitypes.NodeURLs, error) {
		list := apitypes.NodeURLs{URLs: []string{}}
		for _, node := range s.Catalog.View().NodesIn(catalog.Active) {
			list.URLs = append(list.URLs, node.URL)
		}
		return list, nil
	})
}
