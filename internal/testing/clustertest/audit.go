package clustertest

import (
	"maps"
	"slices"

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

// AuditAtEnd has the test end with both verifiers, on the cluster's own receipts, unless it has stopped every node.
func (c *Cluster) AuditAtEnd() {
	dir := c.t.TempDir()
	c.t.Cleanup(func() {
		runs := slices.ContainsFunc(slices.Collect(maps.Values(c.processes)), func(p *process) bool { return p.command != nil })
		if runs && !c.t.Failed() && !c.t.Skipped() && !c.EndsBroken {
			Must(c.t, audittest.Cluster{Binary: Binary(c.t), Env: c.Command().Env, HasLostCharges: c.HasLostCharges}.Audit(dir))
		}
	})
}
