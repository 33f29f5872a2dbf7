package operations

import (
	"fmt"
	"syscall"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

func TestANodeThatWasAwayRefusesARevokedTokenAtOnce(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4})
	const away = 4 // not a member of the catalog's group
	admin := cluster.Through(1)
	for i, absence := range []struct{ leave, back func() }{
		{func() {}, func() {}},
		{func() { cluster.Signal(away, syscall.SIGSTOP) }, func() { cluster.Signal(away, syscall.SIGCONT) }},
		{func() { cluster.Kill(away) }, func() { cluster.Restart(away) }},
	} {
		name := fmt.Sprint("analyst", i)
		user, err := admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		must(t, err)
		analyst := cluster.Through(away).WithToken(user.Token)
		_, err = analyst.Me(t.Context())
		must(t, err)
		absence.leave()
		_, err = admin.RevokeTokens(t.Context(), name)
		must(t, err)
		absence.back()
		if _, err := analyst.Me(t.Context()); !apitypes.HasCode(err, "token_revoked") {
			t.Errorf("absence %d: got %v", i, err)
		}
	}
}
