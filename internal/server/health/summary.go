package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// Summarize joins the reports, of which reports[i] is from node i+1.
func Summarize(view *catalog.View, addresses map[transport.NodeID]string, reports []Report) (apitypes.Status, Problems) {
	status := apitypes.Status{Replicas: view.Replicas, Release: uint32(view.Release), Warnings: view.Warnings()}
	status.Survives, status.WhenHealthy, status.Heals = margin(view, addresses, reports), view.Survives(addresses), heals(view, reports)
	var found Problems
	for _, loss := range view.Losses {
		found.Add(lossReported, "%s", loss).Advise(`see docs/recovery.md, then run "ration cluster acknowledge"`)
	}
	for _, dataset := range view.Datasets() {
		if held := dataset.Held.Open(); len(held) > 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf(`%s has held loads (%d, the oldest from %s), whose rows are missing until a steward settles them: see "ration source held %[1]s"`,
				dataset.Schema.Name, len(held), held[0].SourceName))
		}
		if left := dataset.StoppedFolders(time.Now()); left != nil {
			status.Warnings = append(status.Warnings, fmt.Sprintf("a folder's load into %s has not reached %s, so joins and waiting jobs on those days are held up: "+
				`if it has stopped, it must be run again; see "ration source held %[1]s"`, dataset.Schema.Name, strings.Join(left, ", ")))
		}
		if dataset.SuspendsTotals() {
			status.Warnings = append(status.Warnings, fmt.Sprintf("an erasure or merge has suspended the earlier shared tables and reusable answers of %s, so jobs pay instead: "+
				`a steward must choose, with "ration dataset shared-tables %[1]s --after-erasure keep" or "end"`, dataset.Schema.Name))
		}
		for _, expected := range dataset.Expectations() {
			if late := dataset.Late(expected, time.Now()); late.Days > 0 {
				status.Warnings = append(status.Warnings, fmt.Sprintf("a source of %s is late: %s", dataset.Schema.Name, late))
			}
		}
	}
	groups := bestKnown(view, reports)
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		s := reports[node.ID-1].Node
		s.ID, s.PeerAddress, s.Zone, s.State, s.StandsIn = uint32(node.ID), addresses[node.ID], node.Zone, node.StateName(), node.StandsIn()
		if !s.Up {
			s.URL = node.URL
		}
		for _, group := range groups {
			if slices.Contains(memberNodes(group), s.ID) {
				s.Replicas++
			}
			if group.Leader == s.ID {
				s.Leaders++
			}
		}
		status.Nodes = append(status.Nodes, s)
		if node.IsIdleSpare() && !reports[node.ID-1].IsReady() {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the spare node %d is not ready, so it could take no other's place: start it", node.ID))
		}
		if reports[node.ID-1].Outpaced && !s.Slow {
			status.Warnings = append(status.Warnings, fmt.Sprintf("node %d is slower than its peers, through pauses or its disk, so it lets them lead", node.ID))
		}
		if reports[node.ID-1].HiddenFolder {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"the data_dir of node %d was moved or mounted over, so its next restart is like losing a disk: restart such nodes one at a time", node.ID))
		}
		found = slices.Concat(found, checkNode(view, node, reports[node.ID-1]), checkConfirmed(node, reports, groups))
	}
	found = slices.Concat(found, checkLostDays(view, reports), checkMigrations(view, reports), checkFenced(reports), checkLineages(view, reports), checkAnswers(view, reports))
	for i, group := range groups {
		found = append(found, checkGroup(view, replica.GroupID(i), group, reports)...)
	}
	status.Catalog, status.Shards = groups[0], groups[1:]
	status.Vault = summarizeVault(view, reports, &found)
	if status.Vault != nil && status.Vault.DelaySeconds >= 1 && len(status.Vault.OutOfReach) == 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the vault takes %.1f s to answer, and each new job waits for it: check its store, and the network to it", status.Vault.DelaySeconds))
	}
	return status, found
}
