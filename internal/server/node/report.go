package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
	"ration/internal/store/scanning"
)

// scrubWait is how long after its start a node is not healthy for want of having read
// its ledger's files. That takes longer with a long history, and then goes on behind.
const scrubWait = 3 * time.Second

func (n *node) serveReport(context.Context, transport.NodeID, []byte) ([]byte, error) {
	_, wasUnready := n.Readiness() // the list of replicas is whole only if the node was ready before and after it
	blocks, view := n.rowsStatus(), n.catalog.View()
	r := health.Report{ConfigDir: n.configDir, Clock: time.Now(), BlocksVersion: blocks.Version, Scrubbing: !n.host.Scrubbed(), Replicas: n.host.Status(), Node: apitypes.NodeStatus{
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
	if r.AwaitsMerge = blocks.AwaitsMerge; blocks.Fault != nil {
		r.RowsFault = diskFault(blocks.Fault)
	}
	if blocks.Slabs.Fault != nil {
		r.SlabsFault = diskFault(blocks.Slabs.Fault)
	}
	r.MostCells = scanning.MostCells(n.admission)
	r.Node.AnswersMissing = r.Answers.Missing
	r.OutOfTouch, r.IsPaying = !n.catalog.IsRecent(), n.closings.AreRunning()
	r.Vault, r.Shipping, r.Lineage = n.reportVault(), n.host.Shipping(), n.host.Lineage()
	r.Vault.RefusesMerge = blocks.VaultRefusesMerge
	if _, err := n.Readiness(); cmp.Or(err, wasUnready) != nil {
		r.Node.NotReady = cmp.Or(err, wasUnready).Error()
	}
	return json.Marshal(r)
}

func (n *node) reportAnswers() health.AnswersReport {
	status := n.answers.Status()
	r := health.AnswersReport{Version: status.Version, Missing: status.Missing, Surplus: status.Surplus, Closed: status.Closed}
	r.RefilledForLoss, _ = n.answerCheck.RefilledFor.Load().(string)
	if at := n.answers.HandedOver(); !at.IsZero() {
		r.SurplusAge = time.Since(at)
	}
	if status.Fault != nil {
		r.Fault = diskFault(status.Fault)
	}
	return r
}
