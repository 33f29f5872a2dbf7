package catalog

import (
	"testing"

	"ration/internal/catalog/catalogpb"
)

func TestABarEndsWithItsRevocation(t *testing.T) {
	founding, _, err := Found([]Node{{ID: 1}}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	ada := Identity{"https://login.example.org", "ada"}
	hash := ada.hash()
	view := new(View).replay(founding).replay(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{
		AddUser: &catalogpb.AddUser{Name: "sso:ada", Identity: ada.message(), Token: &catalogpb.Token{Hash: hash[:]}},
	}})
	var own, peers bars
	for round := range 2 {
		own.add(hash, view.UserWith(ada).RevokedAt)
		late := new(catalogpb.Exchange)
		own.passOn(view, late)
		if peers.addFrom(late); !own.has(view, hash) || !peers.has(view, hash) {
			t.Errorf("revocation %d bars nothing", round)
		}
		view = view.replay(&catalogpb.Entry{Change: &catalogpb.Entry_RevokeTokens{RevokeTokens: &catalogpb.RevokeTokens{User: "sso:ada"}}})
		view = view.replay(&catalogpb.Entry{Change: &catalogpb.Entry_SetUser{SetUser: &catalogpb.SetUser{User: "sso:ada", Admit: true}}})
		if peers.addFrom(late); own.has(view, hash) || peers.has(view, hash) {
			t.Errorf("the bar outlasts admission %d", round)
		}
	}
}
