package catalog

import (
	"testing"

	"ration/internal/catalog/catalogpb"
)

// historyWith returns a catalog of some release that has added one user after the first.
func historyWith(t *testing.T, release Release, change *catalogpb.AddUser) (*View, *User) {
	founding, _, err := Found([]Node{{ID: 1, URL: "http://a.example.org", PeerAddress: "a.example.org:1"}}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	founding.Release, change.Roles = uint32(release), uint32(Analyst)
	view := new(View).replay(founding).replay(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: change}})
	return view, view.UserNamed(change.Name)
}

func TestTwoHistoriesGiveOneNumberOnlyToOnePerson(t *testing.T) {
	_, bob := historyWith(t, Release070, &catalogpb.AddUser{Name: "bob"})
	_, again := historyWith(t, Release070, &catalogpb.AddUser{Name: "bob"})
	kept, eve := historyWith(t, Release070, &catalogpb.AddUser{Name: "eve"})
	if again.ID != bob.ID || eve.ID == bob.ID || eve.place() != 2 {
		t.Errorf("bob has the numbers %d and %d, and eve %d", bob.ID, again.ID, eve.ID)
	}
	if lost := kept.User(bob.ID); kept.User(eve.ID) != eve || !lost.IsStandIn() || lost.Roles != 0 {
		t.Errorf("the lost user's number gives %+v", lost)
	}
}

func TestALostUserKeepsTheirNumberAcrossTheUpgrade(t *testing.T) {
	for lostUnder, keptUnder := range map[Release]Release{Release060: Release070, Release070: Release060} {
		_, lost := historyWith(t, lostUnder, &catalogpb.AddUser{Name: "bob"})
		_, again := historyWith(t, keptUnder, &catalogpb.AddUser{Name: "bob", Number: lost.ID})
		if again.ID != lost.ID || (lost.ID == 2) != (lostUnder == Release060) {
			t.Errorf("under release %d bob had the number %d, and now has %d", lostUnder, lost.ID, again.ID)
		}
	}
}

func TestKnownTwoHistoriesGiveOneNumberToTwoProjects(t *testing.T) {
	numberOf := func(name string) uint64 {
		l := newLine(t)
		l.commit(projectEntry(&catalogpb.ChangeProject{Name: name, Dataset: "visits", Cost: 1, Approval: "board", EndsUnixMillis: 1 << 40}))
		return l.view.LiveProjects(1)[0].ID
	}
	if numberOf("lost") != numberOf("kept") {
		t.Fatal("the bug has gone, so take it out of the manual")
	}
	t.Skip("KNOWN BUG: a project that is created after an unnoticed rollback can bear a lost project's spend")
}
