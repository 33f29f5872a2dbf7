package catalog

import (
	"slices"
	"sync"
	"testing"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

type networkThatIs struct {
	Network
	up bool
}

func (n networkThatIs) Up(transport.NodeID) bool { return n.up }

// historyWith returns a catalog whose leader has added some users, while it took its peers to be up or away.
func historyWith(t *testing.T, peersAreUp bool, names ...string) *View {
	view := &View{Shards: 1, Release: Release050, Placement: replica.Placement{Group: {1, 2, 3}}, userIndex: new(sync.Map)}
	leader := &machine{catalog: &Catalog{config: Config{Network: networkThatIs{up: peersAreUp}}}, view: view}
	for _, name := range names {
		change := &catalogpb.AddUser{Name: name, Roles: uint32(Analyst), Token: &catalogpb.Token{Hash: []byte(name)}}
		leader.numberUser(change)
		if err := view.addUser(change, ThisRelease); err != nil {
			t.Fatal(err)
		}
	}
	return view
}

func TestTwoHistoriesGiveOneNumberOnlyToOneName(t *testing.T) {
	kept := historyWith(t, false, "eve", "bob")
	for _, lost := range []*View{historyWith(t, false, "bob"), historyWith(t, true, "carl")} {
		if heir := kept.User(lost.users[0].ID); heir != kept.UserNamed(lost.users[0].Name) {
			t.Errorf("the number of %s has gone to %+v", lost.users[0].Name, heir)
		}
	}
}

func TestALostRuleLeavesOutAUserWhoseNumberIsTaken(t *testing.T) {
	rule := &catalogpb.SetAccess{Users: []string{"bob", "carl"}}
	dropped := dropLostUsers(rule, historyWith(t, true, "carl", "eve"), historyWith(t, true, "carl", "bob"))
	if !slices.Equal(dropped, []string{"bob"}) || !slices.Equal(rule.Users, []string{"carl"}) {
		t.Errorf("the rule keeps %q, and drops %q", rule.Users, dropped)
	}
}

func TestKnownUsersShareANumberIfNeitherLeaderMissedAPeer(t *testing.T) {
	if historyWith(t, true, "bob").users[0].ID != historyWith(t, true, "eve").users[0].ID {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: a user who is added before a lost history is found can get the number of one who was added just as it parted")
}
