package httpapi

import (
	"net/http"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
)

const (
	// bulkWait is how long an upload or an export may queue.
	bulkWait      = time.Minute
	uploadTimeout = 30 * time.Minute
	// maxKeptRequestBytes has room for a filter, at two bytes a patient and in base 64.
	maxKeptRequestBytes = 3 * apitypes.MaxFilterPatients
	// maxLossesBytes has room for the tallies of 20 years of days with 256 columns of numbers.
	maxLossesBytes = 32 << 20
)

// Store is what loading needs of the block store.
type Store = upload.Store

// loadSteps counts the requests that are being served, by their load's ID.
type loadSteps struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (l *loadSteps) add(c *call, steps int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := c.request.PathValue("id")
	l.counts[id] += steps
	if l.counts[id] == 0 {
		delete(l.counts, id)
	}
	return l.counts[id]
}

func (l *loadSteps) begin(c *call) (end func()) {
	l.add(c, 1)
	return func() { l.add(c, -1) }
}

func (s *Server) addLoadRoutes() {
	loads, steps := upload.NewService(s.Catalog, s.Store, s.Accounts, s.Admission), &loadSteps{counts: map[string]int{}}

	s.handle(route{
		name: "getLoadActivity", method: http.MethodGet, path: "/v1/datasets/{name}/loads/{id}", roles: catalog.Steward, witness: nobody,
		summary: "Say whether this node is at work on a load, for a client that waits for a slow step.", response: apitypes.LoadActivity{},
	}, func(c *call) error {
		return c.reply(apitypes.NewReply(http.StatusOK, apitypes.LoadActivity{Steps: steps.add(c, 0)}))
	})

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

	s.handle(route{
		name: "keptPatients", method: http.MethodPost, path: "/v1/datasets/{name}/loads/{id}/kept", roles: catalog.Steward,
		summary: "List who was ever kept on some days, so that a load can apply days_per_year.",
		request: apitypes.KeptRequest{}, response: apitypes.Kept{}, wait: bulkWait, timeout: uploadTimeout,
	}, func(c *call) error {
		defer steps.begin(c)()
		dataset, err := s.dataset(c)
		if err != nil {
			return err
		}
		var request apitypes.KeptRequest
		if err := c.decode(&request, maxKeptRequestBytes); err != nil {
			return err
		}
		kept, err := loads.Kept(c.context(), dataset, c.request.PathValue("id"), request)
		if err != nil {
			return err
		}
		return c.reply(apitypes.NewReply(http.StatusOK, kept))
	})

	s.handle(route{
		name: "uploadDays", method: http.MethodPut, path: "/v1/datasets/{name}/loads/{id}/days/{first}", roles: catalog.Steward,
		summary: "Upload the coded rows of consecutive days, as the ration command and the Go client do.",
		request: mediaType("application/octet-stream"), response: apitypes.UploadReply{}, wait: bulkWait, timeout: uploadTimeout,
		query: []parameter{{"dry_run", "If true, compare the rows with the stored ones, and store nothing.", false}},
	}, func(c *call) error {
		defer steps.begin(c)()
		dataset, err := s.dataset(c)
		if err != nil {
			return err
		}
		first, err := day.Parse(c.request.PathValue("first"))
		if err != nil {
			return badRequest("bad_date", "the path must end in a date like 2026-12-01")
		}
		counts, err := loads.Upload(c.context(), dataset, upload.Part{
			LoadID: c.request.PathValue("id"), Steward: c.user.Name, First: first,
			Body: &steadyBody{call: c}, SizeBytes: c.request.ContentLength, DryRun: c.request.URL.Query().Get("dry_run") == "true",
		})
		if err != nil {
			return err
		}
		return c.reply(apitypes.NewReply(http.StatusOK, counts))
	})

	handleJSON(s, route{
		name: "checkLosses", method: http.MethodPost, path: "/v1/datasets/{name}/loads/{id}/losses", roles: catalog.Steward,
		summary: "Say whether a commit with these losses would be refused for them. Nothing changes.", wait: bulkWait, largestBody: maxLossesBytes,
	}, func(c *call, losses apitypes.Losses) (apitypes.LossCheck, error) {
		dataset, err := s.dataset(c)
		if err != nil {
			return apitypes.LossCheck{}, err
		}
		return loads.CheckLosses(c.context(), dataset, c.request.PathValue("id"), losses)
	})

	handleJSON(s, route{
		name: "commitLoad", method: http.MethodPost, path: "/v1/datasets/{name}/loads/{id}/commit", roles: catalog.Steward, bodyIsOptional: true,
		largestBody: maxLossesBytes,
		summary:     "Publish all of a load's days at once, unless a patient would pass days_per_year or a year would lose too much. Safe to repeat.", wait: bulkWait, timeout: uploadTimeout,
	}, func(c *call, request apitypes.CommitRequest) (apitypes.LoadCommit, error) {
		defer steps.begin(c)()
		dataset, err := s.dataset(c)
		if err != nil {
			return apitypes.LoadCommit{}, err
		}
		return loads.Commit(c.context(), c.user.Name, dataset, c.request.PathValue("id"), request)
	})
}
