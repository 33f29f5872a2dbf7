package health

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

func checkNode(view *catalog.View, node catalog.Node, r Report) (found Problems) {
	for _, group := range r.Rollbacks {
		found.Add(rollbackFound, "%s lost committed entries when a machine was rolled back, and node %d has kept them", catalog.GroupName(group), node.ID).
			Needs(uint32(node.ID))
	}
	for _, exposed := range r.Exposed {
		found.addOnNode(rollbackExposed, exposed, "ran after its machine was rolled back, and node %d has yet to record that", node.ID)
	}
	switch {
	case node.State != catalog.Active: // what is still needed of it shows in the groups and the other nodes
	case !r.Node.Up:
		found.addOnNode(nodeDown, node.ID, "is down")
	case r.Node.NotReady != "":
		found.addOnNode(nodeNotReady, node.ID, "is not ready: %s", r.Node.NotReady)
	case r.OutOfTouch && r.Node.CatalogVersion < view.Version:
		found.addOnNode(nodeBehind, node.ID, "is behind on the catalog")
	default:
		found = append(found, checkWork(view, node.ID, r)...)
	}
	return found
}

// checkLineages names the ready nodes whose data is not of the same founding or restore as that of the catalog's leader. No group hears them.
func checkLineages(view *catalog.View, reports []Report) (found Problems) {
	leader := slices.IndexFunc(reports, func(r Report) bool {
		return slices.ContainsFunc(r.Replicas, func(own replica.Status) bool { return own.Group == catalog.Group && own.Leading })
	})
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining) {
		if r := reports[node.ID-1]; leader >= 0 && r.IsReady() && r.Lineage != reports[leader].Lineage {
			found.addOnNode(nodeShutOut, node.ID, "cannot reach the catalog or any shard, since it knows of another founding or restore than node %d, or of none", leader+1)
		}
	}
	return found
}

// checkWork names all that is amiss on a node that is ready.
func checkWork(view *catalog.View, id transport.NodeID, r Report) (found Problems) {
	switch {
	case r.RowsFault != "": // the rest follows from that
		found.addOnNode(rowsUnstorable, id, "cannot store rows: %s", r.RowsFault)
	case r.AwaitsMerge:
		found.addOnNode(rowsMerging, id, "is waiting for a large load to be merged, or for buckets to be cut")
	case r.Node.BlocksMissing > 0:
		found.addOnNode(rowsFetching, id, "is fetching %d files of rows", r.Node.BlocksMissing)
	}
	if r.SlabsFault != "" {
		found.addOnNode(slabsFailing, id, "cannot build slabs, which cohort queries need: %s", r.SlabsFault)
	}
	if r.LacksVocabulary {
		found.addOnNode(vocabularyFetching, id, "is fetching or checking a vocabulary").Advise(`if no copy is left, "ration dataset update" with the same files brings it back`)
	}
	if r.BlocksVersion < max(view.Arranged, newestLoad(view)) {
		found.addOnNode(rowsUnchecked, id, "has yet to check its rows since the last load or change of nodes")
	}
	if r.Scrubbing {
		found.addOnNode(nodeChecking, id, "is checking its ledger's files")
	}
	const slow = "is slow: it is losing much of its time to pauses or to its disk"
	if r.OnlyLate { // a replica that lags is named for that
		found.addOnNode(nodeSlow, id, slow)
	} else if r.Node.Slow {
		found.addOnNode(diskHangs, id, slow)
	}
	return found
}

// newestLoad returns the catalog version of the last load of any dataset.
func newestLoad(view *catalog.View) (version uint64) {
	for _, dataset := range view.Datasets() {
		if count := len(dataset.Loads); count > 0 {
			version = max(version, dataset.Loads[count-1].Version)
		}
	}
	return version
}

// checkConfirmed has nothing at stake of its own, since a node that must confirm it is away.
func checkConfirmed(node catalog.Node, reports []Report, groups []apitypes.GroupStatus) (found Problems) {
	var waiting, behind, allBehind, voting []string
	r := reports[node.ID-1]
	for _, status := range r.Replicas {
		switch name := catalog.GroupName(status.Group); {
		case status.Abstaining:
			waiting = append(waiting, name)
		case status.BehindVault && groups[status.Group].Leader == 0 && areAllBehindVault(status, reports):
			allBehind = append(allBehind, name)
		case status.BehindVault && groups[status.Group].Leader == 0:
			behind = append(behind, name)
		case status.Unconfirmed:
			voting = append(voting, name)
		}
	}
	if len(waiting) > 0 {
		found.addOnNode(nodeAbstains, node.ID, "has booted or been upgraded, and does not vote yet in %s: it waits for more of its peers to show that it was not rolled back, as after any long absence", strings.Join(waiting, ", ")).
			Advise(`start them, or bring back a vault that is out of reach. If you can't, and its machine was not put back from a snapshot or a backup, run "ration disk vouch --config %s" there. With --all, that vouches for every machine that waits`, cmp.Or(r.ConfigDir, "DIR"))
	}
	const cannotLead = "has booted, and cannot lead %s, since the vault has entries that its disks lack"
	if len(behind) > 0 {
		found.addOnNode(nodeBehindVault, node.ID, cannotLead, strings.Join(behind, ", ")).Advise("start the nodes that have them, or else see docs/recovery.md")
	}
	if len(allBehind) > 0 {
		found.addOnNode(nodeBehindVault, node.ID, cannotLead+". No node has them", strings.Join(allBehind, ", ")).Advise(`see "ration restore"`)
	}
	if len(voting) > 0 {
		found.addOnNode(nodeUnconfirmed, node.ID, "is unconfirmed in %s: it votes, but too few of its peers have shown that it was not rolled back", strings.Join(voting, ", "))
	}
	return found
}

// areAllBehindVault reports whether the node of each member has reported, and none has the vault's entries.
func areAllBehindVault(group replica.Status, reports []Report) bool {
	return !slices.ContainsFunc(group.Members, func(member replica.Member) bool {
		if int(member.Node) > len(reports) || reports[member.Node-1].Disk == 0 {
			return true
		}
		return slices.ContainsFunc(reports[member.Node-1].Replicas, func(own replica.Status) bool {
			return own.Replica == member.Replica && own.Group == group.Group && !own.BehindVault
		})
	})
}

// Unready lists the nodes that cannot say which replicas they have. A shard may have moved to them.
func Unready(view *catalog.View, reports []Report) []transport.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(view.Peers())), func(id transport.NodeID) bool { return reports[id-1].IsReady() })
}

// AllActiveAreReady reports whether every node that should hold data serves clients.
func AllActiveAreReady(view *catalog.View, reports []Report) bool {
	return !slices.ContainsFunc(view.NodesIn(catalog.Active), func(node catalog.Node) bool { return !reports[node.ID-1].IsReady() })
}
