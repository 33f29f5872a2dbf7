package httpapi

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (h *jobRoutes) addStrandedRoutes(s *Server) {
	handleJSON(s, route{
		name: "listStrandedJobs", method: http.MethodGet, path: "/v1/stranded-jobs", roles: catalog.Steward, witness: anyShard,
		summary: "List the charged jobs whose data is lost",
	}, h.listStranded)
	handleJSON(s, route{
		name: "abandonStrandedJobs", method: http.MethodDelete, path: "/v1/stranded-jobs", roles: catalog.Steward, witness: anyShard,
		summary: "Give up the charged jobs whose data is lost. Their spend stays.",
		query:   []parameter{{"digest", "Required: the digest from GET /v1/stranded-jobs. A late request then can't give up other jobs.", ""}},
	}, h.abandonStranded)
}

func (h *jobRoutes) listStranded(c *call, _ none) (apitypes.StrandedJobs, error) {
	list, err := h.jobs.Stranded(c.context())
	var names []string
	for _, job := range list.Jobs {
		names = append(names, fmt.Sprintf("%q %q", job.Analyst, job.ID))
	}
	slices.Sort(names)
	list.Digest = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, names)))
	return list, err
}

func (h *jobRoutes) abandonStranded(c *call, _ none) (apitypes.StrandedJobs, error) {
	list, err := h.listStranded(c, none{})
	if err != nil {
		return list, err
	}
	if len(list.Jobs) > 0 && c.request.URL.Query().Get("digest") != list.Digest {
		return list, apitypes.Errorf(http.StatusConflict, catalog.CodeConflict,
			"this request may be older than the loss of these jobs' rows, so it abandoned nothing: give digest, from GET /v1/stranded-jobs")
	}
	return h.jobs.Abandon(c.context(), c.user)
}
