package catalog

import (
	"errors"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
)

// A node serves from the older View while it syncs the newer. A token that it calls unknown
// makes it look further, but one that it calls revoked is refused for good.
func TestAnOlderViewDoesNotCallANewTokenRevoked(t *testing.T) {
	founding, _, err := Found([]Node{{ID: 1, URL: "http://a.example.org", PeerAddress: "a.example.org:1"}}, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	token := apitypes.NewTokenText()
	change := &catalogpb.AddToken{User: "admin", Token: storedToken(token, time.Time{})}
	older := new(View).replay(founding)
	newer := older.replay(&catalogpb.Entry{Change: &catalogpb.Entry_AddToken{AddToken: change}})
	if _, err := older.Authenticate(token, time.Now()); !errors.Is(err, ErrUnknownToken) {
		t.Errorf("the older view gave %v", err)
	}
	if _, err := newer.Authenticate(token, time.Now()); err != nil {
		t.Errorf("the newer view gave %v", err)
	}
}
