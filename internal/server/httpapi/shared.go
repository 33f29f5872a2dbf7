package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/privacy"
	"ration/internal/query/free"
	"ration/internal/schema"
	"ration/internal/server/pipeline"
	"ration/internal/server/upload"
)

func (h *policyRoutes) addSharingRoutes(s *Server) {
	const sharedPath = "/v1/datasets/{name}/shared-tables"
	handleJSON(s, route{
		name: "getSharedTables", method: http.MethodGet, path: sharedPath, roles: catalog.Analyst | catalog.Steward | catalog.Auditor,
		summary: "List a dataset's shared tables, with what each cost and answered",
	}, h.getSharedTables)
	handleChange(s, route{
		name: "changeSharing", method: http.MethodPatch, path: sharedPath, roles: catalog.Steward,
		summary: "Declare, forbid or bound a dataset's shared tables",
	}, h.changeSharing)
}

func (h *policyRoutes) getSharedTables(c *call, _ none) (apitypes.SharedTables, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.SharedTables{}, err
	}
	return h.jobs.SharedTablesFor(c.context(), c.user, dataset, c.hiddenIn(dataset))
}

func (h *policyRoutes) changeSharing(c *call, change apitypes.SharingChange) (apitypes.SharedTables, error) {
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.SharedTables{}, err
	}
	if change.AfterErasure == apitypes.KeepTotals && !h.catalog.View().Allows(catalog.Release070) {
		return apitypes.SharedTables{}, upload.ErrUpgrading
	}
	before, declared := dataset, dataset.Schema
	dataset, err = h.catalog.Configure(catalog.Setting(c.context(), "the shared tables of "+declared.Name), c.user.Name, declared.Name, func(settings *budget.Settings) error {
		if err := applySharing(before, settings, change); err != nil {
			return badRequest("bad_shared_table", "%v", err)
		}
		return nil
	})
	if err == nil {
		err = h.accounts.AwaitSettings(c.context(), dataset)
	}
	if err != nil {
		return apitypes.SharedTables{}, err
	}
	return h.jobs.SharedTablesFor(c.context(), c.user, dataset, nil)
}

func applySharing(loaded *catalog.Dataset, settings *budget.Settings, change apitypes.SharingChange) error {
	dataset := loaded.Schema
	if len(change.Declare)+len(change.Drop)+len(change.Forbid)+len(change.Allow) > 4*budget.MaxOrders {
		return errors.New("that is too many changes at once")
	}
	settings.Sharing = cmp.Or(settings.Sharing, &budget.Sharing{})
	sharing := settings.Sharing
	sharing.Percent = *cmp.Or(change.Percent, &sharing.Percent)
	switch change.AfterErasure {
	case "":
	case apitypes.KeepTotals, apitypes.EndTotals:
		sharing.KeepsTotals = change.AfterErasure == apitypes.KeepTotals
		sharing.SurvivesErasures = sharing.KeepsTotals
	default:
		return fmt.Errorf("after an erasure, totals either keep or end, and not %.80q", change.AfterErasure)
	}
	for _, name := range change.Drop {
		if shared, err := free.ParseSharedTable(name, dataset); err == nil {
			name = shared.Name
		}
		if !slices.ContainsFunc(sharing.Declared, isOrderOf(name)) {
			return fmt.Errorf("%.80q is not declared; to be rid of a shared table that demand chose, forbid one of its columns", name)
		}
		sharing.Declared = slices.DeleteFunc(sharing.Declared, isOrderOf(name))
	}
	for _, declared := range change.Declare {
		shared, err := free.ParseSharedTable(declared.Name, dataset)
		if err == nil {
			_, err = shared.Prepare(0, declared.Rho)
		}
		if err != nil {
			return err
		}
		order := &budget.Order{Name: shared.Name, Cost: int64(declared.Rho), Days: min(declared.Days, math.MaxUint16)}
		if newest, hasDays := pipeline.NewestDayOf(loaded, shared.Position()); order.Days > 0 && hasDays { // with no day to count from, it follows the newest
			order.FirstDay = new(int32(newest) - int32(order.Days) + 1)
		}
		sharing.Declared = append(slices.DeleteFunc(sharing.Declared, isOrderOf(shared.Name)), order)
		sharing.Chosen, sharing.HasOrdered = slices.DeleteFunc(sharing.Chosen, isOrderOf(shared.Name)), true
	}
	if err := forbidColumns(dataset, sharing, change); err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	var total privacy.Rho
	for _, order := range sharing.Declared {
		total = min(total+privacy.Rho(order.Cost), privacy.MaxRho+1)
	}
	if limit := settings.SharedLimit(dataset.DayCap()); total > limit && len(change.Declare) > 0 {
		return fmt.Errorf("the declared shared tables would cost rho %s a day, and may spend %s, which is %d%% of a day's cap: lower their rho, or raise the percent", total, limit, sharing.Percent)
	}
	return nil
}

func isOrderOf(name string) func(*budget.Order) bool {
	return func(order *budget.Order) bool { return order.Name == name }
}

// forbidColumns also ends the orders that demand has made with those columns.
func forbidColumns(dataset *schema.Dataset, sharing *budget.Sharing, change apitypes.SharingChange) error {
	for i, name := range slices.Concat(change.Forbid, change.Allow) {
		name = strings.ToLower(name)
		if !slices.ContainsFunc(dataset.Tables, func(table *schema.Schema) bool { return table.Index(name) >= 0 }) {
			return fmt.Errorf("%s has no column %.40q", dataset.Name, name)
		}
		sharing.Forbidden = slices.DeleteFunc(sharing.Forbidden, func(other string) bool { return other == name })
		if i < len(change.Forbid) {
			sharing.Forbidden = append(sharing.Forbidden, name)
		}
	}
	sharing.Chosen = slices.DeleteFunc(sharing.Chosen, func(order *budget.Order) bool {
		shared, err := free.ParseSharedTable(order.Name, dataset)
		return err != nil || slices.ContainsFunc(sharing.Forbidden, shared.Has)
	})
	return nil
}
