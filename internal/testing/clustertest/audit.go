package clustertest

import "ration/internal/audit"

// VerifyAlone requires an export of the cluster to verify under its own key, and returns the report.
func (c *Cluster) VerifyAlone(export string) string {
	c.t.Helper()
	key, err := audit.FirstKey(export)
	Must(c.t, err)
	return c.Run("audit", "verify", export, "--key", key)
}
