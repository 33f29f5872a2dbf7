package httpapi

import (
	"cmp"
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/atlas"
	"ration/internal/query"
	"ration/internal/schema"
)

func (h *viewRoutes) compileAtlas(c *call, request apitypes.AtlasRequest) (apitypes.AtlasCohort, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.AtlasCohort{}, err
	}
	visible := dataset.VisibleTo(c.user)
	if visible == nil {
		return apitypes.AtlasCohort{}, apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied, "you may not query this dataset: ask a steward for access")
	}
	cohort, err := atlas.Compile([]byte(request.Definition), visible)
	if err != nil {
		return apitypes.AtlasCohort{}, badRequest(apitypes.CodeBadDefinition, "%v", err)
	}
	if visible != dataset.Schema {
		if err := h.checkNothingIsHidden(c, request.Definition, cohort, dataset.Schema); err != nil {
			return apitypes.AtlasCohort{}, err
		}
	}
	return apitypes.AtlasCohort{SQL: cohort.SQL, AttritionSQL: cohort.Attrition, Rules: cohort.Rules, Notes: cohort.Notes}, nil
}

var errNeedsHidden = apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied,
	"this definition needs a column that you may not query: ask a steward for access")

// checkNothingIsHidden refuses a cohort that did without a hidden column, unless it means the same with that column.
func (h *viewRoutes) checkNothingIsHidden(c *call, definition string, cohort *atlas.Cohort, dataset *schema.Dataset) error {
	whole, err := atlas.Compile([]byte(definition), dataset)
	if err != nil {
		return errNeedsHidden
	}
	return h.admission.Plan(c.request.Context(), func(planning *admission.Planning) error {
		for _, view := range []struct{ without, with, readsAll string }{
			{cohort.SQL, whole.SQL, "cohort_start_date < cohort_end_date"}, {cohort.Attrition, whole.Attrition, "rules_passed > 0"},
		} {
			if view.without == view.with {
				continue
			}
			count := func(sql string) string {
				return "WITH c AS (" + sql + "\n) SELECT COUNT(*) FROM c WHERE " + view.readsAll
			}
			if isSame, err := query.MeanTheSame(count(view.without), count(view.with), dataset, planning); !isSame {
				return cmp.Or(err, error(errNeedsHidden))
			}
		}
		return nil
	})
}
