package audit

import (
	"maps"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/privacy"
)

const projectID = 6

// projectBooks has an open project of Ada's on the newer half of the days, whose next jobs name it.
func projectBooks(t *testing.T) *books {
	b := shareBooks(t)
	b.changeProject("create_project", apitypes.ChangedProject{Added: []string{"ada"}, Rho: "0.02", WideRho: "0.011", Approval: "IRB 7"})
	b.changes[projectID-1].Dataset, b.changes[projectID-1].From, b.changes[projectID-1].To = "visits", new(day.Day(0)), &loaded.Last
	b.changeProject("open_project", apitypes.ChangedProject{})
	b.project, b.request = projectID, `{"project":"statins","sql":"SELECT 1 < 2"}`
	return b
}

func (b *books) changeProject(kind string, project apitypes.ChangedProject) {
	project.ID, project.Name = projectID, "statins"
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: kind, Project: &project})
}

func TestAnAuditNamesEachProjectAndWhoSpentIt(t *testing.T) {
	b := projectBooks(t)
	wide := b.widely("0.24")
	b.pay(wide)
	b.changeProject("set_project_members", apitypes.ChangedProject{Added: []string{"admin"}, Removed: []string{"ada"}})
	b.analyst.id, b.analyst.name = 1, "admin"
	b.answer("daily", day.Range{First: 0, Last: loaded.Last}, privacy.Ask{Rho: "0.009"})
	b.changeProject("end_project", apitypes.ChangedProject{})
	got := verifyBoth(t, evidence{export: b.export(), answers: b.answers}).Projects
	if len(got) != 1 || got[0].Approval != "IRB 7" || got[0].MostSpent != wide.Cost+privacy.One/1000*9 || !maps.Equal(got[0].Jobs, map[string]int{"ada": 1, "admin": 1}) {
		t.Errorf("the report has %+v", got)
	}
}

func TestFaultsOfProjects(t *testing.T) {
	small := func(b *books) { b.answer("job", day.Range{First: 0, Last: loaded.Last}, privacy.Ask{Rho: "0.001"}) }
	after := func(kind string, change apitypes.ChangedProject) func(*books) {
		return func(b *books) { b.changeProject(kind, change); small(b) }
	}
	for name, test := range map[string]struct {
		play  func(*books)
		codes []string
	}{
		"past the reserve":   {func(b *books) { b.answer("job", weekOn(1), privacy.Ask{Rho: "0.021"}) }, []string{CodeOverReserve}},
		"past its wide part": {func(b *books) { b.pay(b.widely("0.24")); b.pay(b.widely("0.1")) }, []string{CodeOverReserve}},
		"on other days":      {func(b *books) { b.answer("job", weekOn(-1), privacy.Ask{Rho: "0.001"}) }, []string{CodeBadCharge}},
		"by a stranger":      {func(b *books) { b.analyst.id, b.analyst.name = 1, "admin"; small(b) }, []string{CodeBadCharge, CodeNotInProject}},
		"by a former member": {after("set_project_members", apitypes.ChangedProject{Removed: []string{"ada"}}), []string{CodeNotInProject}},
		"after the end":      {after("end_project", apitypes.ChangedProject{}), []string{CodeNotInProject}},
		"never opened":       {func(b *books) { b.changes = b.changes[:projectID]; small(b) }, []string{CodeBadCharge}},
		"from the common budget, with a receipt for the project": {func(b *books) { b.project = 0; small(b) }, []string{CodeUnequalCharges}},
		"from the project, with a receipt for none":              {func(b *books) { b.request = requestText; small(b) }, []string{CodeUnequalCharges}},
		"from the common budget on one shard":                    {func(b *books) { small(b); b.logs[0][0].Project = 0 }, []string{CodeUnequalCharges}},
		"past the reserve, with a flag of a lost history": {func(b *books) {
			b.answer("job", weekOn(1), privacy.Ask{Rho: "0.021"})
			b.changes = append(b.changes, apitypes.Change{Version: projectID + 2, Kind: "checkpoint", FoldsAll: true})
		}, []string{CodeMalformed}},
		"a catalog that has lost the project": {func(b *books) {
			small(b)
			b.changes[projectID-1], b.changes[projectID] = apitypes.Change{Version: projectID, Kind: "report_loss"}, apitypes.Change{Version: projectID + 1, Kind: "report_loss"}
			b.changes = append(b.changes, apitypes.Change{Version: projectID + 2, Kind: "report_loss", FoldsAll: true})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			b := projectBooks(t)
			test.play(b)
			verifyBoth(t, evidence{export: b.export(), answers: b.answers}, test.codes...)
		})
	}
}

func TestChargesThatALostHistoryExcusesAreListedAsNotSeen(t *testing.T) {
	b := projectBooks(t)
	b.answer("job", weekOn(1), privacy.Ask{Rho: "0.021"})
	seen := verifyBoth(t, evidence{export: b.export(), answers: b.answers}, CodeOverReserve).NotSeen
	b.changes = append(b.changes, apitypes.Change{Version: projectID + 2, Kind: "report_loss", FoldsAll: true})
	if got := verifyBoth(t, evidence{export: b.export(), answers: b.answers}).NotSeen; len(got) != len(seen)+1 {
		t.Errorf("not seen: %q", got)
	}
}

func TestOnlyTheReservesAtARestoreExcuseItsWriteOff(t *testing.T) {
	for name, hasEnded := range map[string]bool{"ended": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			b := projectBooks(t)
			b.changes[projectID-1].Project.Rho, b.project, b.request = "1000", 0, requestText
			if hasEnded {
				b.changeProject("end_project", apitypes.ChangedProject{})
			}
			b.answer("job", weekOn(1), privacy.Ask{Rho: "0.01"})
			seen := verifyBoth(t, evidence{export: b.export(), answers: b.answers}).NotSeen
			b.restore(1, 0, 0)
			if hasEnded {
				verifyBoth(t, evidence{export: b.export(), answers: b.answers}, CodeMissingCharge)
			} else if got := verifyBoth(t, evidence{export: b.export(), answers: b.answers}).NotSeen; len(got) != len(seen)+1 {
				t.Errorf("not seen: %q", got)
			}
		})
	}
}

func TestAHoldCountsAgainstItsProjectsReserve(t *testing.T) {
	b := projectBooks(t)
	days := day.Range{First: 0, Last: loaded.Last}
	b.answer("both", days, privacy.Ask{Rho: "0.015"})
	b.answer("early", weekOn(0), privacy.Ask{Rho: "0.015"})
	b.holds[0] = append(b.holds[0], b.logs[0][0])
	b.remove(0, 0)
	verifyBoth(t, evidence{export: b.export()}, CodeOverReserve)
}
