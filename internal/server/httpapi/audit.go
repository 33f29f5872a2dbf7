package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
)

const (
	jsonLines     = "application/jsonl"
	exportTimeout = 6 * time.Hour
)

// auditRoutes give an auditor exports and receipts.
type auditRoutes struct {
	admission *admission.Controller
	catalog   *catalog.Catalog
	jobs      Jobs
	accounts  Accounts
}

func (h *auditRoutes) addAuditRoutes(s *Server) {
	s.handle(route{
		name: "exportAudit", method: http.MethodGet, path: "/v1/datasets/{name}/audit", roles: catalog.Steward | catalog.Auditor, witness: anyShard,
		summary: "Export the dataset's ledger, signed, for ration audit verify", response: mediaType(jsonLines),
		query: []parameter{{"partial", "If true, a shard without a majority is marked absent, and does not fail the export.", false}},
		wait:  bulkWait, timeout: exportTimeout,
	}, h.exportAudit)
	s.handle(route{
		name: "auditReceipt", method: http.MethodGet, path: "/v1/users/{user}/receipts/{id}", roles: catalog.Auditor, witness: anyShard,
		summary: "Read the receipt of an analyst's answer, without the answer", response: apitypes.Receipt{},
		query: []parameter{{"shard", "The shard that listed or charged the job, in case its ID names two.", 0}},
	}, h.auditReceipt)
	handleJSON(s, route{
		name: "listAnsweredJobs", method: http.MethodGet, path: "/v1/datasets/{name}/answered-jobs", roles: catalog.Auditor, witness: anyShard,
		summary: "List the jobs that were answered, paid or free",
		query:   []parameter{{"shard", "The shard to ask. Default 0.", 0}, {"after", "The next of the shard's previous page.", ""}},
	}, h.listAnsweredJobs)
}

func (h *auditRoutes) listAnsweredJobs(c *call, _ none) (apitypes.AnsweredJobs, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.AnsweredJobs{}, err
	}
	query := c.request.URL.Query()
	shard, err := strconv.Atoi(cmp.Or(query.Get("shard"), "0"))
	if err != nil {
		return apitypes.AnsweredJobs{}, badRequest("bad_parameter", "shard must be a whole number")
	}
	return h.accounts.AnsweredJobPage(c.context(), dataset, shard, query.Get("after"))
}

func (h *auditRoutes) auditReceipt(c *call) error {
	id, err := c.jobID()
	if err != nil {
		return err
	}
	noAnswer := apitypes.Errorf(http.StatusNotFound, "no_answer", "That analyst has no answer under that ID.")
	analyst := h.catalog.View().UserNamed(c.request.PathValue("user"))
	if c.request.PathValue("user") == catalog.Buyer.Name {
		analyst = catalog.Buyer
	}
	if analyst == nil {
		// The witness may have been a shard, which knows nothing of new users.
		if doubt := h.catalog.Recheck(c.context(), "user"); doubt != nil {
			return doubt
		}
		return noAnswer
	}
	var home *int
	if text := c.request.URL.Query().Get("shard"); text != "" {
		shard, err := strconv.Atoi(text)
		if err != nil || shard < 0 || shard >= h.catalog.View().Shards {
			return badRequest("bad_parameter", "shard must be the number of one of the cluster's shards")
		}
		home = &shard
	}
	receipt, err := h.jobs.Receipt(c.context(), analyst, id, home)
	switch {
	case err != nil:
		return err
	case receipt == nil:
		return noAnswer
	}
	return c.reply(apitypes.NewReply(http.StatusOK, apitypes.Receipt{Receipt: receipt}))
}

func (h *auditRoutes) exportAudit(c *call) error {
	dataset, err := c.dataset()
	if err != nil {
		return err
	}
	turn, err := h.admission.Exports.Take(c.context(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	body := &streamedBody{call: c, contentType: []string{jsonLines}}
	return body.finish(h.accounts.Export(c.context(), dataset, c.request.URL.Query().Get("partial") == "true", body))
}
