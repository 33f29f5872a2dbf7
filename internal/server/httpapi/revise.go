package httpapi

import (
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// addReviseRoutes adds the changes to a dataset that exists. All but the last return
// the days that loads must then rewrite.
func (s *Server) addReviseRoutes() {
	handleJSON(s, route{
		name: "updateSchema", method: http.MethodPut, path: "/v1/datasets/{name}/schema", roles: catalog.Steward,
		summary: "Add a newer schema's columns and values to a dataset",
	}, s.updateSchema)
	handleJSON(s, route{
		name: "erasePatients", method: http.MethodPost, path: "/v1/datasets/{name}/erasures", roles: catalog.Steward,
		summary: "Keep patients out of every later load, and mark every day for rewriting",
	}, s.erasePatients)
	handleJSON(s, route{
		name: "retireDays", method: http.MethodPost, path: "/v1/datasets/{name}/retirements", roles: catalog.Steward,
		summary: "End the oldest days, or all days, for jobs and loads",
	}, s.retireDays)
	handleJSON(s, route{
		name: "deleteDataset", method: http.MethodDelete, path: "/v1/datasets/{name}", roles: catalog.Steward,
		summary: "Delete a closed dataset on which nothing was charged",
	}, s.deleteDataset)
}

func (s *Server) updateSchema(c *call, file schema.Schema) (apitypes.Dataset, error) {
	if _, err := s.dataset(c); err != nil {
		return apitypes.Dataset{}, err
	}
	if file.Name != c.request.PathValue("name") {
		return apitypes.Dataset{}, badRequest("bad_schema", "the schema is of another dataset")
	}
	if err := file.Validate(); err != nil {
		return apitypes.Dataset{}, badRequest("bad_schema", "%v", err)
	}
	dataset, err := s.Catalog.UpdateSchema(c.context(), c.user.Name, &file)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	return describeDataset(dataset), nil
}

func (s *Server) erasePatients(c *call, erasure apitypes.Erasure) (apitypes.Dataset, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	patients := column.ListedPatients(erasure.Patients)
	if len(patients) == 0 || len(patients) > apitypes.MaxErasedPatients {
		return apitypes.Dataset{}, badRequest("bad_erasure", "erase 1 to %d patients at once", apitypes.MaxErasedPatients)
	}
	err = s.Catalog.Erase(c.context(), c.user.Name, dataset.Schema.Name, patients, erasure.IDForm)
	return describeDataset(s.Catalog.View().DatasetByID(dataset.ID)), err
}

func (s *Server) retireDays(c *call, retirement apitypes.Retirement) (apitypes.Dataset, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	if retirement.Close == (retirement.Through != nil) {
		return apitypes.Dataset{}, badRequest("bad_retirement", "give either through or close")
	}
	err = s.Catalog.Retire(c.context(), c.user.Name, dataset.Schema.Name, retirement.Through)
	return describeDataset(s.Catalog.View().DatasetByID(dataset.ID)), err
}

// deleteDataset must not free a name whose budget was used, since that would reset its spend.
// Once every shard has the loads that emptied a closed dataset, no job can be charged on it.
func (s *Server) deleteDataset(c *call, _ none) (apitypes.Dataset, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	if !dataset.IsClosed() || len(dataset.Unwritten()) > 0 {
		return apitypes.Dataset{}, apitypes.Errorf(http.StatusConflict, "not_closed", "close %s before you delete it", dataset.Schema.Name)
	}
	if loaded := dataset.Loaded(); len(loaded) > 0 {
		days := day.Range{First: loaded[0].From, Last: dataset.Newest}
		if err := s.Accounts.AwaitLoad(c.context(), dataset, days, dataset.Loads[len(dataset.Loads)-1].Version); err != nil {
			return apitypes.Dataset{}, err
		}
		budget, err := s.Accounts.Budget(c.context(), c.user, dataset, days)
		if err != nil {
			return apitypes.Dataset{}, err
		}
		if slices.ContainsFunc(budget.Blocks, func(b apitypes.Block) bool { return b.Spent > 0 || b.Held > 0 }) {
			return apitypes.Dataset{}, apitypes.Errorf(http.StatusConflict, "dataset_charged",
				"jobs were charged on %s, so it stays in the audit, closed and without rows", dataset.Schema.Name)
		}
	}
	return describeDataset(dataset), s.Catalog.DeleteDataset(c.context(), c.user.Name, dataset)
}
