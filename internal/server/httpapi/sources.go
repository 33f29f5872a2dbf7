package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/upload"
)

const defaultLateAfterHours, mostLateAfterHours = 24, 365 * 24

func (s *Server) addSourceRoutes() {
	handleJSON(s, route{
		name: "listSources", method: http.MethodGet, path: "/v1/datasets/{name}/sources", roles: catalog.AllRoles,
		summary: "List a dataset's sources, what is expected of each, and which are late",
	}, s.listSources)
	handleChange(s, route{
		name: "expectSources", method: http.MethodPost, path: "/v1/datasets/{name}/sources", roles: catalog.Steward,
		summary: "Say which days some sources are expected to load",
	}, s.expectSources)
}

func (s *Server) listSources(c *call, _ none) (apitypes.SourceList, error) {
	list := apitypes.SourceList{Sources: []apitypes.Source{}}
	dataset, err := s.dataset(c)
	if err != nil {
		return list, err
	}
	hidden := c.hiddenIn(dataset)
	for _, feed := range dataset.Feeds() {
		source := apitypes.Source{Name: feed.Source, Table: dataset.Schema.Tables[feed.Table].Name, Newest: feed.Newest}
		if hidden.Covers(source.Table, "") {
			continue
		}
		if e := feed.Expected; e != nil {
			source.Expected = &apitypes.Expectation{From: &e.Days.First, LateAfterHours: new(int(e.LateAfter.Hours()))}
			source.LateDays = dataset.Late(*e, time.Now()).Days
			if e.Days.Last < allDays.Last {
				source.Expected.To = &e.Days.Last
			}
		}
		list.Sources = append(list.Sources, source)
	}
	slices.SortFunc(list.Sources, func(a, b apitypes.Source) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Table, b.Table))
	})
	return list, nil
}

func (s *Server) expectSources(c *call, in apitypes.ExpectedSources) (list apitypes.SourceList, _ error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return list, err
	}
	table, err := upload.FindTable(dataset.Schema, in.Table)
	if err != nil {
		return list, err
	}
	days := day.Range{First: *cmp.Or(in.From, new(table.Day.Today())), Last: *cmp.Or(in.To, &allDays.Last)}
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
		if err := upload.CheckChange(c.context(), s.Segments, dataset); err != nil {
			return list, err
		}
	}
	ctx := catalog.Setting(c.context(), "the expected sources of "+dataset.Schema.Name)
	if err := s.Catalog.ExpectSources(ctx, c.user.Name, dataset.Schema.Name, table.Position, in.Names, days, time.Duration(hours)*time.Hour); err != nil {
		return list, err
	}
	return s.listSources(c, none{})
}
