package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (h *datasetRoutes) addPriceRoutes(s *Server) {
	handleJSON(s, route{
		name: "getPrice", method: http.MethodGet, path: "/v1/prices/{id}", roles: catalog.Analyst, witness: nobody,
		summary: "Get the price of one of your jobs as a part of your share and of the cap, with its slice",
	}, h.getPrice)
	handleJSON(s, route{
		name: "getSlices", method: http.MethodGet, path: "/v1/datasets/{name}/slices", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Get the budget by slice: the base, and each column's fullest values", query: rangeParameters,
	}, h.getSlices)
}

func (h *datasetRoutes) getPrice(c *call, _ none) (apitypes.Price, error) {
	id, err := c.jobID()
	if err != nil {
		return apitypes.Price{}, err
	}
	return h.jobs.Price(c.context(), c.user, id)
}

func (h *datasetRoutes) getSlices(c *call, _ none) (apitypes.SliceBudget, error) {
	dataset, days, err := c.datasetDays()
	if err != nil {
		return apitypes.SliceBudget{}, err
	}
	return h.accounts.Slices(c.context(), dataset, days)
}
