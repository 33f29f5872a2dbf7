package apitypes

import "time"

// Status is the cluster as one node sees it, after asking all the others.
type Status struct {
	Cluster     string        `json:"cluster" doc:"Names the cluster: its first public key, in hexadecimal."`
	Healthy     bool          `json:"healthy" doc:"There are no problems, so any one node may be restarted."`
	Problems    []string      `json:"problems" doc:"What is wrong or under way, for people."`
	Details     []Problem     `json:"problem_details" doc:"The same problems in the same order, each with a code and a remedy."`
	Warnings    []string      `json:"warnings" doc:"Risks in how the cluster is laid out, which leave it healthy."`
	Replicas    int           `json:"replicas" doc:"Replicas wanted for each shard."`
	Survives    Survives      `json:"survives" doc:"What could fail now, on top of what has failed already."`
	WhenHealthy Survives      `json:"survives_when_healthy" doc:"The same once every active node is up and has its share."`
	Heals       int           `json:"heals" doc:"How many more dead nodes the cluster has room to replace by itself."`
	Release     uint32        `json:"release" doc:"The oldest release among the nodes, as recorded. Nothing newer is used."`
	Nodes       []NodeStatus  `json:"nodes" doc:"Every node that has not been removed."`
	Catalog     GroupStatus   `json:"catalog"`
	Shards      []GroupStatus `json:"shards" doc:"The ledger's shards, from shard 0."`
	Vault       *VaultStatus  `json:"vault,omitempty" doc:"Absent if the cluster has none."`
	InDoubt     []Hold        `json:"holds_in_doubt" doc:"Holds whose home shard has no majority."`
}

// A Problem is one reason why the cluster is not healthy.
type Problem struct {
	Code    string `json:"code" doc:"Names the kind of problem, such as node_down. Later releases keep it, and may add others."`
	Text    string `json:"text" doc:"What is wrong, for people."`
	Remedy  string `json:"remedy" doc:"What to do, for people."`
	Node    uint32 `json:"node,omitempty" doc:"The node that has the problem, if it is one node's."`
	Passing bool   `json:"passing,omitempty" doc:"The cluster ends it by itself, once the other problems are mended."`
}

// A HealthWait says when a caller began to wait for health. The status then overlooks the copying and merging of
// later loads and answers, which may never pause. The zero value overlooks nothing.
type HealthWait struct {
	SinceVersion uint64 // of the catalog, at that moment or later
	Waited       time.Duration
}

// Survives says which failures a cluster outlasts with all its data and majorities.
type Survives struct {
	Nodes    int  `json:"nodes" doc:"Any this many nodes or disks may fail at once."`
	Machines int  `json:"machines" doc:"The same for machines. Nodes with one host name or address share a machine."`
	Zone     bool `json:"zone" doc:"Any one zone may fail."`
}

// NodeStatus describes one node. The fields from version on are unset unless it is up.
type NodeStatus struct {
	ID          uint32 `json:"id"`
	URL         string `json:"url"`
	PeerAddress string `json:"peer_address"`
	Zone        string `json:"zone"`
	State       string `json:"state" enum:"active,draining,lost,spare"`
	StandsIn    bool   `json:"stands_in,omitempty" doc:"It is a spare that is active in place of a lost node."`
	Up          bool   `json:"up" doc:"It answered just now."`
	Replicas    int    `json:"replicas" doc:"Raft groups that count it as a member."`
	Leaders     int    `json:"leaders" doc:"Raft groups that it leads."`

	Version        string    `json:"version,omitempty" doc:"Version of its binary."`
	Release        uint32    `json:"release,omitempty" doc:"Numbers the commands and formats that its binary understands."`
	Slow           bool      `json:"slow,omitempty" doc:"It is losing much of its time to pauses or to its disk."`
	Checking       bool      `json:"checking,omitempty" doc:"It has not yet read all of its ledger and answers since it started."`
	Started        time.Time `json:"started,omitzero"`
	NotReady       string    `json:"not_ready,omitempty" doc:"Why it does not serve clients."`
	CatalogVersion uint64    `json:"catalog_version"`
	BlocksMissing  int       `json:"blocks_missing" doc:"Blocks that it should have a copy of, and is still fetching."`
	AnswersMissing int       `json:"answers_missing" doc:"The same for answers; an estimate while there are many."`

	SlabMemoryBytes int64 `json:"slab_memory_bytes,omitempty" doc:"Memory of the slabs that cohort queries run on. It follows from noisy counts."`
	SlabFileBytes   int64 `json:"slab_file_bytes,omitempty" doc:"Disk space of the slabs that did not fit memory."`
	SlabBuilds      int   `json:"slab_builds,omitempty" doc:"Builds of a bucket's slabs that are under way or waiting."`

	CertificateEnds   time.Time `json:"certificate_ends,omitzero" doc:"When the certificate that its clients see ends."`
	CertificateSHA256 string    `json:"certificate_sha256,omitempty" doc:"Its fingerprint, in hexadecimal."`
}

// GroupStatus describes one Raft group.
type GroupStatus struct {
	Leader    uint32         `json:"leader" doc:"ID of the leading node; 0 if none was reached."`
	Term      uint64         `json:"term"`
	Committed uint64         `json:"committed" doc:"Index of the newest committed log entry."`
	Members   []MemberStatus `json:"members"`
	Wanted    []uint32       `json:"wanted" doc:"The nodes that should be its members, the preferred leader first."`
}

// MemberStatus describes one replica of a group.
type MemberStatus struct {
	Node    uint32 `json:"node"`
	Learner bool   `json:"learner" doc:"It is catching up, and its vote cannot be counted on yet."`
	Lag     uint64 `json:"lag" doc:"Entries of the leader's log that it has not confirmed."`
}

// Readiness is the reply of a node that serves clients.
type Readiness struct {
	Node         uint32   `json:"node"`
	Leaderless   int      `json:"leaderless" doc:"Raft groups placed on this node whose leader it does not know, or that it has led for too short a time to have read the vault."`
	NeedsRestore bool     `json:"needs_restore,omitempty" doc:"Some group on this node will not serve until it is restored from the vault."`
	Serves       []uint32 `json:"serves,omitempty" doc:"The groups that this node leads, and has found to be no older than the vault, if there is one. The catalog is 0, and shards count from 1."`
	InTouch      bool     `json:"in_touch,omitempty" doc:"No other node has fallen silent to this one in the last ten seconds, or it has just heard from most zones. So it is not being cut off, and it has not just returned from a cut."`
	Unverified   bool     `json:"unverified,omitempty" doc:"This node leads, or would vote in, a group whose record it cannot read in the vault, so it cannot tell whether its disk is a backup."`
}

// NewNode describes a node to add. Sending it again adds nothing.
type NewNode struct {
	URL         string `json:"url" doc:"Where clients will reach it."`
	PeerAddress string `json:"peer_address" doc:"Host and port at which other nodes will reach it."`
	Zone        string `json:"zone,omitempty" doc:"Nodes in one zone may fail together."`
	Replaces    uint32 `json:"replaces,omitempty" doc:"A node to drain in the same step."`
	Spare       bool   `json:"spare,omitempty" doc:"It holds nothing until another node is lost."`
}

// NodeChange sets what a node is for.
type NodeChange struct {
	State string   `json:"state" enum:"active,draining,spare,removed" doc:"Only a node that has drained can be removed."`
	Lose  []string `json:"lose,omitempty" doc:"What a removal may lose, if the node has the only copies: any of answers, blocks and replicas. With secrecy, it may keep the vault's key until an upgrade ends."`
}

// NodeState is a node's state after a change.
type NodeState struct {
	ID    uint32 `json:"id"`
	State string `json:"state"`
}

// Acknowledged lists the reports that a steward has ended.
type Acknowledged struct {
	Shards []int    `json:"shards" doc:"The shard of each report of recovered charges."`
	Losses []string `json:"losses" doc:"What was reported as lost for good."`
}

// Replicas is the number of copies that a cluster keeps of each shard, block and answer.
type Replicas struct {
	Replicas int  `json:"replicas" doc:"At most 9, or the number of active nodes that are ready."`
	MayLower bool `json:"may_lower,omitempty" doc:"Allows fewer than there are now, down to 3. Active nodes that are not ready are then marked lost."`
}
