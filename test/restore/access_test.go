package restore

import (
	"net/http"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestAWithdrawalOutlastsARestore(t *testing.T) {
	t.Parallel()
	cluster, w := start(t, clustertest.Options{Vault: "file://" + t.TempDir(), Allowance: "0.1"})
	leaver, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "leaver", Roles: []string{"analyst"}})
	must(t, err)
	cluster.Run("dataset", "access", "visits", "--column", "sex", "--user", "admin")
	each(nodes, cluster.Kill)
	each(nodes, cluster.Reinstall)
	each(nodes, cluster.Restart)
	restore(cluster, "--all")
	w.mustAnswer(cluster, loaded, smallCost)
	if status := w.ask(t.Context(), cluster.Admin.WithToken(leaver.Token), loaded, smallCost); status != http.StatusForbidden {
		t.Errorf("an analyst who has lost the column got %d", status)
	}
}
