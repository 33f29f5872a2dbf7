package pipeline

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// checkKeys refuses a plan that takes a key's value for one patient's, if two senders may have given it to two.
// No load can tell whether they did, and a refusal may not depend on that. Who has loaded a table is public.
// The dataset is the newest, also for a waiting job that was planned under an earlier revision.
func checkKeys(dataset *catalog.Dataset, plan *query.Plan) error {
	for _, table := range plan.TrustedKeys {
		if hasSharedKey(dataset, table.Position) {
			return apitypes.Errorf(http.StatusBadRequest, syntax.CrossesPatients, "%s has several sources, and two of them may give one %s to different patients: "+
				"join, group or count by %s too, as in COUNT(DISTINCT (%[3]s, %[2]s)). If they never do, a steward can give %[2]s global: true",
				table.Name, table.KeyNames()[0], table.Unit.Column)
		}
	}
	return nil
}

func hasSharedKey(dataset *catalog.Dataset, table int) bool {
	return hasLocalKey(dataset.Schema.Tables[table]) && dataset.CountSenders(table) > 1
}

// hasLocalKey reports whether a table has a key of one column, which is unique only within each source.
func hasLocalKey(table *schema.Schema) bool {
	key := table.KeyNames()
	return len(key) == 1 && table.Index(key[0]) >= 0 && !table.Columns[table.Index(key[0])].Global
}

// hasNewlySharedKey reports whether checkKeys may refuse a job that it passed under an earlier schema, which may be nil.
func hasNewlySharedKey(dataset *catalog.Dataset, planned *schema.Dataset, hasNewSender bool) bool {
	if planned == nil || planned == dataset.Schema && !hasNewSender {
		return false
	}
	for position, table := range planned.Tables {
		if (hasNewSender || !hasLocalKey(table)) && hasSharedKey(dataset, position) {
			return true
		}
	}
	return false
}
