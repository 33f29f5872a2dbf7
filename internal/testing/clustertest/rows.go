package clustertest

import (
	"fmt"
	"path/filepath"
)

// RowFiles returns those of a node's files of rows that match a pattern, such as "*.segment".
func (c *Cluster) RowFiles(id int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Node(id).Dir, "blocks", pattern))
	Must(c.t, err)
	return paths
}

// AwaitMerged waits until a checkpoint covers all loads that a node has had, and returns the node's manifests.
func (c *Cluster) AwaitMerged(id int) (manifests []string) {
	c.t.Helper()
	Await(c.t, func() error {
		parcels := c.RowFiles(id, "*.parcel")
		if manifests = c.RowFiles(id, "*.manifest"); len(parcels) > 0 || len(manifests) == 0 {
			return fmt.Errorf("node %d has %d parcels and %d manifests", id, len(parcels), len(manifests))
		}
		return nil
	})
	return manifests
}
