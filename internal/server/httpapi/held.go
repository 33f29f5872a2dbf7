package httpapi

import (
	"net/http"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/upload"
)

func (h *loadRoutes) addHeldLoadRoutes(s *Server, loads *upload.Service) {
	const path = "/v1/datasets/{name}/held-loads"
	named := func(c *call) (*catalog.Dataset, uint64, error) {
		number, err := strconv.ParseUint(c.request.PathValue("number"), 10, 64)
		if err != nil {
			return nil, 0, badRequest("bad_request", "a held load is named by its number")
		}
		dataset, err := c.dataset()
		return dataset, number, err
	}

	handleJSON(s, route{
		name: "listHeldLoads", method: http.MethodGet, path: path, roles: catalog.Steward,
		summary: "List the loads of sources' tokens that a guard has stopped, and that wait for a steward",
	}, func(c *call, _ none) (list apitypes.HeldLoadList, _ error) {
		dataset, err := c.dataset()
		if err != nil {
			return list, err
		}
		return upload.HeldLoads(dataset), nil
	})

	accept := route{
		name: "acceptHeldLoad", method: http.MethodPost, path: path + "/{number}", roles: catalog.Steward, request: apitypes.Acceptance{}, response: apitypes.LoadCommit{},
		summary: "Publish a held load, unless a guard still stops it. Safe to repeat.", wait: bulkWait, timeout: uploadTimeout, query: []parameter{watchParameter},
	}
	s.add(accept, func(c *call) error { // it may wait for long, so it takes none of admission's places for reads
		defer h.steps.begin(c)()
		var flags apitypes.Acceptance
		if err := c.decode(&flags, 1<<10); err != nil {
			return err
		}
		if err := c.hear(accept); err != nil {
			return err
		}
		dataset, number, err := named(c)
		if err != nil {
			return err
		}
		return c.replyWith(loads.Accept(c.context(), c.user, dataset.ID, number, flags))
	})

	handleJSON(s, route{
		name: "dismissHeldLoad", method: http.MethodDelete, path: path + "/{number}", roles: catalog.Steward,
		summary: "Give up a held load for good, and delete its rows, or give up the rest of a folder. Safe to repeat.",
	}, func(c *call, _ none) (struct{}, error) {
		dataset, number, err := named(c)
		if err == nil {
			err = loads.Dismiss(c.context(), c.user, dataset.ID, number)
		}
		return struct{}{}, err
	})
}
