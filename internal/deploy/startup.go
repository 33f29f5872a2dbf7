package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// A startup collects the evidence that a cluster serves. Each node must have been ready, and some leader of each
// group must have said that the group serves. That no node complains is not enough: only a leader knows that its
// group is a backup, and the lead can move from a node that has yet to be asked to one that was asked already.
type startup struct {
	ready   map[transport.NodeID]bool
	awaited map[replica.GroupID]bool // the groups for which no leader has spoken
}

func newStartup(shards int) *startup {
	s := &startup{ready: map[transport.NodeID]bool{}, awaited: map[replica.GroupID]bool{catalog.Group: true}}
	for shard := range shards {
		s.awaited[catalog.ShardGroup(shard)] = true
	}
	return s
}

// poll asks the nodes once, and returns the gravest reason why the cluster is not known to serve.
func (s *startup) poll(ctx context.Context, nodes []Process) error {
	var unverified, unready error
	haveAllReplied := true
	for _, node := range nodes {
		if s.ready[node.ID] && len(s.awaited) == 0 {
			continue
		}
		readiness, err := node.readiness(ctx)
		if errors.Is(err, ErrNeedsRestore) {
			return err
		}
		for _, group := range readiness.Serves {
			delete(s.awaited, replica.GroupID(group))
		}
		if s.ready[node.ID] = err == nil; readiness.Unverified {
			unverified = ErrUnverified
		}
		unready, haveAllReplied = cmp.Or(unready, err), haveAllReplied && readiness.Node != 0
	}
	if unready != nil && unverified != nil && haveAllReplied {
		return unverified // machines that have booted elect nobody
	}
	if unready == nil && len(s.awaited) > 0 {
		first := slices.Min(slices.Collect(maps.Keys(s.awaited)))
		return cmp.Or(unverified, fmt.Errorf("%s has no leader that has compared its log with the vault", catalog.GroupName(first)))
	}
	return unready
}
