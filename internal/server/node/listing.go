package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/server/answerstore"
)

const listInterval = 100 * time.Millisecond

// diskOf names the disk that has a folder of answers. That is not known while the folder or the replicas are closed.
func (n *node) diskOf(folder uint64) (_ catalog.Disk, known bool) {
	id, later := n.host.Disk()
	return catalog.Disk{ID: folder ^ id, Later: later || !answerstore.IsInherited(folder)}, folder != 0 && id != 0
}

// checkListed keeps answers off a disk that the catalog would not miss.
func (n *node) checkListed(folder uint64) error {
	disk, known := n.diskOf(folder)
	if known && !n.catalog.BehindMark() && disk.IsAmong(n.catalog.View().CustodyOf(n.transport.Self()).Disks) {
		return nil
	}
	n.unlistedFolder.Store(folder)
	return fmt.Errorf("the catalog has yet to list the disk of node %d", n.transport.Self())
}

// listDisk tells the catalog of this node's disk. One that takes another's place may be a
// mount point that nobody need miss, so it is listed only once it has been offered answers.
func (n *node) listDisk(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(listInterval):
		}
		offered := n.unlistedFolder.Swap(0)
		disk, known := n.diskOf(cmp.Or(offered, n.answers.Status().Folder))
		custody := n.catalog.View().CustodyOf(n.transport.Self())
		if !known || n.catalog.BehindMark() || slices.Contains(custody.Disks, disk.ID) {
			continue
		}
		if offered != 0 || !custody.Accounted && !disk.MayLack(custody.Disks) {
			_ = n.catalog.ListDisk(ctx, disk) // the next turn or offer tries again
		}
	}
}
