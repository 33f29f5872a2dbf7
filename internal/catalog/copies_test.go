package catalog

import (
	"encoding/json"
	"testing"

	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

func TestTheUpgradeWithdrawsTheCopiesThatItHides(t *testing.T) {
	l := newLine(t)
	l.view.Release = Release040
	declared, err := schema.Parse([]byte(`{name: labs, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1}, day: {column: date, zone: UTC},
  columns: {load: {type: integer, min: 0, max: 6}, wider: {type: integer, min: 0, max: 9, source: load}}}`))
	l.must(err)
	encoded, err := json.Marshal(schema.Of(declared).Pack())
	l.must(err)
	l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: &catalogpb.CreateDataset{SchemaJson: encoded, OnSegments: true}}})
	for _, name := range []string{"ada", "bob"} {
		l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: &catalogpb.AddUser{Name: name, Roles: uint32(Analyst)}}})
	}
	rule := &catalogpb.SetAccess{Dataset: "labs", Table: "labs", Column: "load", Users: []string{"bob"}}
	l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_SetAccess{SetAccess: rule}})
	if hidden := l.view.AsShardsKnow(l.view.Dataset("labs")).HiddenFrom(l.view.UserNamed("ada")); len(hidden) != 1 {
		t.Errorf("during the upgrade, ada's jobs are denied %v", hidden)
	}
	raise := &catalogpb.RaiseRelease{Release: uint32(Release050), BaseVersion: l.view.Arranged}
	l.commit(&catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: raise}})

	ada, bob := l.view.UserNamed("ada"), l.view.UserNamed("bob")
	if at := ada.WithdrawnAt[l.view.Dataset("labs").ID]; at != l.view.Version || ada.Standing() != at {
		t.Errorf("the upgrade is version %d, and ada lost the copy at %d, with the standing %d", l.view.Version, at, ada.Standing())
	}
	if bob.WithdrawnAt != nil {
		t.Errorf("bob may read the column, and lost something at %v", bob.WithdrawnAt)
	}
}
