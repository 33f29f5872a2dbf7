package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
)

// Store is what loading needs of the block store.
type Store = upload.Store

func (s *Server) addLoadRoutes() {
	loads := upload.NewService(s.Catalog, s.Store, s.Jobs)

	handleJSON(s, route{
		name: "beginLoad", method: http.MethodPost, path: "/v1/datasets/{name}/loads", roles: catalog.Steward,
		summary: "Begin a load. Nothing changes until it is committed.",
	}, func(c *call, request apitypes.LoadRequest) (apitypes.LoadTicket, error) {
		dataset, err := s.dataset(c)
		if err != nil {
			return apitypes.LoadTicket{}, err
		}
		return loads.Begin(c.context(), dataset, request)
	})

	handleJSON(s, route{
		name: "uploadDays", method: http.MethodPut, path: "/v1/datasets/{name}/loads/{id}/days/{first}", roles: catalog.Steward,
		summary: "Upload the coded rows of consecutive days, as the ration command and the Go client do.",
		request: mediaType("application/octet-stream"),
	}, func(c *call, _ none) (apitypes.Upload, error) {
		dataset, err := s.dataset(c)
		if err != nil {
			return apitypes.Upload{}, err
		}
		first, err := day.Parse(c.request.PathValue("first"))
		if err != nil {
			return apitypes.Upload{}, badRequest("bad_date", "the path must end in a date like 2026-12-01")
		}
		return loads.Upload(c.context(), dataset, c.request.PathValue("id"), first, c.request.Body, c.request.ContentLength)
	})

	handleJSON(s, route{
		name: "commitLoad", method: http.MethodPost, path: "/v1/datasets/{name}/loads/{id}/commit", roles: catalog.Steward,
		summary: "Publish all of a load's days at once. Safe to repeat.",
	}, func(c *call, _ none) (apitypes.LoadCommit, error) {
		dataset, err := s.dataset(c)
		if err != nil {
			return apitypes.LoadCommit{}, err
		}
		return loads.Commit(c.context(), c.user.Name, dataset, c.request.PathValue("id"))
	})
}
