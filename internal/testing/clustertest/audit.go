package clustertest

import (
	"ration/internal/audit"
	"ration/internal/testing/audittest"
)

// VerifyAlone requires an export of the cluster to verify under its own key, and returns the report.
func (c *Cluster) VerifyAlone(export string) string {
	c.t.Helper()
	key, err := audit.FirstKey(export)
	Must(c.t, err)
	return c.Run("audit", "verify", export, "--key", key)
}

// AuditAtEnd has the test end with both verifiers, on the cluster's own receipts. The cluster must serve by then.
func (c *Cluster) AuditAtEnd() {
	dir := c.t.TempDir()
	c.t.Cleanup(func() {
		if !c.t.Failed() && !c.t.Skipped() && !c.isAbandoned {
			Must(c.t, audittest.Cluster{Binary: Binary(c.t), Env: c.Command().Env}.Audit(dir))
		}
	})
}

// Abandon excuses a cluster from AuditAtEnd, since the test leaves it unable to serve.
func (c *Cluster) Abandon() { c.isAbandoned = true }
