package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
)

func (h *loadRoutes) addReclaimRoute(s *Server, loads *upload.Service) {
	handleWithdrawal(s, h, route{
		name: "reclaimDays", method: http.MethodPost, path: "/v1/datasets/{name}/reclaim", request: apitypes.ReclaimRequest{},
		summary: "Let days that no job has read count only against the patients who have rows on them now. Needs a vault. Safe to repeat.",
	}, func(c *call, dataset *catalog.Dataset, request apitypes.ReclaimRequest) error {
		if request.From == nil || request.To == nil {
			return badRequest("bad_date", "give from and to")
		}
		days := day.Range{First: *request.From, Last: *request.To}
		return loads.Reclaim(c.context(), c.user, dataset, days, func(view *catalog.View) error {
			if err := view.CheckReclaim(); err != nil {
				return err
			}
			return h.checkUnread(c, view, view.DatasetByID(dataset.ID), days)
		})
	})
}

// checkUnread returns nil only if no job has read, or ever will read, a row that had left some days by a view.
func (h *loadRoutes) checkUnread(c *call, view *catalog.View, dataset *catalog.Dataset, days day.Range) error {
	if view.MayHideSpend(dataset) {
		return apitypes.Errorf(http.StatusConflict, "days_charged", "the cluster has lost some of its records, so a job may have read these days of %s", dataset.Schema.Name)
	}
	err := h.accounts.AwaitLoad(c.context(), dataset, days, view.Version)
	if err == nil {
		_, err = h.accounts.ShippedPin(c.context(), dataset, days)
	}
	if err != nil {
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, `nothing was reclaimed, since a ledger shard or the vault is silent: see "ration status"`)
	}
	read, err := h.accounts.FirstRead(c.context(), c.user, dataset, days)
	if read != nil {
		return apitypes.Errorf(http.StatusConflict, "days_charged", "nothing was reclaimed, since a job or a shared table may have read %s; "+
			`give only days on which "ration budget" shows nothing held, and nothing spent but wide charges and the price of lanes`, *read)
	}
	return err
}
