package pipeline

import (
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/scheduler"
)

// checkMember refuses a request for a project that the user is not in.
func checkMember(view *catalog.View, user *catalog.User, name string) *apitypes.Error {
	if name == "" {
		return nil
	} else if project := view.ProjectNamed(name); project != nil && project.Has(user) {
		return nil
	}
	return apitypes.Errorf(http.StatusForbidden, scheduler.CodeNotInProject, `You are in no project named %.80q. List yours with: ration project list`, name)
}

// checkProject refuses a request that its project can't pay for, whatever that has left. The shards check it again at the charge.
func checkProject(view *catalog.View, user *catalog.User, r resolved) *apitypes.Error {
	if refusal := checkMember(view, user, r.asked.Project); refusal != nil || r.asked.Project == "" {
		return refusal
	}
	refuse := func(status int, format string, args ...any) *apitypes.Error {
		return apitypes.Errorf(status, scheduler.CodeNotInProject, format, args...)
	}
	switch project := view.ProjectNamed(r.asked.Project); {
	case project.HasEnded() || time.Now().After(project.Ends):
		return refuse(http.StatusUnprocessableEntity, "The project %s ended at %s. Send the job without it, or ask the steward for another.", project.Name, project.Ends.Format(time.RFC3339))
	case project.State == apitypes.ProjectPending:
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, "The project %s is still being opened. Retry with the same ID.", project.Name)
	case project.Dataset != r.dataset.ID:
		return refuse(http.StatusUnprocessableEntity, "The project %s is for %s, and this query reads %s.", project.Name, view.DatasetByID(project.Dataset).Schema.Name, r.dataset.Schema.Name)
	case r.Days.Intersect(project.Reserve.Days) != r.Days:
		return refuse(http.StatusUnprocessableEntity, "The project %s may read %s, and this query reads %s.", project.Name, project.Reserve.Days, r.Days)
	}
	return nil
}
