package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/upload"
)

func (h *loadRoutes) addLanesRoute(s *Server, loads *upload.Service) {
	r := route{
		name: "payForLanes", method: http.MethodPost, path: "/v1/datasets/{name}/lanes", roles: catalog.Steward,
		request: apitypes.LanesRequest{}, response: apitypes.LanesPrice{}, wait: bulkWait, timeout: uploadTimeout, query: []parameter{watchParameter},
		summary: "Have a dataset of an earlier release pay once, so that its cohort queries run in lanes. Safe to repeat.",
	}
	s.add(r, func(c *call) error {
		defer h.steps.begin(c)()
		var request apitypes.LanesRequest
		if err := c.decode(&request, maxBodyBytes); err != nil {
			return err
		}
		if err := c.hear(r); err != nil {
			return err
		}
		return c.replyWith(lanesPayment{h, c, loads}.make(request.DryRun))
	})
}

// A lanesPayment is one request to pay for lanes.
type lanesPayment struct {
	*loadRoutes
	call  *call
	loads *upload.Service
}

// make reads the spend twice. Only the second reading is final, since no job can be charged on a closed dataset.
func (p lanesPayment) make(isDryRun bool) (price apitypes.LanesPrice, _ error) {
	ctx := p.call.context()
	dataset, err := p.call.dataset()
	if err != nil {
		return price, err
	}
	if dataset.ShapesFrom != 0 {
		return p.confirm(dataset)
	}
	if isDryRun {
		return p.quote(p.catalog.View(), dataset.ID)
	}
	check := func(view *catalog.View) (err error) {
		if price, err = p.quote(view, dataset.ID); err == nil && len(price.FullDays) > 0 {
			return apitypes.Errorf(http.StatusConflict, "days_full", "nothing was paid, since too little is left on %s; "+
				`%s stays as it is, unless you retire those days with "ration dataset retire"`, price.DescribeFullDays(), dataset.Schema.Name)
		}
		return err
	}
	if dataset.Closed == 0 { // or else an earlier payment was cut off, and this one must end it either way
		if err := check(p.catalog.View()); err != nil {
			return price, err
		}
	}
	err = p.closings.Pay(ctx, p.call.user.Name, dataset, func() error { return p.loads.TakeCensus(ctx, p.call.user, dataset, check) })
	if now := p.catalog.View().DatasetByID(dataset.ID); err != nil && now.ShapesFrom != 0 { // as by another copy of this request
		return p.confirm(now)
	}
	return price, err
}

// confirm replies for a dataset that has shapes, once its shards know that.
func (p lanesPayment) confirm(dataset *catalog.Dataset) (apitypes.LanesPrice, error) {
	price := apitypes.LanesPrice{HadShapes: true, FullDays: []apitypes.Span{}}
	return price, p.accounts.AwaitLoad(p.call.context(), dataset, dataset.LoadedDays(), dataset.ShapesFrom)
}

func (p lanesPayment) quote(view *catalog.View, id uint32) (apitypes.LanesPrice, error) {
	if err := view.CheckShapesCanBeBought(view.DatasetByID(id)); err != nil {
		return apitypes.LanesPrice{}, err
	}
	return p.accounts.PriceOfLanes(p.call.context(), p.call.user, view, view.DatasetByID(id))
}
