package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
)

const defaultLateAfterHours, mostLateAfterHours = 24, 365 * 24

func (h *datasetRoutes) addSourceRoutes(s *Server) {
	handleJSON(s, route{
		name: "listSources", method: http.MethodGet, path: "/v1/datasets/{name}/sources", roles: catalog.AllRoles,
		summary: "List a dataset's sources, what is expected of each, and which are late",
	}, h.listSources)
	handleChange(s, route{
		name: "expectSources", method: http.MethodPost, path: "/v1/datasets/{name}/sources", roles: catalog.Steward,
		summary: "Say which days some sources are expected to load",
	}, h.expectSources)
	handleChange(s, route{
		name: "declareIDs", method: http.MethodPost, path: "/v1/datasets/{name}/sources/ids", roles: catalog.Steward,
		summary: "Say whether some sources share their patient IDs with the others, or have their own",
	}, h.declareIDs)
}

func (h *datasetRoutes) listSources(c *call, _ none) (apitypes.SourceList, error) {
	list := apitypes.SourceList{Sources: []apitypes.Source{}}
	dataset, err := c.dataset()
	if err != nil {
		return list, err
	}
	hidden := c.hiddenIn(dataset)
	listed := map[uint32]bool{}
	for _, feed := range dataset.Feeds() {
		listed[dataset.SourceNumber(feed.Source)] = true
		source := apitypes.Source{Name: feed.Source, Table: dataset.Schema.Tables[feed.Table].Name, IDsOf: dataset.IDsOf(feed.Source).Owner, Newest: feed.Newest}
		if hidden.Covers(source.Table, "") {
			continue
		}
		if e := feed.Expected; e != nil {
			source.Expected = &apitypes.Expectation{From: &e.Days.First, LateAfterHours: new(int(e.LateAfter.Hours()))}
			source.LateDays = dataset.Late(*e, time.Now()).Days
			if e.Days.Last < day.All.Last {
				source.Expected.To = &e.Days.Last
			}
		}
		list.Sources = append(list.Sources, source)
	}
	for _, name := range dataset.Senders.Names() {
		if !listed[dataset.SourceNumber(name)] {
			list.Sources = append(list.Sources, apitypes.Source{Name: name, IDsOf: dataset.IDsOf(name).Owner})
		}
	}
	if c.user.Roles.Has(catalog.Steward) { // a hold depends on the rows
		list.Sources = withHeldLoads(list.Sources, dataset)
	}
	slices.SortFunc(list.Sources, func(a, b apitypes.Source) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Table, b.Table))
	})
	return list, nil
}

// withHeldLoads counts each held load in its source's line for its table, which it adds if there is none.
func withHeldLoads(sources []apitypes.Source, dataset *catalog.Dataset) []apitypes.Source {
	for _, held := range dataset.Held.Open() {
		table := dataset.Schema.Tables[held.Table].Name
		index := slices.IndexFunc(sources, func(s apitypes.Source) bool {
			return strings.EqualFold(s.Name, held.SourceName) && (s.Table == table || s.Table == "")
		})
		if index < 0 {
			index, sources = len(sources), append(sources, apitypes.Source{Name: held.SourceName, IDsOf: dataset.IDsOf(held.SourceName).Owner})
		}
		sources[index].Table = table
		sources[index].Held++
	}
	return sources
}

func (h *datasetRoutes) expectSources(c *call, in apitypes.ExpectedSources) (list apitypes.SourceList, _ error) {
	dataset, err := c.dataset()
	if err != nil {
		return list, err
	}
	table, err := upload.FindTable(dataset.Schema, in.Table)
	if err != nil {
		return list, err
	}
	days := day.Range{First: *cmp.Or(in.From, new(table.Day.Today())), Last: *cmp.Or(in.To, &day.All.Last)}
	hours := *cmp.Or(in.LateAfterHours, new(defaultLateAfterHours))
	switch {
	case len(in.Names) == 0:
		return list, badRequest("no_sources", "name at least one source")
	case in.Never:
		days = day.Range{First: 1}
	case days.Len() == 0:
		return list, badRequest("bad_range", "from (%s) is after to (%s); give both", days.First, days.Last)
	case hours < 0 || hours > mostLateAfterHours:
		return list, badRequest("bad_hours", "a source can be late after 0 to %d hours", mostLateAfterHours)
	}
	if slices.ContainsFunc(in.Names, func(name string) bool { return int(dataset.SourceNumber(name)) > len(dataset.Sources) }) {
		if err := upload.CheckChange(c.context(), h.segments, dataset); err != nil {
			return list, err
		}
	}
	ctx := catalog.Setting(c.context(), "the expected sources of "+dataset.Schema.Name)
	if err := h.catalog.ExpectSources(ctx, c.user.Name, dataset.Schema.Name, table.Position, in.Names, days, time.Duration(hours)*time.Hour); err != nil {
		return list, err
	}
	return h.listSources(c, none{})
}

func (h *datasetRoutes) declareIDs(c *call, in apitypes.DeclaredIDs) (list apitypes.SourceList, _ error) {
	dataset, err := c.dataset()
	switch {
	case err != nil:
		return list, err
	case (in.IDs == "shared" || in.IDs == "own") == (in.IDsOf != "") || in.IDs != "" && in.IDsOf != "":
		return list, badRequest("bad_request", "give either ids, which is shared or own, or ids_of")
	case len(in.Names) == 0 && !in.Unnamed && !in.All || slices.Contains(in.Names, ""):
		return list, badRequest("no_sources", "name at least one source")
	case (in.Unnamed || in.All) && in.IDs != "shared":
		return list, badRequest("bad_request", "only a named source can have other IDs than the shared ones")
	case in.IDs != "shared":
		if err := upload.CheckChange(c.context(), h.segments, dataset); err != nil {
			return list, err
		}
	}
	declared := catalog.IDDeclaration{Sources: in.Names, Own: in.IDs == "own", Like: in.IDsOf, Others: in.All}
	var settings []string
	for _, name := range in.Names {
		settings = append(settings, "the IDs of "+strings.ToLower(name)+" in "+dataset.Schema.Name)
	}
	if in.Unnamed {
		declared.Sources = append(declared.Sources, "")
	}
	if err := h.catalog.DeclareIDs(catalog.Setting(c.context(), settings...), c.user.Name, dataset.Schema.Name, declared); err != nil {
		return list, err
	}
	return h.listSources(c, none{})
}
