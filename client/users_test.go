package client_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/internal/admission/admissiontest"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/server/httpapi"
)

// noShards is a ledger on which every revocation is in force at once.
type noShards struct{ httpapi.Accounts }

func (noShards) ConfirmToken(context.Context, *catalog.User) error    { return nil }
func (noShards) AwaitRevocation(context.Context, *catalog.User) error { return nil }

func TestALostReplyLosesNoToken(t *testing.T) {
	catalogs := catalogtest.New(t, 1, 1, 1)
	handler := httpapi.New(httpapi.Config{Admission: admissiontest.New(2), Catalog: catalogs.Catalog(1), Accounts: noShards{}, Logger: slog.New(slog.DiscardHandler)})
	var loseReply atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handler.ServeHTTP(w, r); loseReply.Swap(false) {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	admin, err := client.New(client.Config{URLs: []string{server.URL}, Token: catalogs.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	works := func(issued client.Credential, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		if me, err := admin.WithToken(issued.Token).Me(t.Context()); err != nil || me.Name != issued.Name || len(me.Tokens) != 1 {
			t.Errorf("the token of %s gives %+v, %v", issued.Name, me, err)
		}
	}
	loseReply.Store(true)
	works(admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}}))
	// The retry comes with the very token that the first try revoked.
	loseReply.Store(true)
	works(admin.AddToken(t.Context(), "admin", client.NewToken{Replace: true}))
}
