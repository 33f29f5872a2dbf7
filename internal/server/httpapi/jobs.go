package httpapi

import (
	"net/http"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
	"ration/internal/server/door"
)

const (
	defaultLimit = 50
	maxLimit     = 1000
)

// jobRoutes submit, read, cancel and quote jobs.
type jobRoutes struct {
	jobs Jobs
}

func (h *jobRoutes) addJobRoutes(s *Server) {
	const jobPath = "/v1/jobs/{id}"
	wait := []parameter{{"wait", "Seconds to wait for a turn, and for a final state. Default 0; cut to 600.", 0.0}}
	maxCost := parameter{"max_cost", "Refuse a new job whose cost in ρ is above this, such as its quote's.", 0.0}
	mark := parameter{"mark", "A number from 1 to 4294967294. A DELETE with one leaves alone a job that was sent with another.", 0}
	statuses := map[int]string{
		http.StatusAccepted: "Durably queued, and waiting for budget.",
		http.StatusGone:     "Cancelled or expired, and nothing was charged; or abandoned, because its data was lost or its answer cannot be computed.",
	}
	s.handle(route{
		name: "submitJob", method: http.MethodPut, path: jobPath, roles: catalog.Analyst, query: append(wait, maxCost, mark, seenByViews), witness: nobody,
		summary: "Submit a job, or retry it at no new cost",
		request: apitypes.JobRequest{}, response: apitypes.Job{}, otherStatuses: statuses,
	}, h.submitJob)
	s.handle(route{
		name: "getJob", method: http.MethodGet, path: jobPath, roles: catalog.Analyst, query: wait, witness: nobody,
		summary: "Read one of your jobs", response: apitypes.Job{}, otherStatuses: statuses,
	}, h.getJob)
	s.handle(route{
		name: "cancelJob", method: http.MethodDelete, path: jobPath, roles: catalog.Analyst, query: []parameter{mark}, witness: nobody,
		summary: "Cancel a job that waits or has yet to arrive, or get its answer if it is too late", response: apitypes.Job{},
		otherStatuses: map[int]string{http.StatusAccepted: "The job has another mark, and still waits."},
	}, h.cancelJob)
	handleJSON(s, route{
		name: "listJobs", method: http.MethodGet, path: "/v1/jobs", roles: catalog.Analyst, witness: nobody,
		summary: "List your jobs, newest first",
		query: []parameter{
			{"before", "The next of the previous page.", ""}, {"limit", "Jobs in a page: 1 to 1000. Default 50.", 0},
			{"waiting_from", "With waiting_to: only the jobs that wait for exactly these days. The pages then go from the oldest.", day.Day(0)},
			{"waiting_to", "See waiting_from.", day.Day(0)},
		},
	}, h.listJobs)
	s.handle(route{
		name: "quoteJob", method: http.MethodPost, path: "/v1/quote", roles: catalog.Analyst, witness: nobody,
		summary: "Get a job's cost, error and any wait, free", request: apitypes.JobRequest{}, response: apitypes.Quote{},
	}, h.quoteJob)
	s.handle(route{
		name: "dryRunJob", method: http.MethodPost, path: "/v1/dry-run", roles: catalog.Analyst, witness: peers,
		summary: "Run a job on dummy data, free", request: apitypes.JobRequest{}, response: apitypes.Job{},
	}, h.dryRunJob)
	h.addStrandedRoutes(s)
}

func (h *jobRoutes) submitJob(c *call) error {
	id, err := c.jobID()
	if err != nil {
		return err
	}
	served, err := c.server.forward(c, id)
	if served || err != nil {
		return err
	}
	request, err := h.jobRequest(c)
	if err != nil {
		return err
	}
	if text := c.request.URL.Query().Get("max_cost"); text != "" {
		if request.MaxCost, err = privacy.ParseRho(text); err != nil || request.MaxCost <= 0 {
			return badRequest("bad_cost", "max_cost must be a number above 0")
		}
	}
	if request.Mark, err = c.mark(); err != nil {
		return err
	}
	if syntax.IsDefinition(request.SQL) {
		return c.replyOutcome(h.define(c, id, request))
	}
	outcome, err := h.jobs.Submit(c.context(), c.user, id, request, c.wait)
	if door.IsForBrowsing(err) {
		outcome, err = c.server.checks().Browse(c.inProject(request.Project), request)
		outcome.ID = id
	}
	return c.replyOutcome(outcome, err)
}

func (c *call) mark() (uint32, error) {
	text := c.request.URL.Query().Get("mark")
	if text == "" {
		return 0, nil
	}
	mark, err := strconv.ParseUint(text, 10, 32)
	if err != nil || mark == ledger.ConnectionMark {
		return 0, badRequest("bad_mark", "mark must be a whole number below %d", uint32(ledger.ConnectionMark))
	}
	return uint32(mark), nil
}

func (h *jobRoutes) getJob(c *call) error {
	id, err := c.jobID()
	if err != nil {
		return err
	}
	return c.replyOutcome(h.jobs.Get(c.context(), c.user, id, c.wait))
}

func (h *jobRoutes) cancelJob(c *call) error {
	id, err := c.jobID()
	if err != nil {
		return err
	}
	mark, err := c.mark()
	if err != nil {
		return err
	}
	outcome, err := h.jobs.CancelMarked(c.context(), c.user, id, mark)
	if err == nil && outcome.State == apitypes.Cancelled {
		return c.reply(apitypes.NewReply(http.StatusOK, outcome.Job))
	}
	return c.replyOutcome(outcome, err)
}

func (h *jobRoutes) listJobs(c *call, _ none) (apitypes.JobList, error) {
	parameters := c.request.URL.Query()
	limit := defaultLimit
	if text := parameters.Get("limit"); text != "" {
		var err error
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > maxLimit {
			return apitypes.JobList{}, badRequest("bad_limit", "limit must be a whole number from 1 to %d", maxLimit)
		}
	}
	var waitingOn *day.Range
	if first, last := parameters.Get("waiting_from"), parameters.Get("waiting_to"); first+last != "" {
		waitingOn = new(day.Range)
		if waitingOn.First.UnmarshalText([]byte(first)) != nil || waitingOn.Last.UnmarshalText([]byte(last)) != nil {
			return apitypes.JobList{}, badRequest("bad_date", "waiting_from and waiting_to must both be dates like 2026-12-01")
		}
	}
	list, err := h.jobs.List(c.context(), c.user, waitingOn, parameters.Get("before"), limit)
	list.Jobs = orEmpty(list.Jobs)
	return list, err
}

func (h *jobRoutes) quoteJob(c *call) error {
	request, err := h.jobRequest(c)
	if err != nil {
		return err
	}
	quote, err := h.jobs.Quote(c.context(), c.user, request)
	if err != nil {
		return err
	}
	return c.reply(apitypes.NewReply(http.StatusOK, quote))
}

func (h *jobRoutes) dryRunJob(c *call) error {
	request, err := h.jobRequest(c)
	if err != nil {
		return err
	}
	return c.replyOutcome(h.jobs.DryRun(c.context(), c.user, request))
}

func (c *call) jobID() (string, error) {
	id := c.request.PathValue("id")
	return id, apitypes.CheckID(id)
}

// jobRequest reads and checks a job's body.
func (h *jobRoutes) jobRequest(c *call) (apitypes.JobRequest, error) {
	request := apitypes.JobRequest{From: apitypes.FromWhere, To: apitypes.FromWhere}
	err := c.decode(&request, door.MaxRequestBytes)
	if c.trail.sql = request.SQL; err != nil {
		return request, err
	}
	if err := apitypes.CheckBinding(c.request.PathValue("id"), request); err != nil {
		return request, err
	}
	return request, door.CheckFields(request)
}

// orEmpty makes a nil list encode as [] rather than null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
