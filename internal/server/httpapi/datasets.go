package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/schema"
	"ration/internal/server/upload"
)

func (s *Server) addDatasetRoutes() {
	handleChange(s, route{
		name: "createDataset", method: http.MethodPost, path: "/v1/datasets", roles: catalog.Steward,
		summary: "Create a dataset",
	}, s.createDataset)
	handleChange(s, route{
		name: "updateDataset", method: http.MethodPut, path: "/v1/datasets/{name}/schema", roles: catalog.Steward,
		summary: "Add values, columns, tables and lookups to a dataset",
	}, s.updateDataset)
	handleJSON(s, route{
		name: "listDatasets", method: http.MethodGet, path: "/v1/datasets", roles: catalog.AllRoles, witness: nobody,
		summary: "List the datasets",
		query:   []parameter{{"loaded", "If true, only those with a loaded day, which can be listed while the catalog has no majority.", false}},
	}, s.listDatasets)
	handleJSON(s, route{
		name: "getDataset", method: http.MethodGet, path: "/v1/datasets/{name}", roles: catalog.AllRoles, witness: nobody,
		summary: "Get a dataset's schema and loaded days",
	}, s.getDataset)
	handleJSON(s, route{
		name: "getBudget", method: http.MethodGet, path: "/v1/datasets/{name}/budget", roles: catalog.AllRoles, witness: nobody,
		summary: "Get each loaded day's balance, and your own spend", query: rangeParameters,
	}, s.getBudget)
	handleJSON(s, route{
		name: "getUsage", method: http.MethodGet, path: "/v1/datasets/{name}/usage", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Get each analyst's spend", query: rangeParameters,
	}, s.getUsage)
	handleJSON(s, route{
		name: "getForecast", method: http.MethodGet, path: "/v1/datasets/{name}/forecast", roles: catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "Estimate when days will run out of budget", query: rangeParameters,
	}, s.getForecast)
	handleJSON(s, route{
		name: "listHolds", method: http.MethodGet, path: "/v1/holds", roles: catalog.Operator | catalog.Steward | catalog.Auditor, witness: nobody,
		summary: "List the holds in doubt",
	}, s.listHolds)
}

func (s *Server) createDataset(c *call, packed schema.Packed) (apitypes.Dataset, error) {
	declared := packed.Unpack()
	declared.NumberColumns()
	if err := declared.ValidateNew(); err != nil {
		return apitypes.Dataset{}, badRequest(catalog.CodeBadSchema, "%v", err)
	}
	if err := s.Catalog.View().CheckSchemaIsKnown(declared); err != nil {
		return apitypes.Dataset{}, err
	}
	if err := s.confirmVocabulary(c, declared, nil); err != nil {
		return apitypes.Dataset{}, err
	}
	settings := budget.DefaultSettings()
	settings.Sharing = &budget.Sharing{Percent: budget.MaxSharedPercent, SurvivesErasures: s.Catalog.View().Allows(catalog.Release060)}
	settings.Immediate = declared.Unlock == schema.Immediate
	dataset, err := s.Catalog.CreateDataset(c.context(), c.user.Name, declared, settings)
	if err == nil && s.Catalog.View().SharesNames(dataset) {
		err = s.Accounts.AwaitMeanings(c.context(), dataset.Created)
	}
	if err != nil {
		return apitypes.Dataset{}, err
	}
	return describeDataset(dataset, c.hiddenIn(dataset)), nil
}

func (s *Server) updateDataset(c *call, packed schema.Packed) (apitypes.SchemaUpdate, error) {
	file := packed.Unpack()
	if err := file.Validate(); err != nil {
		return apitypes.SchemaUpdate{}, badRequest(catalog.CodeBadSchema, "%v", err)
	}
	if name := c.request.PathValue("name"); name != file.Name {
		return apitypes.SchemaUpdate{}, badRequest(catalog.CodeBadSchema, "the schema is that of %s, and not of %q", file.Name, name)
	}
	if err := upload.CheckChange(c.context(), s.Segments, s.Catalog.View().Dataset(file.Name)); err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	if err := s.confirmVocabulary(c, file, s.Catalog.View().Dataset(file.Name)); err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	before, dataset, err := s.Catalog.UpdateDataset(catalog.Setting(c.context(), "the schema of "+file.Name), c.user.Name, file)
	if err == nil {
		err = s.Accounts.AwaitMeanings(c.context(), dataset.Revision)
	}
	if err != nil {
		return apitypes.SchemaUpdate{}, err
	}
	return apitypes.SchemaUpdate{Name: file.Name, Changes: dataset.Schema.ChangesSince(before)}, nil
}

func (s *Server) listDatasets(c *call, _ none) (apitypes.DatasetList, error) {
	var err error
	onlyLoaded := c.request.URL.Query().Get("loaded") == "true"
	if onlyLoaded {
		err = s.confirmDays(c, allDays)
	} else {
		err = s.hear(c, route{witness: catalogMajority}) // no shard need know of a dataset with no days
	}
	list := apitypes.DatasetList{Datasets: []apitypes.Dataset{}}
	if err != nil {
		return list, err
	}
	for _, dataset := range s.Catalog.View().Datasets() {
		if (!onlyLoaded || dataset.HasDays()) && !c.hiddenIn(dataset).CoversAll(dataset.Schema) {
			list.Datasets = append(list.Datasets, describeDataset(dataset, c.hiddenIn(dataset)))
		}
	}
	return list, nil
}

func (s *Server) getDataset(c *call, _ none) (apitypes.Dataset, error) {
	if err := s.confirmDays(c, allDays); err != nil {
		return apitypes.Dataset{}, err
	}
	dataset, err := s.dataset(c)
	if err != nil {
		return apitypes.Dataset{}, err
	}
	return describeDataset(dataset, c.hiddenIn(dataset)), nil
}

func describeDataset(dataset *catalog.Dataset, hidden schema.Hidden) apitypes.Dataset {
	bound, _ := dataset.LossBound(allDays)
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

func (s *Server) getBudget(c *call, _ none) (balances apitypes.Budget, err error) {
	dataset, days, err := s.askedDays(c)
	if err == nil {
		balances, err = s.Accounts.Budget(c.context(), c.user, dataset, days)
	}
	balances.Blocks = orEmpty(balances.Blocks)
	return balances, err
}

func (s *Server) listHolds(c *call, _ none) (apitypes.Holds, error) {
	holds, err := s.Accounts.Holds(c.context())
	if err == nil && len(holds.Holds) > 0 { // otherwise it tells only which shards are away
		err = s.checkTokenAgain(c, s.Accounts.ConfirmToken(c.context(), c.user))
	}
	holds.Holds = orEmpty(holds.Holds)
	return holds, err
}
