package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/upload"
)

func (h *loadRoutes) addWithdrawalRoutes(s *Server) {
	loads := upload.NewService(h.catalog, h.segments, h.accounts, h.loadQueue, h.admission)
	h.addReclaimRoute(s, loads)
	h.addLanesRoute(s, loads)

	handleWithdrawal(s, h, route{
		name: "getErasure", method: http.MethodGet, path: "/v1/datasets/{name}/erasure",
		summary: "Say whether all erased and retired rows have left every node and the vault.",
	}, func(c *call, _ *catalog.Dataset, _ none) error { return h.catalog.Confirm(c.context()) })

	handleLongStep(s, h, route{
		name: "erasePatients", method: http.MethodPost, path: "/v1/datasets/{name}/erasure", request: apitypes.EraseRequest{},
		summary: "Erase patients from every table and keep them out of later loads, and merge IDs. Safe to repeat.",
	}, func(c *call, dataset *catalog.Dataset, request apitypes.EraseRequest) (status apitypes.Erasure, _ error) {
		outcome, err := loads.Erase(c.context(), c.user, dataset, request)
		if err == nil {
			status = h.segments.Purge(c.context(), dataset.ID)
			status.Outcome = &outcome
		}
		return status, err
	})

	handleLongStep(s, h, route{
		name: "tryErasure", method: http.MethodPost, path: "/v1/datasets/{name}/erasure/trial", request: apitypes.EraseRequest{},
		summary: "Say what an erasure or a merge would do, and change nothing.",
		query:   []parameter{{"count_rows", "Also count the rows that a merge would move and drop, which takes as long as the merge.", false}},
	}, func(c *call, dataset *catalog.Dataset, request apitypes.EraseRequest) (apitypes.ErasureOutcome, error) {
		return loads.TryErasure(c.context(), c.user, dataset, request, c.request.URL.Query().Get("count_rows") == "true")
	})

	handleWithdrawal(s, h, route{
		name: "retireDays", method: http.MethodPost, path: "/v1/datasets/{name}/retirement", request: apitypes.RetireRequest{},
		summary: "Remove the rows of all days up to one, for good. Their spend stays. Safe to repeat.", query: []parameter{existedAtParameter},
	}, func(c *call, dataset *catalog.Dataset, request apitypes.RetireRequest) error {
		if request.Through == nil {
			return badRequest("bad_date", "give through, the last day to retire")
		}
		if _, err := c.existedAt(dataset); err != nil {
			return err
		}
		return loads.Retire(c.context(), c.user, dataset, *request.Through)
	})

	s.handle(route{
		name: "deleteDataset", method: http.MethodDelete, path: "/v1/datasets/{name}", roles: catalog.Steward, response: struct{}{},
		summary: "Delete a dataset on which nothing was charged, and free its name.", wait: bulkWait, timeout: uploadTimeout,
		query: []parameter{existedAtParameter, watchParameter},
	}, func(c *call) error { return c.replyWith(struct{}{}, h.deleteDataset(c)) })
}

var existedAtParameter = parameter{"existed_at", "Required: the version from GET /v1/catalog. A late request then can't reach a newer dataset of the same name.", uint64(0)}

// existedAt returns the version of the catalog that a request was made against, and refuses one that may mean an earlier dataset.
func (c *call) existedAt(dataset *catalog.Dataset) (uint64, error) {
	version, _ := strconv.ParseUint(c.request.URL.Query().Get("existed_at"), 10, 64)
	if version < dataset.Created {
		return 0, apitypes.Errorf(http.StatusConflict, catalog.CodeConflict, "this request may be older than the dataset: give existed_at, with the version from GET /v1/catalog")
	}
	return version, nil
}

// deleteDataset reads the spend twice. Only the second reading is final, since no job can be charged on a closed dataset.
func (h *loadRoutes) deleteDataset(c *call) error {
	defer h.steps.begin(c)()
	dataset, err := c.dataset()
	if err != nil && h.hasDeleted(c) {
		return nil
	}
	if err != nil {
		return err
	}
	seen, err := c.existedAt(dataset)
	if err = cmp.Or(err, dataset.CheckUnchangedSince(seen)); err != nil {
		return err
	}
	if dataset.Closed == 0 { // or else an earlier deletion was cut off, and this one must end it either way
		if err := h.checkUncharged(c, dataset); err != nil {
			return err
		}
	}
	return h.closings.DeleteDataset(c.context(), c.user.Name, dataset, func(closed *catalog.Dataset) error {
		if err := closed.CheckUnchangedSince(seen); err != nil { // this node may have been behind, and the catalog refuses for any later load
			return err
		}
		if closed.Closed != 0 && closed.HasDays() {
			if err := h.accounts.AwaitLoad(c.context(), closed, closed.LoadedDays(), closed.Closed); err != nil {
				return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, `nothing was deleted, since a ledger shard is silent: see "ration status"`)
			}
		}
		return h.checkUncharged(c, closed)
	})
}

// hasDeleted reports whether the dataset that a request means has been deleted since it was made, as by an earlier copy of it.
func (h *loadRoutes) hasDeleted(c *call) bool {
	for _, d := range h.catalog.View().AllDatasets() {
		if seen, err := c.existedAt(d); err == nil && d.Deleted > seen && strings.EqualFold(d.Schema.Name, c.request.PathValue("name")) {
			return true
		}
	}
	return false
}

func (h *loadRoutes) checkUncharged(c *call, dataset *catalog.Dataset) error {
	read, err := h.accounts.FirstRead(c.context(), c.user, dataset, dataset.LoadedDays())
	if read != nil {
		return apitypes.Errorf(http.StatusConflict, "dataset_charged",
			`%s has spend, which deleting it would reset; "ration dataset retire" removes its rows`, dataset.Schema.Name)
	}
	return cmp.Or(err, h.catalog.View().CheckDeletable(dataset))
}

// handleWithdrawal adds a steward's endpoint that takes a step, and then says how far the dataset's last withdrawal has come.
func handleWithdrawal[In any](s *Server, h *loadRoutes, r route, step func(*call, *catalog.Dataset, In) error) {
	handleLongStep(s, h, r, func(c *call, dataset *catalog.Dataset, request In) (apitypes.Erasure, error) {
		if err := step(c, dataset, request); err != nil {
			return apitypes.Erasure{}, err
		}
		return h.segments.Purge(c.context(), dataset.ID), nil
	})
}

// handleLongStep adds a steward's endpoint whose step may wait for long, and so takes none of admission's places for reads.
func handleLongStep[In, Out any](s *Server, h *loadRoutes, r route, step func(*call, *catalog.Dataset, In) (Out, error)) {
	r.roles, r.response, r.wait, r.timeout = catalog.Steward, *new(Out), bulkWait, uploadTimeout
	r.query = append(r.query, watchParameter)
	s.add(r, func(c *call) error {
		defer h.steps.begin(c)()
		var request In
		dataset, err := c.readStep(r, r.request != nil, &request)
		if err != nil {
			return err
		}
		reply, err := step(c, dataset, request)
		if err != nil {
			return err
		}
		return c.reply(apitypes.NewReply(http.StatusOK, reply))
	})
}

// readStep reads a long step's body into request, if it has one, and finds its dataset.
func (c *call) readStep(r route, hasBody bool, request any) (*catalog.Dataset, error) {
	if hasBody {
		if err := c.decode(request, maxCommitBytes); err != nil {
			return nil, err
		}
	}
	if err := c.hear(r); err != nil {
		return nil, err
	}
	return c.dataset()
}
