package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (s *Server) addPriceRoutes() {
	handleJSON(s, route{
		name: "getPrice", method: http.MethodGet, path: "/v1/prices/{id}", roles: catalog.Analyst, witness: nobody,
		summary: "Get the price of one of your jobs as a part of your share and of the cap, with its slice",
	}, s.getPrice)
	handleJSON(s, route{
		name: "getSlices", method: http.MethodGet, path: "/v1/datasets/{name}/slices", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Get the budget by slice: the base, and each column's fullest values", query: rangeParameters,
	}, s.getSlices)
}

func (s *Server) getPrice(c *call, _ none) (apitypes.Price, error) {
	id, err := c.jobID()
	if err != nil {
		return apitypes.Price{}, err
	}
	return s.Jobs.Price(c.context(), c.user, id)
}

func (s *Server) getSlices(c *call, _ none) (apitypes.SliceBudget, error) {
	dataset, days, err := s.datasetDays(c)
	if err != nil {
		return apitypes.SliceBudget{}, err
	}
	return s.Accounts.Slices(c.context(), dataset, days)
}
