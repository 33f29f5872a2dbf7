// Package health joins what the nodes say of themselves into the status of the cluster, and its problems.
package health

import (
	"time"

	"ration/internal/apitypes"
	"ration/internal/cluster/replica"
	"ration/internal/shipping"
	"ration/internal/store/segmentstore"
)

// Report is what a node says of itself to the one that gathers a status. It is
// JSON, so nodes of different versions ignore what they don't know.
type Report struct {
	Node      apitypes.NodeStatus
	Replicas  []replica.Status
	Ended     []replica.Status // of earlier epochs
	Disk      uint64           // that the replicas are on
	Lineage   uint64
	MostCells int    // 0 from release 0.4.0, which sets no limit
	ConfigDir string // for commands that an operator must run on the node
	// Clock is the node's date and time. It is zero from release 0.6.0.
	Clock time.Time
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
	IsPaying      bool   // for some dataset's lanes, or deleting a dataset
	HiddenFolder  bool   // it works in another folder than data_dir now names
	// Rollbacks are the groups that have lost committed entries which this node has kept.
	Rollbacks []replica.GroupID
	Exposed   []replica.NodeID // which it has yet to report
	Shipping  []shipping.Status
	// OutOfTouch is true if it has had no recent word that its catalog is the newest.
	OutOfTouch bool
	Answers    AnswersReport
	LostDays   []segmentstore.LostDays
	Vault      VaultReport
}

// IsReady reports whether the node answered, and serves clients.
func (r Report) IsReady() bool { return r.Node.Up && r.Node.NotReady == "" }

// AnswersReport is answerstore.Status as it travels.
type AnswersReport struct {
	Version          uint64
	Missing, Surplus int
	Fault            string
	Closed           bool   // by that fault, so that it cannot be read either
	RefilledForLoss  string // see AnswerCheck.RefilledFor
	// SurplusAge is at least as long as the node has had any of its surplus, or 0 if that is unknown.
	SurplusAge time.Duration
}
