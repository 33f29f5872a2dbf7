package health

import (
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// ForRemovalOf leaves out the faults of other nodes, if a node is dead and no group counts on it. The caller must then show directly that
// enough running nodes have all rows and answers. A node that runs gets no such leave, as it can still hand over what it has. See journal/healing.md.
func (p Problems) ForRemovalOf(id transport.NodeID, view *catalog.View, reports []Report) Problems {
	if reports[id-1].IsReady() || isMember(id, reports) {
		return p
	}
	for group := range view.Placement {
		if s := votes(group, reports); len(s.nodes) < s.needed {
			return p
		}
	}
	return slices.DeleteFunc(slices.Clone(p), func(each *Problem) bool {
		return slices.Contains([]Kind{nodeDown, nodeNotReady, groupCatchingUp, groupMoving}, each.kind)
	})
}

// isMember reports whether any replica that has answered lists a node.
func isMember(id transport.NodeID, reports []Report) bool {
	return slices.ContainsFunc(reports, func(r Report) bool {
		return slices.ContainsFunc(r.Replicas, func(own replica.Status) bool {
			return slices.ContainsFunc(own.Members, func(member replica.Member) bool { return member.Node == id })
		})
	})
}

// CheckRemoval returns what the removal of a node could lose, and refuses it if that
// is more than the operator has accepted.
func (p Problems) CheckRemoval(id uint32, accepted Stakes) (atStake Stakes, err error) {
	var obstacle string
	for _, each := range p {
		if each.needs != nil && !slices.Contains(each.needs, id) {
			continue
		}
		atStake |= each.kind.stakes
		if obstacle == "" && each.kind.stakes&^accepted != Nothing {
			obstacle = each.String()
		}
	}
	if obstacle == "" {
		return atStake, nil
	}
	return atStake, apitypes.Errorf(http.StatusConflict, catalog.CodeNotDrained,
		`node %d may still be needed, because %s. Try again once that has passed. If it never will, "--lose %s" removes the node with whatever of that only it has`,
		id, obstacle, atStake)
}
