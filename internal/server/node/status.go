package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/shipping"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore"
)

const (
	reportTimeout = 2 * time.Second
	// laggingEntries is more than a healthy replica has in flight.
	laggingEntries = 1000
	// scrubWait is how long after its start a node is not healthy for want of having read
	// its ledger's files. That takes longer with a long history, and then goes on behind.
	scrubWait = 3 * time.Second
)

// report is what a node says of itself to the one that gathers a status. It is
// JSON, so nodes of different versions ignore what they don't know.
type report struct {
	Node      apitypes.NodeStatus
	Replicas  []replica.Status
	Ended     []replica.Status // of earlier epochs
	Disk      uint64           // that the replicas are on
	Lineage   uint64
	MostCells int    // 0 from release 0.4.0, which sets no limit
	ConfigDir string // for commands that an operator must run on the node
	// CatalogEpoch is as of Node.CatalogVersion.
	CatalogEpoch shipping.Epoch
	// RowsFault is why the node can't store rows. AwaitsMerge says that the files which it lacks are yet to be made.
	RowsFault   string
	AwaitsMerge bool
	// SlabsFault is why its builds of slabs keep failing.
	SlabsFault string `json:",omitempty"`
	// LacksVocabulary says that it has yet to fetch or to check one.
	LacksVocabulary bool
	// BlocksVersion is the catalog version as of which Node.BlocksMissing was counted.
	BlocksVersion uint64
	RowsWhole     uint64 // see segmentstore.Status.Whole
	OnlyLate      bool   // it is slow, but no disk of rows hangs
	Scrubbing     bool   // it has just started, and not yet read all of its replicas' state
	Outpaced      bool   // it leaves the leading to quicker nodes, which a plainer disk can cause for good
	IsPaying      bool   // for some dataset's lanes
	HiddenFolder  bool   // it works in another folder than data_dir now names
	// Rollbacks are the groups that have lost committed entries which this node has kept.
	Rollbacks []replica.GroupID
	Exposed   []replica.NodeID // which it has yet to report
	Shipping  []shipping.Status
	// OutOfTouch is true if it has had no recent word that its catalog is the newest.
	OutOfTouch bool
	Answers    answersReport
	LostDays   []segmentstore.LostDays
	Vault      vaultReport
}

func (r report) isReady() bool { return r.Node.Up && r.Node.NotReady == "" }

// seeksBlocks is the question of a node that finds out for itself who has the day blocks. Release 0.5.0 asks with no text.
const seeksBlocks = "seeks blocks"

// blocksFault keeps a node of release 0.5.0 from removing another while a dataset is on day blocks.
// It would take this node's report to mean that this node has fetched its share of them.
func blocksFault(view *catalog.View, question []byte) string {
	if string(question) == seeksBlocks || !slices.ContainsFunc(view.Datasets(), (*catalog.Dataset).KeepsBlocks) {
		return ""
	}
	return "it is upgraded, and copies none of a dataset that has yet to move to the new format; ask an upgraded node"
}

func (n *node) serveReport(_ context.Context, _ transport.NodeID, question []byte) ([]byte, error) {
	_, wasUnready := n.Readiness() // the list of replicas is whole only if the node was ready before and after it
	blocks, view := n.rowsStatus(), n.catalog.View()
	r := report{ConfigDir: n.configDir, BlocksVersion: blocks.Version, Scrubbing: !n.host.Scrubbed(), Replicas: n.host.Status(), Node: apitypes.NodeStatus{
		Up: true, URL: n.config.URL, Version: Version(), Started: n.started.UTC().Truncate(time.Second),
		CatalogVersion: view.Version, BlocksMissing: blocks.Missing,
		SlabMemoryBytes: blocks.Slabs.MemoryBytes, SlabFileBytes: blocks.Slabs.FileBytes, SlabBuilds: blocks.Slabs.Building,
	}}
	r.Rollbacks, r.Node.Release = n.host.Rollbacks(), uint32(catalog.ThisRelease)
	slow, outpaced := n.host.Slowness()
	hangs := n.segments.DiskHangs()
	r.Node.Slow, r.OnlyLate, r.Outpaced = slow || hangs, slow && !hangs, outpaced
	r.Node.Checking = r.Scrubbing || !n.answers.Scrubbed()
	r.Scrubbing = r.Scrubbing && time.Since(n.started) < scrubWait
	if certificate := n.certificate(); certificate != nil {
		r.Node.CertificateEnds = certificate.Leaf.NotAfter
		r.Node.CertificateSHA256 = fmt.Sprintf("%x", sha256.Sum256(certificate.Leaf.Raw))
	}
	r.Disk, r.Ended, r.CatalogEpoch = n.host.Disk(), n.host.Ended(), view.EpochOf(catalog.Group)
	r.Exposed, r.HiddenFolder, r.LacksVocabulary = n.host.Exposed(), n.hiddenFolder.Load(), n.vocabularies.Missing() > 0
	r.Answers, r.LostDays, r.RowsWhole = n.reportAnswers(), blocks.Lost, blocks.Whole
	if r.AwaitsMerge, r.RowsFault = blocks.AwaitsMerge, blocksFault(view, question); blocks.Fault != nil {
		r.RowsFault = diskFault(blocks.Fault)
	}
	if blocks.Slabs.Fault != nil {
		r.SlabsFault = diskFault(blocks.Slabs.Fault)
	}
	r.MostCells = scanning.MostCells(n.admission)
	r.Node.AnswersMissing = r.Answers.Missing
	r.OutOfTouch, r.IsPaying = !n.catalog.IsRecent(), n.payments.AreRunning()
	r.Vault, r.Shipping, r.Lineage = n.reportVault(), n.host.Shipping(), n.host.Lineage()
	r.Vault.RefusesMerge = blocks.VaultRefusesMerge
	if _, err := n.Readiness(); cmp.Or(err, wasUnready) != nil {
		r.Node.NotReady = cmp.Or(err, wasUnready).Error()
	}
	return json.Marshal(r)
}

// gather asks the nodes for their reports, and returns them in order of ID. A
// node that doesn't answer gets the zero report, which is not Up.
func (n *node) gather(ctx context.Context, view *catalog.View) []report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := make([]report, len(view.Nodes))
	var calls sync.WaitGroup
	for id := range view.Peers() {
		calls.Go(func() {
			if reply, err := n.transport.Call(ctx, id, transport.Status, []byte(seeksBlocks)); err == nil {
				_ = json.Unmarshal(reply, &reports[id-1])
			}
		})
	}
	calls.Wait()
	return reports
}

// mostCellsOfAny is that of pipeline.Config.
func (n *node) mostCellsOfAny(ctx context.Context) (most int) {
	view := n.catalog.View()
	reports := n.gather(ctx, view)
	for id := range view.Peers() {
		most = max(most, cmp.Or(reports[id-1].MostCells, math.MaxInt))
	}
	return most
}

// Status describes the cluster as its nodes do right now.
func (n *node) Status(ctx context.Context, wait apitypes.HealthWait) apitypes.Status {
	var holds apitypes.Holds
	var holdsErr error
	var asking sync.WaitGroup
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		holds, holdsErr = n.accounts.Holds(ctx)
	})
	var stranded, unsure int
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		stranded, unsure = n.jobs.CountStranded(ctx) // a shard that is silent is named for that
	})
	view := n.catalog.View()
	status, found := n.examine(ctx, view, wait)
	// A node that has just come back may not know of the loads whose blocks it lacks.
	newest := view.Version
	for _, node := range status.Nodes {
		newest = max(newest, node.CatalogVersion)
	}
	if newest > view.Version {
		catchingUp, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		_ = n.catalog.Await(catchingUp, newest) // the version shows a failure
		view = n.catalog.View()
		status, found = n.examine(ctx, view, wait)
	}
	if newest > view.Version {
		found.add(nothing, "node %d, which made this report, has yet to hear of the last changes", n.transport.Self())
	}
	asking.Wait()
	switch {
	case len(holds.Holds) > 0:
		found.add(nothing, "%d holds are in doubt until their home shards have a majority", len(holds.Holds))
	case holdsErr != nil || len(holds.Unreachable) > 0:
		found.add(nothing, "some shards could not be asked for their holds in doubt")
	}
	if stranded > 0 {
		found.add(nothing, `%d charged jobs can never be answered, as their rows are lost or no node has the memory for them: a steward can give them up with "ration abandon"`, stranded)
	}
	if unsure > 0 {
		found.add(nothing, "%d charged jobs wait for rows that node %d has yet to find", unsure, n.transport.Self())
	}
	status.Cluster, status.InDoubt = n.clusterID, append([]apitypes.Hold{}, holds.Holds...)
	status.Problems, status.Healthy = found.texts(), len(found) == 0
	return status
}

// examine asks the nodes.
func (n *node) examine(ctx context.Context, view *catalog.View, wait apitypes.HealthWait) (apitypes.Status, problems) {
	reports := n.gather(ctx, view)
	overlookNewWork(view, reports, wait)
	status, found := summarize(view, n.peers(view), reports)
	found = append(found, n.checkList(ctx, view, reports, &status)...)
	return status, found
}

// overlookNewWork takes out of the reports the copying and merging of what came after a wait began.
func overlookNewWork(view *catalog.View, reports []report, wait apitypes.HealthWait) {
	for i := range reports {
		r := &reports[i]
		if wait.SinceVersion > 0 && r.RowsWhole >= max(view.Arranged, wait.SinceVersion) {
			r.AwaitsMerge, r.Node.BlocksMissing, r.BlocksVersion = false, 0, view.Version
		}
		if age := r.Answers.SurplusAge; age > 0 && age < wait.Waited && wait.SinceVersion > 0 {
			r.Answers.Surplus = 0
		}
	}
}

// summarize joins the reports, of which reports[i] is from node i+1.
func summarize(view *catalog.View, addresses map[transport.NodeID]string, reports []report) (apitypes.Status, problems) {
	status := apitypes.Status{Replicas: view.Replicas, Release: uint32(view.Release), Survives: view.Survives(addresses), Warnings: view.Warnings()}
	var found problems
	for _, loss := range view.Losses {
		found.add(nothing, `%s: see docs/recovery.md, then run "ration cluster acknowledge"`, loss)
	}
	for _, dataset := range view.Datasets() {
		if held := dataset.Held.Open(); len(held) > 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf(`%s has held loads (%d, the oldest from %s), whose rows are missing until a steward settles them: see "ration source held %[1]s"`,
				dataset.Schema.Name, len(held), held[0].SourceName))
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
		s.ID, s.PeerAddress, s.Zone, s.State = uint32(node.ID), addresses[node.ID], node.Zone, node.State.String()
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
		if reports[node.ID-1].Outpaced && !s.Slow {
			status.Warnings = append(status.Warnings, fmt.Sprintf("node %d is slower than its peers, through pauses or its disk, so it lets them lead", node.ID))
		}
		if reports[node.ID-1].HiddenFolder {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"the data_dir of node %d was moved or mounted over, so its next restart is like losing a disk: restart such nodes one at a time", node.ID))
		}
		found = slices.Concat(found, checkNode(view, node, reports[node.ID-1]), checkConfirmed(node, reports, groups))
	}
	found = slices.Concat(found, checkLostDays(view, reports), checkMigrations(view, reports), checkFenced(reports), checkAnswers(view, reports))
	for i, group := range groups {
		id, fault := replica.GroupID(i), groupFault(group)
		switch {
		case group.Leader == 0 && frozen(view, id, reports):
			advice := restoreAdvice(view, reports)
			if advice == "" && id == catalog.Group {
				advice = `: see "ration cluster restart-catalog"`
			}
			// It never moves again, and what is left of it is the last record of its spend.
			found.addOn(memberNodes(group), replicas, "%s has no leader, and is frozen: it has lost the disks of too many replicas%s", catalog.GroupName(id), advice)
		case fault != "":
			found.add(replicas, "%s %s", catalog.GroupName(id), fault)
		}
	}
	status.Catalog, status.Shards = groups[0], groups[1:]
	status.Survives.Zone = status.Survives.Zone && !slices.ContainsFunc(groups, func(group apitypes.GroupStatus) bool { return needsOneZone(view, group) })
	status.Vault, status.Warnings = summarizeVault(view, reports, &found), append(status.Warnings, vaultKeyWarnings(view)...)
	return status, found
}

func checkNode(view *catalog.View, node catalog.Node, r report) (found problems) {
	for _, group := range r.Rollbacks {
		found.addOn([]uint32{uint32(node.ID)}, replicas,
			"%s lost committed entries when a machine was rolled back, and node %d has kept them", catalog.GroupName(group), node.ID)
	}
	for _, exposed := range r.Exposed {
		found.add(nothing, "node %d ran after its machine was rolled back, and node %d has yet to record that", exposed, node.ID)
	}
	switch {
	case node.State != catalog.Active: // what is still needed of it shows in the groups and the other nodes
	case !r.Node.Up:
		found.add(blocks|replicas, "node %d is down", node.ID)
	case r.Node.NotReady != "":
		found.add(blocks|replicas, "node %d is not ready: %s", node.ID, r.Node.NotReady)
	case r.OutOfTouch && r.Node.CatalogVersion < view.Version:
		found.add(blocks|replicas, "node %d is behind on the catalog", node.ID)
	default:
		found = append(found, checkWork(view, node.ID, r)...)
	}
	return found
}

// checkWork names all that is amiss on a node that is ready.
func checkWork(view *catalog.View, id transport.NodeID, r report) (found problems) {
	switch {
	case r.RowsFault != "": // the rest follows from that
		found.add(blocks, "node %d cannot store rows: %s", id, r.RowsFault)
	case r.AwaitsMerge:
		found.add(blocks, "node %d is waiting for a large load to be merged, or for buckets to be cut", id)
	case r.Node.BlocksMissing > 0:
		found.add(blocks, "node %d is fetching %d files of rows", id, r.Node.BlocksMissing)
	}
	if r.SlabsFault != "" {
		found.add(nothing, "node %d cannot build slabs, which cohort queries need: %s", id, r.SlabsFault)
	}
	if r.LacksVocabulary {
		found.add(blocks, `node %d is fetching or checking a vocabulary; if no copy is left, "ration dataset update" with the same files brings it back`, id)
	}
	if r.BlocksVersion < max(view.Arranged, newestLoad(view)) {
		found.add(blocks, "node %d has yet to check its rows since the last load or change of nodes", id)
	}
	if r.Scrubbing {
		found.add(replicas, "node %d is checking its ledger's files", id)
	}
	const slow = "node %d is slow: it is losing much of its time to pauses or to its disk"
	if r.OnlyLate { // a replica that lags is named for that
		found.add(nothing, slow, id)
	} else if r.Node.Slow {
		found.add(replicas, slow, id)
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

// checkLostDays has nothing at stake, since no node has a copy to lose.
func checkLostDays(view *catalog.View, reports []report) (found problems) {
	var known []segmentstore.LostDays
	for _, r := range reports {
		for _, lost := range r.LostDays {
			switch dataset := view.Dataset(lost.Dataset); {
			case slices.Contains(known, lost):
				continue
			case lost.Days == day.UndatedRange:
				found.add(nothing, "every copy of a table of patients in %s is lost: mount any disk that is late, or else load that table again", lost.Dataset)
			case dataset != nil && dataset.IsRetired(lost.Days.Last):
				found.add(nothing, "every copy of the record of who was kept on the retired days of %s is lost, and loads need it: "+
					"mount any disk that is late, or else load any day with --restore all and no source", lost.Dataset)
			default:
				found.add(nothing, "every copy of %s from %s to %s is lost: mount any disk that is late, or else load those days again", lost.Dataset, lost.Days.First, lost.Days.Last)
			}
			known = append(known, lost)
		}
	}
	return found
}

// memberNodes is nil if no node has a replica to tell. The group may then be on any node's other disk.
func memberNodes(group apitypes.GroupStatus) (nodes []uint32) {
	for _, member := range group.Members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// frozen reports whether a group would have no majority even if every node came back.
func frozen(view *catalog.View, group replica.GroupID, reports []report) bool {
	var newest replica.Status
	present := map[uint64]bool{}
	for _, report := range reports {
		for _, r := range report.Replicas {
			if r.Group == group {
				present[r.Replica] = true
			}
			if r.Group == group && r.Applied > newest.Applied {
				newest = r
			}
		}
	}
	// Only a node whose replicas are running, or that is gone for good, can be said to lack one.
	accountedFor := func(node transport.NodeID) bool {
		return int(node) <= len(reports) && (reports[node-1].isReady() || view.Node(node).State == catalog.Removed)
	}
	// The group may be on any of the silent nodes, wherever it is wanted by now or was last seen.
	silent := slices.DeleteFunc(slices.Clone(view.Nodes), func(node catalog.Node) bool { return accountedFor(node.ID) })
	if 2*len(silent) > view.Replicas {
		return false
	}
	if newest.Applied == 0 {
		return view.Version > 1 && !slices.ContainsFunc(view.Placement[group], func(node transport.NodeID) bool {
			return !accountedFor(node)
		})
	}
	var voters, lost int
	for _, member := range newest.Members {
		if member.Learner {
			continue
		}
		voters++
		if accountedFor(member.Node) && !present[member.Replica] {
			lost++
		}
	}
	return 2*lost >= voters
}

// bestKnown describes each group as its most advanced replica does.
func bestKnown(view *catalog.View, reports []report) []apitypes.GroupStatus {
	groups := make([]apitypes.GroupStatus, 1+view.Shards)
	for i := range groups {
		groups[i].Members = []apitypes.MemberStatus{}
		for _, id := range view.Placement[replica.GroupID(i)] {
			groups[i].Wanted = append(groups[i].Wanted, uint32(id))
		}
	}
	for _, report := range reports {
		for _, r := range report.Replicas {
			group := &groups[r.Group]
			leaderKnown := group.Leader != 0
			newer := r.Term > group.Term || r.Term == group.Term && r.Committed >= group.Committed
			if r.Leading == leaderKnown && !newer || leaderKnown && !r.Leading {
				continue
			}
			group.Term, group.Committed, group.Members = r.Term, r.Committed, group.Members[:0]
			if r.Leading {
				group.Leader = uint32(r.Leader)
			}
			for _, member := range r.Members {
				learner := member.Learner || member.Gone || int(member.Node) <= len(reports) && reports[member.Node-1].denies(r)
				group.Members = append(group.Members, apitypes.MemberStatus{Node: uint32(member.Node), Learner: learner, Lag: member.Lag})
			}
		}
	}
	return groups
}

// denies reports whether a member's node has another idea of the group. For a
// moment after a node returns without its disk, only it knows that. And until a
// follower has applied a change of members, it needs the old ones' votes to
// replace the leader.
func (r report) denies(group replica.Status) bool {
	return r.Node.Up && !slices.ContainsFunc(r.Replicas, func(own replica.Status) bool {
		return own.Group == group.Group && own.Term >= group.Term &&
			slices.EqualFunc(own.Members, group.Members, func(a, b replica.Member) bool {
				return a.Replica == b.Replica && a.Learner == b.Learner
			})
	})
}

// groupFault says why a group could not spare a node, if it couldn't.
func groupFault(group apitypes.GroupStatus) string {
	if group.Leader == 0 {
		return "has no leader"
	}
	for _, member := range group.Members {
		if member.Learner || member.Lag > laggingEntries {
			return fmt.Sprintf("is waiting for node %d to catch up", member.Node)
		}
	}
	members := slices.Sorted(slices.Values(memberNodes(group)))
	if wanted := slices.Sorted(slices.Values(group.Wanted)); !slices.Equal(members, wanted) {
		return fmt.Sprintf("is moving from nodes %v to %v", members, wanted)
	}
	return ""
}
