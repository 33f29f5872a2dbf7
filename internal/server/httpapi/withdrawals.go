package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/upload"
)

func (s *Server) addWithdrawalRoutes() {
	loads := upload.NewService(s.Catalog, s.Segments, s.Accounts, s.LoadQueue, s.Admission)

	handleWithdrawal(s, route{
		name: "getErasure", method: http.MethodGet, path: "/v1/datasets/{name}/erasure",
		summary: "Say whether all erased and retired rows have left every node and the vault.",
	}, func(c *call, _ *catalog.Dataset, _ none) error { return s.Catalog.Confirm(c.context()) })

	handleWithdrawal(s, route{
		name: "erasePatients", method: http.MethodPost, path: "/v1/datasets/{name}/erasure", request: apitypes.EraseRequest{},
		summary: "Erase patients from every table, and keep them out of later loads. Safe to repeat.",
	}, func(c *call, dataset *catalog.Dataset, request apitypes.EraseRequest) error {
		return loads.Erase(c.context(), c.user, dataset, request.Patients)
	})
}

// handleWithdrawal adds a steward's endpoint that takes a step, and then says how far the dataset's last withdrawal has come.
// A step may wait for long, so it takes none of admission's places for reads.
func handleWithdrawal[In any](s *Server, r route, step func(*call, *catalog.Dataset, In) error) {
	r.roles, r.response, r.wait, r.timeout = catalog.Steward, apitypes.Erasure{}, bulkWait, uploadTimeout
	s.add(r, func(c *call) error {
		var request In
		if r.request != nil {
			if err := c.decode(&request, maxCommitBytes); err != nil {
				return err
			}
		}
		if err := s.hear(c, r); err != nil {
			return err
		}
		dataset, err := s.dataset(c)
		if err == nil {
			err = step(c, dataset, request)
		}
		if err != nil {
			return err
		}
		return c.reply(apitypes.NewReply(http.StatusOK, s.Segments.Purge(c.context(), dataset.ID)))
	})
}
