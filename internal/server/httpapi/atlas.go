package httpapi

import (
	"cmp"
	"net/http"
	"time"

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
	var cohort *atlas.Cohort
	err = h.admission.Plan(c.context(), func(planning *admission.Planning) (err error) {
		if cohort, err = compile(request.Definition, visible, planning); err != nil || visible == dataset.Schema {
			return err
		}
		return checkNothingIsHidden(request.Definition, cohort, dataset.Schema, planning)
	})
	if err != nil {
		return apitypes.AtlasCohort{}, err
	}
	return apitypes.AtlasCohort{SQL: cohort.SQL, AttritionSQL: cohort.Attrition, Rules: cohort.Rules, Notes: cohort.Notes}, nil
}

func compile(definition string, dataset *schema.Dataset, planning *admission.Planning) (cohort *atlas.Cohort, fault error) {
	const byteTime = 50 * time.Nanosecond
	ended := planning.Compute(time.Duration(len(definition))*byteTime, func() { cohort, fault = atlas.Compile([]byte(definition), dataset) })
	if fault != nil {
		return nil, badRequest(apitypes.CodeBadDefinition, "%v", fault)
	}
	return cohort, ended
}

var errNeedsHidden = apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied,
	"this definition needs a column that you may not query: ask a steward for access")

// checkNothingIsHidden refuses a cohort that did without a hidden column, unless it means the same with that column.
func checkNothingIsHidden(definition string, cohort *atlas.Cohort, dataset *schema.Dataset, planning *admission.Planning) error {
	whole, err := compile(definition, dataset, planning)
	if apitypes.HasCode(err, apitypes.CodeBadDefinition) {
		return errNeedsHidden
	} else if err != nil {
		return err
	}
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
}
