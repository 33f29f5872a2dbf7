package pipeline

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// checkKeys refuses a plan that takes a key's value for one patient's, if two senders may have given it to two.
// No load can tell whether they did, and a refusal may not depend on that. Who has loaded a table is public.
func checkKeys(dataset *catalog.Dataset, plan *query.Plan) error {
	for _, table := range plan.TrustedKeys {
		if dataset.CountSenders(table.Position) > 1 {
			return apitypes.Errorf(http.StatusBadRequest, syntax.CrossesPatients, "%s has several sources, and two of them may give one %s to different patients: "+
				"join, group or count by %s too, as in COUNT(DISTINCT (%[3]s, %[2]s)). If they never do, a steward can give %[2]s global: true",
				table.Name, table.KeyNames()[0], table.Unit.Column)
		}
	}
	return nil
}
