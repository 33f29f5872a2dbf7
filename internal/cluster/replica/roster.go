package replica

import (
	"fmt"

	"ration/internal/cluster/replica/raftlog"
)

// rosterName is that of an empty file in Config.RosterDir, for one disk that the node has had.
const rosterName = "disk.%016x"

// enrol notes a disk in the roster, and returns all that it has. A disk whose mark was
// written on a bare mount point is known to nothing else once the mark's own disk is mounted.
func (h *Host) enrol(disk uint64) (disks []uint64) {
	if h.config.RosterDir == "" {
		return nil
	}
	folder := raftlog.DiskFolder{FS: h.config.FS, Path: h.config.RosterDir}
	if file, _, err := folder.Open(fmt.Sprintf(rosterName, disk)); err != nil {
		h.config.Logger.Warn("cannot note this disk in the configuration folder", "error", err)
	} else {
		_ = file.Close() // nothing was written
	}
	names, _ := folder.List() // without them the node is only more wary
	for _, name := range names {
		if _, err := fmt.Sscanf(name, rosterName, &disk); err == nil {
			disks = append(disks, disk)
		}
	}
	return disks
}
