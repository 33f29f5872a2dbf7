package httpapi

import (
	"net/http"
	"testing"

	"ration/internal/apitypes"
)

func TestAnExportIsWholeOrFails(t *testing.T) {
	const request = "GET /v1/datasets/visits/audit"
	f := newFixture(t)
	f.refuse("auditor", "GET /v1/datasets/claims/audit", "", http.StatusNotFound, "unknown_dataset")
	f.jobs.err = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "retry")
	f.refuse("auditor", request, "", http.StatusServiceUnavailable, "no_majority")

	f.jobs.export = "{}\n"
	defer func() {
		if recover() != http.ErrAbortHandler {
			t.Error("an export that failed midway ended like a whole one")
		}
		f.jobs.err = nil
		if reply := f.ask("auditor", request, ""); reply.Status != http.StatusOK || string(reply.Body) != f.jobs.export {
			t.Errorf("got %d %s", reply.Status, reply.Body)
		}
	}()
	f.ask("auditor", request, "")
}
