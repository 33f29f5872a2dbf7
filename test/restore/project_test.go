package restore

import (
	"fmt"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

func TestAProjectThatIsCreatedInAnOutageOpensOnceTheVaultIsBack(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster, _ := start(t, clustertest.Options{Nodes: 1, Shards: 2, Vault: vaulttest.URL(proxy.Address, ""), Allowance: "unlocked"})
	proxy.Set(vaulttest.Conditions{Cut: true})
	created := make(chan error, 1)
	go func() {
		_, err := cluster.Admin.CreateProject(t.Context(), client.NewProject{
			Name: "flu", Dataset: "visits", Members: []string{"admin"}, From: &loaded.First, To: &loaded.Last, Part: 0.5, Approval: "IRB 8", Ends: time.Now().Add(time.Hour),
		})
		created <- err
	}()
	select {
	case err := <-created:
		if err == nil {
			t.Fatal("the project opened with the vault out of reach")
		}
	case <-time.After(5 * time.Second):
	}

	proxy.Set(vaulttest.Conditions{})
	clustertest.Await(t, func() error {
		project, err := cluster.Admin.Project(t.Context(), "flu")
		if err == nil && project.State != apitypes.ProjectOpen {
			err = fmt.Errorf("the project is %s", project.State)
		}
		return err
	})
}
