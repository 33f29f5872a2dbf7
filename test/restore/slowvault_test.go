package restore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

func TestTheStatusBlamesASlowVaultAndNoMajority(t *testing.T) {
	t.Parallel()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	cluster := clustertest.Start(t, clustertest.Options{Shards: 2, Vault: vaulttest.URL(proxy.Address, "slow")})
	cluster.AwaitHealthy()
	proxy.Set(vaulttest.Conditions{Delay: 1200 * time.Millisecond})
	clustertest.Await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		said := fmt.Sprint(status.Details, status.Warnings)
		if strings.Contains(said, "majority") {
			t.Fatalf("with every node up, the status says %s", said)
		}
		if !strings.Contains(said, "the vault takes") && !strings.Contains(said, "vault_unreachable") {
			return fmt.Errorf("the status says %s, and %v", said, err)
		}
		return nil
	})
}
