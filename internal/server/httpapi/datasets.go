package httpapi

import (
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/server/upload"
	"ration/internal/store/vocabularystore"
)

// datasetRoutes define datasets and their sources, and show their budgets and prices.
type datasetRoutes struct {
	catalog      *catalog.Catalog
	segments     upload.Store
	vocabularies *vocabularystore.Store
	jobs         Jobs
	accounts     Accounts
}

func (h *datasetRoutes) addDatasetRoutes(s *Server) {
	handleChange(s, route{
		name: "createDataset", method: http.MethodPost, path: "/v1/datasets", roles: catalog.Steward, hasSchemas: true,
		summary: "Create a dataset",
	}, h.createDataset)
	handleChange(s, route{
		name: "updateDataset", method: http.MethodPut, path: "/v1/datasets/{name}/schema", roles: catalog.Steward,
		summary: "Add values, columns, tables and lookups to a dataset",
	}, h.updateDataset)
	handleJSON(s, route{
		name: "listDatasets", method: http.MethodGet, path: "/v1/datasets", roles: catalog.AllRoles, witness: nobody, hasSchemas: true,
		summary: "List the datasets",
		query:   []parameter{{"loaded", "If true, only those with a loaded day, which can be listed while the catalog has no majority.", false}},
	}, h.listDatasets)
	handleJSON(s, route{
		name: "getDataset", method: http.MethodGet, path: "/v1/datasets/{name}", roles: catalog.AllRoles, witness: nobody, hasSchemas: true,
		summary: "Get a dataset's schema and loaded days",
	}, h.getDataset)
	handleJSON(s, route{
		name: "getBudget", method: http.MethodGet, path: "/v1/datasets/{name}/budget", roles: catalog.AllRoles, witness: nobody,
		summary: "Get each loaded day's balance, and your own spend", query: rangeParameters,
	}, h.getBudget)
	handleJSON(s, route{
		name: "getUsage", method: http.MethodGet, path: "/v1/datasets/{name}/usage", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Get each analyst's spend", query: rangeParameters,
	}, h.getUsage)
	handleJSON(s, route{
		name: "getForecast", method: http.MethodGet, path: "/v1/datasets/{name}/forecast", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Estimate when days will run out of budget", query: rangeParameters,
	}, h.getForecast)
	handleJSON(s, route{
		name: "listHolds", method: http.MethodGet, path: "/v1/holds", roles: catalog.Operator | catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "List the holds in doubt",
	}, h.listHolds)
}

// awaitDeclaring waits for the turn to check and store a schema, whose shared lists make it larger than its request. Release it afterwards.
func (c *call) awaitDeclaring(declared *schema.Dataset) (*admission.Allotment, error) {
	const copies = 16
	if err := declared.CheckSize(); err != nil { // before any work on each column's values
		return nil, badRequest(catalog.CodeBadSchema, "%v", err)
	}
	return c.server.Admission.TakeGiant(c.context(), admission.Declaring, copies*int64(declared.ValueBytes()))
}

func (h *datasetRoutes) createDataset(c *call, packed schema.Packed) (apitypes.Dataset, error) {
	declared := packed.Unpack()
	turn, err := c.awaitDeclaring(declared)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	defer turn.Release()
	declared.NumberColumns()
	if err := declared.ValidateNew(); err != nil {
		return apitypes.Dataset{}, badRequest(catalog.CodeBadSchema, "%v", err)
	}
	if err := h.catalog.View().CheckSchemaIsKnown(declared); err != nil {
		return apitypes.Dataset{}, err
	}
	if err := h.confirmVocabulary(c, declared, nil); err != nil {
		return apitypes.Dataset{}, err
	}
	settings := budget.DefaultSettings()
	settings.Sharing = &budget.Sharing{Percent: budget.MaxSharedPercent, SurvivesErasures: true}
	settings.Immediate = declared.Unlock == schema.Immediate
	dataset, err := h.catalog.CreateDataset(c.context(), c.user.Name, declared, settings)
	if err == nil && h.catalog.View().SharesNames(dataset) {
		err = h.accounts.AwaitMeanings(c.context(), dataset.Created)
	}
	if err != nil {
		return apitypes.Dataset{}, err
	}
	return describeDataset(dataset, c.hiddenIn(dataset)), nil
}

func (h *datasetRoutes) updateDataset(c *call, packed schema.Packed) (apitypes.SchemaUpdate, error) {
	file := packed.Unpack()
	turn, err := c.awaitDeclaring(file)
	if err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	defer turn.Release()
	if err := file.Validate(); err != nil {
		return apitypes.SchemaUpdate{}, badRequest(catalog.CodeBadSchema, "%v", err)
	}
	if name := c.request.PathValue("name"); name != file.Name {
		return apitypes.SchemaUpdate{}, badRequest(catalog.CodeBadSchema, "the schema is that of %s, and not of %q", file.Name, name)
	}
	if err := upload.CheckChange(c.context(), h.segments, h.catalog.View().Dataset(file.Name)); err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	if err := h.confirmVocabulary(c, file, h.catalog.View().Dataset(file.Name)); err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	before, dataset, err := h.catalog.UpdateDataset(catalog.Setting(c.context(), "the schema of "+file.Name), c.user.Name, file)
	if err == nil {
		err = h.accounts.AwaitMeanings(c.context(), dataset.Revision)
	}
	if err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	return apitypes.SchemaUpdate{Name: file.Name, Changes: dataset.Schema.ChangesSince(before)}, nil
}

func (h *datasetRoutes) listDatasets(c *call, _ none) (list apitypes.DatasetList, err error) {
	list.Datasets = []apitypes.Dataset{}
	onlyLoaded := c.request.URL.Query().Get("loaded") == "true"
	if onlyLoaded {
		err = c.confirmDays(day.All)
	} else {
		err = c.hear(route{witness: catalogMajority}) // no shard need know of a dataset with no days
	}
	for _, dataset := range h.catalog.View().Datasets() {
		if (!onlyLoaded || dataset.HasDays()) && !c.hiddenIn(dataset).CoversAll(dataset.Schema) {
			list.Datasets = append(list.Datasets, describeDataset(dataset, c.hiddenIn(dataset)))
		}
	}
	return list, err
}

func (h *datasetRoutes) getDataset(c *call, _ none) (apitypes.Dataset, error) {
	if err := c.confirmDays(day.All); err != nil {
		return apitypes.Dataset{}, err
	}
	dataset, err := c.dataset()
	if err != nil {
		return apitypes.Dataset{}, err
	}
	return describeDataset(dataset, c.hiddenIn(dataset)), nil
}

func describeDataset(dataset *catalog.Dataset, hidden schema.Hidden) apitypes.Dataset {
	bound, _ := dataset.LossBound(day.All)
	described := apitypes.Dataset{Name: dataset.Schema.Name, Schema: dataset.Schema.Without(hidden), Loaded: dataset.Loaded(), MaxLoss: bound}
	if described.Engine, described.HasShapes = apitypes.EngineRows, dataset.ShapesFrom != 0; dataset.Lanes() != nil {
		described.Engine = apitypes.EngineLanes
	}
	if tables := dataset.Schema.Tables; len(tables) > 1 {
		described.LoadedTables = map[string][]apitypes.Span{}
		for _, table := range tables {
			if hidden.Covers(table.Name, "") {
				continue
			}
			spans := []apitypes.Span{}
			for _, run := range dataset.TableDays(table.Position, dataset.UnretiredDays()) {
				spans = append(spans, apitypes.Span{From: run.First, To: run.Last})
			}
			if dataset.HasPatients(table.Position) { // which serves every day
				spans = append(spans, described.Loaded...)
			}
			described.LoadedTables[table.Name] = spans
		}
	}
	return described
}

func (h *datasetRoutes) getBudget(c *call, _ none) (balances apitypes.Budget, err error) {
	dataset, days, err := c.askedDays()
	if err == nil {
		balances, err = h.accounts.Budget(c.context(), c.user, dataset, days)
	}
	balances.Blocks = orEmpty(balances.Blocks)
	return balances, err
}

func (h *datasetRoutes) listHolds(c *call, _ none) (apitypes.Holds, error) {
	holds, err := h.accounts.Holds(c.context())
	if err == nil && len(holds.Holds) > 0 { // otherwise it tells only which shards are away
		err = c.checkTokenAgain(h.accounts.ConfirmToken(c.context(), c.user))
	}
	holds.Holds = orEmpty(holds.Holds)
	return holds, err
}
