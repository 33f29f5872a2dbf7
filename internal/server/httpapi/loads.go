package httpapi

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
	"ration/internal/store/vocabularystore"
)

const (
	// bulkWait is how long an upload or an export may queue.
	bulkWait      = time.Minute
	uploadTimeout = 30 * time.Minute
	// maxCommitBytes has room for the clamps of 20 years of days with 256 columns of numbers, or for 350,000 parcels.
	maxCommitBytes = 32 << 20
)

var watchParameter = parameter{"watch", "An ID of your choice. While this node is at work on the request, it counts as a step of a load with that ID.", ""}

// loadSteps counts the requests that are being served, by their load's ID or their watchParameter.
type loadSteps struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (l *loadSteps) add(c *call, steps int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := cmp.Or(c.request.PathValue("id"), c.request.URL.Query().Get("watch"))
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

// loadRoutes add and remove a dataset's rows, in steps that may take minutes.
type loadRoutes struct {
	admission    *admission.Controller
	catalog      *catalog.Catalog
	segments     upload.Store
	vocabularies *vocabularystore.Store
	loadQueue    *upload.Queue
	migrator     Migrator
	closings     *catalog.Closings
	accounts     Accounts
	steps        loadSteps
}

func (h *loadRoutes) addLoadRoutes(s *Server) {
	const loaders = catalog.Steward | catalog.Source
	loads := upload.NewService(h.catalog, h.segments, h.accounts, h.loadQueue, h.admission)
	h.addHeldLoadRoutes(s, loads)

	s.handle(route{
		name: "getLoadActivity", followsRows: true, method: http.MethodGet, path: "/v1/datasets/{name}/loads/{id}", roles: loaders, witness: nobody,
		summary: "Say whether this node is at work on a load, for a client that waits for a slow step.", response: apitypes.LoadActivity{},
	}, func(c *call) error {
		return c.reply(apitypes.NewReply(http.StatusOK, apitypes.LoadActivity{Steps: h.steps.add(c, 0)}))
	})

	handleJSON(s, route{
		name: "getTablesToLoad", method: http.MethodGet, path: "/v1/datasets/{name}/loads", roles: loaders, hasSchemas: true,
		summary: "Get the schema and the days that a load of several tables starts from. A source's own token may ask too.",
	}, func(c *call, _ none) (described apitypes.Dataset, _ error) {
		dataset, err := c.dataset()
		if err == nil {
			dataset, err = upload.Known(c.user, dataset)
		}
		if err == nil {
			described = describeDataset(dataset, nil)
			described.MaxLoss = 0 // which a steward may have raised to accept a held load
		}
		return described, err
	})

	handleJSON(s, route{
		name: "beginLoad", method: http.MethodPost, path: "/v1/datasets/{name}/loads", roles: loaders, hasSchemas: true,
		summary: "Begin a load. Nothing changes until it is committed.",
	}, func(c *call, request apitypes.LoadRequest) (apitypes.LoadTicket, error) {
		if err := h.catalog.ExcludeOldReleases(c.context()); err != nil { // until then the catalog knows no earlier senders
			return apitypes.LoadTicket{}, err
		}
		dataset, err := h.datasetToLoad(c, request)
		if err != nil {
			return apitypes.LoadTicket{}, err
		}
		return loads.Begin(c.user, dataset, request)
	})

	s.handle(route{
		name: "uploadDays", followsRows: true, method: http.MethodPut, path: "/v1/datasets/{name}/loads/{id}/days/{first}", roles: loaders,
		summary: "Upload the coded rows of consecutive days, as the ration command and the Go client do.",
		request: mediaType("application/octet-stream"), response: apitypes.UploadReply{}, wait: bulkWait, timeout: uploadTimeout,
	}, func(c *call) error {
		defer h.steps.begin(c)()
		dataset, err := c.dataset()
		if err != nil {
			return err
		}
		first, err := day.Parse(c.request.PathValue("first"))
		if err != nil {
			return badRequest("bad_date", "the path must end in a date like 2026-12-01")
		}
		part := upload.Part{LoadID: c.request.PathValue("id"), First: first, Body: &steadyBody{call: c}, SizeBytes: c.request.ContentLength}
		return c.replyWith(loads.Upload(c.context(), c.user, dataset, part))
	})

	// These steps may wait for long, so they take none of admission's places for reads.
	handleLastStep := func(r route, step func(*call, *catalog.Dataset, apitypes.CommitRequest) (any, error)) {
		r.method, r.request, r.wait, r.timeout = http.MethodPost, apitypes.CommitRequest{}, bulkWait, uploadTimeout
		s.add(r, func(c *call) error {
			defer h.steps.begin(c)()
			var request apitypes.CommitRequest
			dataset, err := c.readStep(r, c.request.ContentLength != 0, &request)
			if err != nil {
				return err
			}
			return c.replyWith(step(c, dataset, request))
		})
	}

	handleLastStep(route{
		name: "tryLoad", path: "/v1/datasets/{name}/loads/{id}/trial", roles: catalog.Steward, response: apitypes.LoadTrial{},
		summary: "Say what a commit would store, or why it would be refused. Nothing changes.",
	}, func(c *call, dataset *catalog.Dataset, request apitypes.CommitRequest) (any, error) {
		return loads.Try(c.context(), c.user, dataset, c.request.PathValue("id"), request)
	})

	handleLastStep(route{
		name: "commitLoad", path: "/v1/datasets/{name}/loads/{id}/commit", roles: loaders, response: apitypes.LoadCommit{},
		summary: "Publish all of a load's days at once, unless a guard stops it. Safe to repeat.",
	}, func(c *call, dataset *catalog.Dataset, request apitypes.CommitRequest) (any, error) {
		return loads.Commit(c.context(), c.user, dataset, c.request.PathValue("id"), request)
	})

	handleJSON(s, route{
		name: "abandonLoad", method: http.MethodDelete, path: "/v1/datasets/{name}/loads/{id}", roles: loaders,
		summary: "Make sure that a load is never published, and delete its uploads.",
	}, func(c *call, _ none) (struct{}, error) {
		dataset, err := c.dataset()
		if err == nil {
			err = loads.Abandon(c.context(), c.user, dataset, c.request.PathValue("id"))
		}
		return struct{}{}, err
	})
}

// replyWith replies 200 with a step's result, unless the step has failed.
func (c *call) replyWith(result any, err error) error {
	if err != nil {
		return err
	}
	return c.reply(apitypes.NewReply(http.StatusOK, result))
}
