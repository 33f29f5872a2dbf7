package client

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestOnlyLiveAnalystsWeighOnAShare(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cat := catalogtest.New(t, 1, 1, 1).Catalog(1)
	weights := map[uint32]uint32{}
	for name, role := range map[string]catalog.Roles{"ada": catalog.Analyst, "intern": catalog.Analyst, "steward": catalog.Steward} {
		must(cat.AddUser(t.Context(), "admin", name, role, apitypes.NewTokenText(), time.Time{}))
		weights[cat.View().UserNamed(name).ID] = 10
	}
	table, err := schema.Parse([]byte("name: visits\ncap: {rho: 1}\nunit: {column: p, rows_per_day: 1, protect: day}\nday: {column: t}\ncolumns: {x: {type: boolean}}"))
	must(err)
	_, err = cat.CreateOnBlocks(t.Context(), "admin", schema.Of(table), &budget.Settings{Weights: weights})
	must(err)
	must(cat.RevokeTokens(t.Context(), "admin", "intern"))

	var settings budget.Settings
	must(proto.Unmarshal(changesAfter(cat.View(), 0).Datasets[0].Settings, &settings))
	if len(settings.Weights) != 1 || settings.Weights[cat.View().UserNamed("ada").ID] != 10 {
		t.Errorf("the shards are given the weights %v", settings.Weights)
	}
}

func TestAUsersTokensEndWithTheLastOfThem(t *testing.T) {
	cat, soon := catalogtest.New(t, 1, 1, 1).Catalog(1), time.Now().Add(time.Hour)
	want := func(err error, ahead uint64, millis int64) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		view := cat.View()
		if got := tokensEnd(view, view.UserNamed("ada").ID, view.Version+ahead); got != millis {
			t.Errorf("got %d, want %d", got, millis)
		}
	}
	want(cat.AddUser(t.Context(), "admin", "ada", catalog.Analyst, apitypes.NewTokenText(), soon), 0, soon.UnixMilli())
	want(cat.AddToken(t.Context(), "admin", "ada", apitypes.NewTokenText(), soon.Add(-time.Minute), false), 0, soon.UnixMilli())
	want(nil, 1, 0) // a catalog that is behind may lack a token
	want(cat.AddToken(t.Context(), "admin", "ada", apitypes.NewTokenText(), time.Time{}, false), 0, 0)
}

func TestAPinFindsItsLoadOnceThatIsRegained(t *testing.T) {
	cat, days := catalogtest.New(t, 1, 1, 1).Catalog(1), day.Range{First: 1, Last: 1}
	table, err := schema.Parse([]byte("name: visits\ncap: {rho: 1}\nunit: {column: p, rows_per_day: 1, protect: day}\nday: {column: t}\ncolumns: {x: {type: boolean}}"))
	if err == nil {
		_, err = cat.CreateOnBlocks(t.Context(), "admin", schema.Of(table), nil)
	}
	for id := uint64(1); id <= 3 && err == nil; id++ {
		_, err = cat.CommitLoad(t.Context(), "admin", "visits", catalog.Load{ID: id, Days: days}, catalog.LoadBase{})
	}
	if err != nil {
		t.Fatal(err)
	}
	view := *cat.View()
	loads := view.DatasetByID(1).Loads
	view.Forks.Healed = loads[0].Version - 1
	for _, load := range loads {
		pinned, err := PinnedData(&view, 1, days, Pin{Version: view.Forks.Healed - 1, History: load.History})
		if err != nil || pinned.LastLoad(days).ID != load.ID {
			t.Errorf("the pin of load %d finds another, or none: %v", load.ID, err)
		}
	}
	if _, err := PinnedData(&view, 1, days, Pin{Version: view.Forks.Healed - 1, History: 1}); !errors.Is(err, ErrOtherData) {
		t.Errorf("the pin of a load that stays lost gave %v", err)
	}
}
