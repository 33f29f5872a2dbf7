package node

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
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
	Node     apitypes.NodeStatus
	Replicas []replica.Status
	// BlocksVersion is the catalog version as of which Node.BlocksMissing was counted.
	BlocksVersion uint64
	Scrubbing     bool // it has just started, and not yet read all of its replicas' state
	// Rollbacks are the groups that have lost committed entries which this node has kept.
	Rollbacks []replica.GroupID
	// Recovered are those of them whose charges are back, and wait for a steward.
	Recovered []replica.GroupID
	Answers   *answersReport // nil from a release that has no answer store
}

func version() string {
	info, _ := debug.ReadBuildInfo()
	return info.Main.Version
}

func (n *node) serveReport(_ context.Context, _ transport.NodeID, request []byte) ([]byte, error) {
	blocks := n.store.Status()
	r := report{BlocksVersion: blocks.Version, Scrubbing: !n.host.Scrubbed(), Replicas: n.host.Status(), Node: apitypes.NodeStatus{
		Up: true, URL: n.config.URL, Version: version(), Started: n.started.UTC().Truncate(time.Second),
		CatalogVersion: n.catalog.View().Version, BlocksMissing: blocks.Missing,
	}}
	r.Rollbacks, r.Node.Slow, r.Node.Release = n.host.Rollbacks(), n.host.Slow(), uint32(catalog.ThisRelease)
	r.Node.Checking = r.Scrubbing || !n.answers.Scrubbed()
	r.Scrubbing = r.Scrubbing && time.Since(n.started) < scrubWait
	if certificate := n.certificate(); certificate != nil {
		r.Node.CertificateEnds = certificate.Leaf.NotAfter
		r.Node.CertificateSHA256 = fmt.Sprintf("%x", sha256.Sum256(certificate.Leaf.Raw))
	}
	r.Answers = n.reportAnswers()
	r.Node.AnswersMissing = r.Answers.Missing
	r.Recovered = n.recoveries.groups(string(request) == acknowledgement)
	if _, err := n.Readiness(); err != nil {
		r.Node.NotReady = err.Error()
	}
	return json.Marshal(r)
}

// gather asks the nodes for their reports, and returns them in order of ID. A
// node that doesn't answer gets the zero report, which is not Up.
func (n *node) gather(ctx context.Context, view *catalog.View) []report { return n.ask(ctx, view, nil) }

func (n *node) ask(ctx context.Context, view *catalog.View, request []byte) []report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := make([]report, len(view.Nodes))
	var calls sync.WaitGroup
	for id := range view.Peers() {
		calls.Go(func() {
			if reply, err := n.transport.Call(ctx, id, transport.Status, request); err == nil {
				_ = json.Unmarshal(reply, &reports[id-1])
			}
		})
	}
	calls.Wait()
	return reports
}

// Status describes the cluster as its nodes do right now.
func (n *node) Status(ctx context.Context) apitypes.Status {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	view := n.catalog.View()
	reports := make(chan []report)
	go func() { reports <- n.gather(ctx, view) }()
	holds, err := n.accounts.Holds(ctx)

	status := summarize(view, n.peers(view), <-reports)
	status.Cluster, status.InDoubt = n.clusterID, append([]apitypes.Hold{}, holds.Holds...)
	switch {
	case len(holds.Holds) > 0:
		status.Problems = append(status.Problems, fmt.Sprintf("%d holds are in doubt until their home shards have a majority", len(holds.Holds)))
	case err != nil || len(holds.Unreachable) > 0:
		status.Problems = append(status.Problems, "some shards could not be asked for their holds in doubt")
	}
	status.Healthy = len(status.Problems) == 0
	return status
}

// summarize joins the reports, of which reports[i] is from node i+1.
func summarize(view *catalog.View, addresses map[transport.NodeID]string, reports []report) apitypes.Status {
	status := apitypes.Status{Replicas: view.Replicas, Release: uint32(view.Release), Problems: []string{}}
	problem := func(format string, arguments ...any) {
		status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
	}
	groups := bestKnown(view, reports)
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		s := reports[node.ID-1].Node
		s.ID, s.PeerAddress, s.Zone, s.State = uint32(node.ID), addresses[node.ID], node.Zone, node.State.String()
		if !s.Up {
			s.URL = node.URL
		}
		for _, group := range groups {
			if slices.ContainsFunc(group.Members, func(m apitypes.MemberStatus) bool { return m.Node == s.ID }) {
				s.Replicas++
			}
			if group.Leader == s.ID {
				s.Leaders++
			}
		}
		status.Nodes = append(status.Nodes, s)
		for _, group := range reports[node.ID-1].Rollbacks {
			outcome := "has kept them"
			if slices.Contains(reports[node.ID-1].Recovered, group) {
				outcome = `has put their charges back: check the audit, then run "ration cluster acknowledge"`
			}
			problem("%s lost committed entries when a machine was rolled back, and node %d %s",
				groupName(group), s.ID, outcome)
		}
		switch {
		case node.State != catalog.Active: // what is still needed of it shows in the groups and the other nodes
		case !s.Up:
			problem("node %d is down", s.ID)
		case s.NotReady != "":
			problem("node %d is not ready: %s", s.ID, s.NotReady)
		case s.Slow:
			problem("node %d is slow: it is losing most of its time to pauses or to its disk", s.ID)
		case reports[node.ID-1].Scrubbing:
			problem("node %d is checking its ledger's files", s.ID)
		case s.BlocksMissing > 0:
			problem("node %d is fetching %d blocks", s.ID, s.BlocksMissing)
		case reports[node.ID-1].BlocksVersion < view.Arranged:
			problem("node %d has yet to check its blocks since the last change of nodes", s.ID)
		}
	}
	status.Problems = append(status.Problems, answerProblems(view, reports)...)
	for i, group := range groups {
		id := replica.GroupID(i)
		if group.Leader == 0 && frozen(view, id, reports) {
			problem("%s has no leader, and is frozen: it has lost the disks of too many replicas", groupName(id))
		} else if fault := groupFault(group); fault != "" {
			problem("%s %s", groupName(id), fault)
		}
	}
	status.Catalog, status.Shards = groups[0], groups[1:]
	return status
}

func groupName(group replica.GroupID) string {
	if group == catalog.Group {
		return "the catalog"
	}
	return fmt.Sprint("shard ", group-1)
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
	// Only a node whose replicas are running can be said to lack one.
	running := func(node transport.NodeID) bool {
		return int(node) <= len(reports) && reports[node-1].Node.Up && reports[node-1].Node.NotReady == ""
	}
	if newest.Applied == 0 {
		return view.Version > 1 && !slices.ContainsFunc(view.Placement[group], func(node transport.NodeID) bool {
			return !running(node)
		})
	}
	var voters, lost int
	for _, member := range newest.Members {
		if member.Learner {
			continue
		}
		voters++
		if running(member.Node) && !present[member.Replica] {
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
	var members []uint32
	for _, member := range group.Members {
		if member.Learner || member.Lag > laggingEntries {
			return fmt.Sprintf("is waiting for node %d to catch up", member.Node)
		}
		members = append(members, member.Node)
	}
	slices.Sort(members)
	if wanted := slices.Sorted(slices.Values(group.Wanted)); !slices.Equal(members, wanted) {
		return fmt.Sprintf("is moving from nodes %v to %v", members, wanted)
	}
	return ""
}
