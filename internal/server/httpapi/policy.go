package httpapi

import (
	"math"
	"net/http"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/server/pipeline"
)

// policyRoutes change how a dataset's budget is spent.
type policyRoutes struct {
	catalog  *catalog.Catalog
	jobs     Jobs
	accounts Accounts
}

func (h *policyRoutes) addPolicyRoutes(s *Server) {
	const policyPath = "/v1/datasets/{name}/policy"
	handleJSON(s, route{
		name: "getPolicy", method: http.MethodGet, path: policyPath, roles: catalog.Steward | catalog.Auditor,
		summary: "Get a dataset's policy",
	}, h.getPolicy)
	handleChange(s, route{
		name: "changePolicy", method: http.MethodPatch, path: policyPath, roles: catalog.Steward,
		summary: "Change a dataset's scheduler, weights, limits or reuse",
	}, h.changePolicy)
	handleChange(s, route{
		name: "unlockEarly", method: http.MethodPost, path: "/v1/datasets/{name}/unlock", roles: catalog.Steward,
		summary: "Unlock part of some days' cap now",
	}, h.unlockEarly)
}

func (h *policyRoutes) getPolicy(c *call, _ none) (apitypes.Policy, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.Policy{}, err
	}
	return describePolicy(h.catalog.View(), dataset.Settings), nil
}

func (h *policyRoutes) changePolicy(c *call, change apitypes.PolicyChange) (apitypes.Policy, error) {
	if limit := change.DefaultLimit; limit != nil && *limit == 0 && mayBeOldCommand(c.request) {
		return apitypes.Policy{}, badRequest("old_client", "a default limit of 0 allows nothing, but release 0.1.0 sends it to remove the limit: "+
			"use this release's ration command or Go client, or give the parameters change and seen")
	}
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.Policy{}, err
	}
	ctx := catalog.Setting(c.context(), settingNames(dataset.Schema.Name, change)...)
	dataset, err = h.catalog.Configure(ctx, c.user.Name, dataset.Schema.Name, func(settings *budget.Settings) error {
		return applyPolicy(h.catalog.View(), settings, change)
	})
	if err == nil {
		err = h.accounts.AwaitSettings(c.context(), dataset)
	}
	if err != nil {
		return apitypes.Policy{}, err
	}
	return describePolicy(h.catalog.View(), dataset.Settings), nil
}

// mayBeOldCommand reports whether a change may come from an earlier release's command or Go client, which named no release.
func mayBeOldCommand(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Go-http-client/") && !request.URL.Query().Has("change")
}

// settingNames lists what a change of policy sets, for catalog.Setting.
func settingNames(dataset string, change apitypes.PolicyChange) (names []string) {
	given := map[string]bool{
		"scheduler":     change.Policy != nil || change.Parameter != nil,
		"unlocking":     change.Unlock != nil,
		"horizon":       change.HorizonDays != nil,
		"day's length":  change.DaySeconds != nil,
		"reuse":         change.Reuse != nil,
		"default limit": change.DefaultLimit != nil || change.RemoveDefaultLimit,
	}
	for analyst := range change.Weights {
		given["weight of "+analyst] = true
	}
	for analyst := range change.Limits {
		given["limit of "+analyst] = true
	}
	for setting, isGiven := range given {
		if isGiven {
			names = append(names, "the "+setting+" in "+dataset)
		}
	}
	slices.Sort(names)
	return names
}

const reusePrefix = "REUSE_"

func describePolicy(view *catalog.View, settings *budget.Settings) apitypes.Policy {
	policy := apitypes.Policy{
		Policy:       settings.PolicyName(),
		Parameter:    settings.Parameter,
		Unlock:       schema.Paced,
		HorizonDays:  uint32(settings.Horizon()),
		DaySeconds:   uint32(settings.DayMillis() / 1000),
		Reuse:        strings.ToLower(strings.TrimPrefix(settings.Reuse.String(), reusePrefix)),
		Weights:      map[string]float64{},
		Limits:       map[string]privacy.Rho{},
		DefaultLimit: (*privacy.Rho)(settings.DefaultLimit),
	}
	if settings.Immediate {
		policy.Unlock = schema.Immediate
	}
	for id, weight := range settings.Weights {
		policy.Weights[view.User(id).Name] = float64(weight) / budget.OrdinaryWeight
	}
	for id, limit := range settings.Limits {
		policy.Limits[view.User(id).Name] = privacy.Rho(limit)
	}
	return policy
}

func applyPolicy(view *catalog.View, settings *budget.Settings, change apitypes.PolicyChange) (err error) {
	if change.Policy != nil && *change.Policy != settings.PolicyName() {
		settings.Policy, settings.Parameter = *change.Policy, 0 // a parameter means something else to each policy
	}
	setIfGiven(&settings.Parameter, change.Parameter)
	setIfGiven(&settings.HorizonDays, change.HorizonDays)
	setIfGiven(&settings.DaySeconds, change.DaySeconds)
	if change.DefaultLimit != nil && change.RemoveDefaultLimit {
		return badRequest("bad_policy", "give default_limit or remove_default_limit, not both")
	}
	if change.DefaultLimit != nil || change.RemoveDefaultLimit {
		settings.DefaultLimit = (*int64)(change.DefaultLimit)
	}
	if unlock := change.Unlock; unlock != nil {
		if *unlock != schema.Paced && *unlock != schema.Immediate {
			return badRequest("bad_policy", "unlock must be %s or %s", schema.Paced, schema.Immediate)
		}
		settings.Immediate = *unlock == schema.Immediate
	}
	if change.Reuse != nil {
		scope, known := budget.Reuse_value[reusePrefix+strings.ToUpper(*change.Reuse)]
		if !known {
			return badRequest("bad_policy", "reuse must be anyone, own or off")
		}
		settings.Reuse = budget.Reuse(scope)
	}
	settings.Weights, err = setByAnalyst(view, settings.Weights, change.Weights, func(weight float64) uint32 {
		// Out of bounds stays out of bounds, for Validate to refuse.
		return uint32(min(max(math.Round(weight*budget.OrdinaryWeight), 0), budget.MaxWeight+1))
	})
	if err != nil {
		return err
	}
	settings.Limits, err = setByAnalyst(view, settings.Limits, change.Limits, func(limit privacy.Rho) int64 { return int64(limit) })
	if err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return badRequest("bad_policy", "%v", err)
	}
	return nil
}

func setIfGiven[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// setByAnalyst applies changes, keyed by name, to stored values, keyed by ID. A nil change removes the value, even a former analyst's.
func setByAnalyst[Given, Stored any](view *catalog.View, stored map[uint32]Stored, changes map[string]*Given, convert func(Given) Stored) (map[uint32]Stored, error) {
	if stored == nil {
		stored = map[uint32]Stored{}
	}
	for name, value := range changes {
		user := view.UserNamed(name)
		if user == nil || value != nil && !user.Roles.Has(catalog.Analyst) {
			return nil, badRequest("unknown_analyst", `%.80q is not an analyst; "ration user list" shows who is`, name)
		}
		if value == nil {
			delete(stored, user.ID)
		} else {
			stored[user.ID] = convert(*value)
		}
	}
	return stored, nil
}

func (h *policyRoutes) unlockEarly(c *call, unlock apitypes.EarlyUnlock) (apitypes.EarlyUnlock, error) {
	dataset, err := c.dataset()
	if err != nil {
		return unlock, err
	}
	if unlock.From == nil || unlock.To == nil {
		return unlock, badRequest("no_range", "give the days to unlock as from and to")
	}
	days := day.Range{First: *unlock.From, Last: *unlock.To}
	if err := pipeline.CheckOrder(days); err != nil {
		return unlock, err
	}
	const million = 1e6
	parts := math.Round(unlock.Fraction * million)
	if parts < 1 || parts > million {
		return unlock, badRequest("bad_fraction", "fraction must be from 0.000001 to 1")
	}
	if _, missing := dataset.Version(days); missing != nil {
		return unlock, badRequest("day_not_loaded", "%s is not loaded; load it first, or narrow the range", missing)
	}
	version, err := h.catalog.UnlockEarly(c.context(), c.user.Name, dataset.Schema.Name, days, uint32(parts))
	if err != nil {
		return unlock, err
	}
	return unlock, h.accounts.AwaitUnlock(c.context(), days, version)
}
