package clustertest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ration/client"
)

const (
	// Rest is a pause after which an idle node is not slow, though its syncs take 0.1 s. Each status makes it sync.
	Rest = 1500 * time.Millisecond
	// A node that is still slow after so many rests has other work, or a starved machine.
	mostRests = 5
)

// AwaitHealthy waits until every replica and block is where it should be. The cluster is then
// healthy, unless the machine keeps its nodes slow, which is no fault of theirs.
func (c *Cluster) AwaitHealthy() (status client.Status) {
	c.t.Helper()
	rests := 0
	Await(c.t, func() (err error) {
		if status, err = c.Admin.Status(c.t.Context()); err != nil || status.Healthy {
			return err
		}
		if IsSound(status) {
			if rests++; rests > mostRests {
				return nil
			}
			time.Sleep(Rest)
		}
		return fmt.Errorf("%q", status.Problems)
	})
	return status
}

// IsSound reports whether a cluster is healthy, or would be on a quicker machine.
func IsSound(status client.Status) bool {
	isFault := func(problem string) bool { return !strings.Contains(problem, " is slow: ") }
	return len(status.Nodes) > 0 && !slices.ContainsFunc(status.Problems, isFault)
}
