package health

import (
	"slices"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// checkLostDays has nothing at stake, since no node has a copy to lose.
func checkLostDays(view *catalog.View, reports []Report) (found Problems) {
	const mountOr = "mount any disk that is late, or else "
	var known []segmentstore.LostDays
	for _, r := range reports {
		for _, lost := range r.LostDays {
			switch dataset := view.Dataset(lost.Dataset); {
			case slices.Contains(known, lost):
				continue
			case lost.Held != 0:
				found.Add(rowsLost, "every copy of the held load %d of %s is lost", lost.Held, lost.Dataset).
					Advise(mountOr + "dismiss that load and have its source send the file again")
			case lost.Days == day.UndatedRange:
				found.Add(rowsLost, "every copy of a table of patients in %s is lost", lost.Dataset).Advise(mountOr + "load that table again")
			case dataset != nil && dataset.IsRetired(lost.Days.Last):
				found.Add(rowsLost, "every copy of the record of who was kept on the retired days of %s is lost, and loads need it", lost.Dataset).
					Advise(mountOr + "load any day with --restore all and no source")
			default:
				found.Add(rowsLost, "every copy of %s from %s to %s is lost", lost.Dataset, lost.Days.First, lost.Days.Last).Advise(mountOr + "load those days again")
			}
			known = append(known, lost)
		}
	}
	return found
}

// checkAnswers finds nothing only if every answer that a running node has is on all of its keepers.
// Only a node's own copies can hold up its removal here. findMissing says whether any answer has none.
func checkAnswers(view *catalog.View, reports []Report) (found Problems) {
	for _, node := range view.NodesIn(catalog.Active) {
		if fault := reports[node.ID-1].Answers.Fault; fault != "" {
			found.addOnNode(answersUnstorable, node.ID, "cannot store answers: %s", fault)
		}
	}
	if !AllActiveAreReady(view, reports) || len(found) > 0 {
		return found // the rest follows from that
	}
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining) {
		r, own := reports[node.ID-1], uint32(node.ID)
		switch {
		case !r.Node.Up || r.Answers.Fault != "":
		case r.Answers.Missing > 0:
			found.addOnNode(answersMoving, node.ID, "is fetching %d answers", r.Answers.Missing).Needs(own)
		case r.Answers.Surplus > 0:
			found.addOnNode(answersMoving, node.ID, "is handing over %d answers", r.Answers.Surplus).Needs(own)
		case r.Answers.Version < view.Arranged:
			found.addOnNode(answersMoving, node.ID, "has yet to compare its answers with the other nodes'").Needs(own)
		}
	}
	return found
}

// checkMigrations lets "ration status --wait" end only once an upgraded cluster takes loads, and has its new allowance.
func checkMigrations(view *catalog.View, reports []Report) (found Problems) {
	for _, dataset := range view.Datasets() {
		if dataset.KeepsBlocks() {
			found.Add(datasetMigrating, "%s is moving to this release's format, and its jobs and loads wait until it has", dataset.Schema.Name)
		}
	}
	if view.Vault != nil && view.Vault.HasOldDefault {
		found.Add(vaultAllowanceIsOld, "the vault's allowance has yet to change from the old default to none")
	}
	if silent := holdUpUpgrade(view, reports); silent != nil {
		found.Add(upgradeIsHeldUp, "the upgrade can't finish while the lost nodes %v may come back with an older release", silent).Advise("upgrade and start them, or remove them")
	}
	return found
}

// holdUpUpgrade returns the silent nodes that are marked lost, if only they keep the cluster's release from being raised.
func holdUpUpgrade(view *catalog.View, reports []Report) (lost []transport.NodeID) {
	for _, node := range view.Nodes {
		switch release := catalog.Release(reports[node.ID-1].Node.Release); {
		case node.State == catalog.Removed || release > view.Release:
		case release == 0 && node.State == catalog.Lost:
			lost = append(lost, node.ID)
		default:
			return nil
		}
	}
	return lost
}
