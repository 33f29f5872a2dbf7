package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/stall"
)

// diskFault says why the disk cannot be used. It names no file, so anyone may see it.
func diskFault(err error) string {
	if missing, isMissing := errors.AsType[missingError](err); isMissing {
		return missing.Error()
	}
	if errors.Is(err, stall.ErrHung) {
		return stall.ErrHung.Error()
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return "its disk is full"
	}
	if cause, isSystem := errors.AsType[syscall.Errno](err); isSystem {
		return "its disk fails with " + cause.Error()
	}
	return "see its log"
}

// lowDiskPercent is the free part of a disk below which an operator should act.
const lowDiskPercent = 10

// diskIsLow gives one bit and no number of bytes, since those would show how many rows a load had.
func diskIsLow(path string) bool {
	usage, err := vfs.Default.GetDiskUsage(path)
	return err != nil || 100*usage.AvailBytes < lowDiskPercent*usage.TotalBytes
}

// followFreeDisk tells admission how much room the data folder has.
func (n *node) followFreeDisk(ctx context.Context) {
	for {
		if usage, err := vfs.Default.GetDiskUsage(n.config.DataDir); err == nil {
			n.admission.FollowDisk(usage.AvailBytes)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(limitInterval):
		}
	}
}
