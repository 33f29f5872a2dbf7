package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/schema"
)

func (h *userRoutes) addAccessRoutes(s *Server) {
	const accessPath = "/v1/datasets/{name}/access"
	handleJSON(s, route{
		name: "getAccess", method: http.MethodGet, path: accessPath, roles: catalog.Steward | catalog.Auditor,
		summary: "List the rules that say who may query a dataset",
	}, h.getAccess)
	handleChange(s, route{
		name: "setAccess", method: http.MethodPatch, path: accessPath, roles: catalog.Steward, changesTokens: true, largestBody: 1 << 20,
		summary: "Say who may query a dataset, or one of its tables, lookups or columns",
	}, h.setAccess)
}

func (h *userRoutes) getAccess(c *call, _ none) (apitypes.Access, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.Access{}, err
	}
	return apitypes.Access{Rules: orEmpty(dataset.Rules), Extensions: dataset.Extensions}, nil
}

func (h *userRoutes) setAccess(c *call, rule apitypes.Rule) (apitypes.Access, error) {
	dataset, err := c.dataset()
	if err == nil {
		err = h.awaitAccess(c, h.catalog.SetAccess(c.context(), c.user.Name, dataset, rule))
	}
	if err != nil {
		return apitypes.Access{}, err
	}
	return h.getAccess(c, none{})
}

// awaitAccess waits until a change of access binds, unless making it has failed.
func (h *userRoutes) awaitAccess(c *call, failure error) error {
	if failure != nil {
		return failure
	}
	return h.accounts.AwaitAccess(c.context(), h.catalog.View().Version)
}

// hiddenIn returns what descriptions of a dataset must leave out. The other roles load, audit and
// store all of it, so they are shown all of it. Their own queries are checked like anybody's.
func (c *call) hiddenIn(dataset *catalog.Dataset) schema.Hidden {
	if c.user.Roles.Has(catalog.Steward | catalog.Auditor | catalog.Operator | catalog.Source) {
		return nil
	}
	return dataset.HiddenFrom(c.user)
}
