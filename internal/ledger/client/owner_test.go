package client

import (
	"testing"

	"ration/internal/catalog"
)

func TestAJobWithNoOwnerIsKeptOnlyFromAUserWhoHasALostUsersNumber(t *testing.T) {
	view := &catalog.View{Forks: catalog.Forks{SharedUsers: []uint32{2}}}
	for id, want := range map[uint32]bool{1: false, 2: true} {
		if got := new(Job).isAnothers(&catalog.User{ID: id, Name: "eve"}, view); got != want {
			t.Errorf("for user %d it is another's: %t", id, got)
		}
	}
}
