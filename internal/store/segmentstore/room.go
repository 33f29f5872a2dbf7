package segmentstore

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/store/scanning"
)

const (
	// Uploads leave one of this many parts of a disk free, and at most so many bytes.
	reservedParts, mostReservedBytes = 10, 1 << 30
	// Merges and copies leave half as much, so that the last uploads can still be merged.
	// Fetching a file that is needed at once leaves a quarter, so that jobs can run where the copies didn't quite fit.
	wholeReserve, halfReserve, quarterReserve = 1, 2, 4
)

var errNoRoom = fmt.Errorf("a node's disk is nearly full: %w", syscall.ENOSPC)

// ErrNoRoomToRewrite says that a trial failed for lack of room, and not for lack of nodes.
var ErrNoRoomToRewrite = errors.New("the nodes' disks have no room for a second copy of the rows that this would rewrite")

// A localDisk has the node's own files, and keeps room free on the disk that holds them.
type localDisk struct {
	*common

	localFiles *localFiles
	usage      scanning.Reader[string, vfs.DiskUsage] // so that a folder which hangs keeps one thread, however many ask
	storing    chan struct{}                          // has an item for each parcel that is being written
}

// checkRoom leaves the ledger and the catalog room on the disk. Without them no job would run,
// and no load could be decided, so no file could ever be deleted.
func (d *localDisk) checkRoom(sizeBytes int, reserveDivisor uint64) error {
	disk, err := d.diskUsage()
	if errors.Is(err, scanning.ErrDiskHangs) {
		return err
	}
	if err == nil && disk.AvailBytes < uint64(sizeBytes)+reserveOf(disk)/reserveDivisor {
		return errNoRoom
	}
	return nil
}

func (d *localDisk) diskUsage() (*vfs.DiskUsage, error) {
	return d.usage.Read(d.config.Dir, scanning.LastResortChecks, func(func()) (*vfs.DiskUsage, error) {
		disk, err := d.config.Disk.GetDiskUsage(d.config.Dir)
		return &disk, err
	})
}

func reserveOf(disk *vfs.DiskUsage) uint64 {
	return min(disk.TotalBytes/reservedParts, mostReservedBytes)
}

// writeIfRoom is for a merge or a copy. A load of two rows can have those write all of a table again.
func (d *localDisk) writeIfRoom(k key, data []byte) error {
	if err := d.checkRoom(len(data), halfReserve); err != nil && !d.localFiles.has(k) {
		return err
	}
	return d.localFiles.writeUnlessHung(k, data)
}

// checkRoomToMerge refuses a large load if this node could not merge it with the large ones before it. Jobs on those days would wait
// for that. The bucket stands for all that the node keeps. An erasure needs no such check, since its trial does the writing.
func (mc *manifestCache) checkRoomToMerge(dataset *catalog.Dataset, b bucketID, base *manifest, load catalog.Load) error {
	if !IsLarge(load) || load.Kind.Withdraws() {
		return nil
	}
	toWrite := bytesToMerge(dataset.ID, b, base, append(largeLoadsOf(dataset), load)) * mc.countKeptBuckets(dataset)
	return mc.localDisk.checkRoom(max(0, toWrite-mc.bytesWrittenEarly(dataset)), halfReserve)
}

// owedBytes estimates what this node has yet to write for the large loads that are committed.
func (mc *manifestCache) owedBytes(view *catalog.View) (owed int) {
	for _, dataset := range datasetsOf(view) {
		loads, toWrite := largeLoadsOf(dataset), 0
		if len(loads) == 0 {
			continue
		}
		for _, b := range bucketsOf(dataset) {
			if base := mc.knownManifest(dataset.ID, dataset.Storage.Newest, b); base != nil && mc.placementOf(view, dataset).isKeeper(mc.self, b) {
				toWrite += bytesToMerge(dataset.ID, b, base, loads)
			}
		}
		owed += max(0, toWrite-mc.bytesWrittenEarly(dataset))
	}
	return owed
}

func largeLoadsOf(dataset *catalog.Dataset) []catalog.Load {
	return those(headOf(dataset).loads(dataset), func(load catalog.Load) bool { return IsLarge(load) && !load.Kind.Withdraws() })
}

// bytesToMerge estimates the segments that some loads make of a bucket. Rows take about as much room there as in parcels.
// A replacement counts only if it is larger than what it finds, since it usually takes that one's place.
func bytesToMerge(dataset uint32, b bucketID, base *manifest, loads []catalog.Load) (sum int) {
	isCounted := map[bucket.Name]bool{}
	for _, load := range loads {
		var stored, sent int
		parts, _ := base.state.Segments(load.Table, load.Days) // lost days take no room
		for _, part := range parts {
			file, _ := part.File()
			if stored += int(file.SizeBytes); !isCounted[file.Name] {
				sum, isCounted[file.Name] = sum+int(file.SizeBytes), true
			}
		}
		for _, parcel := range parcelsOf(dataset, b, load) {
			sent += int(parcel.sizeBytes)
		}
		if sum += sent; load.Kind == bucket.Replace {
			sum -= min(sent, stored)
		}
	}
	return sum
}

// bytesWrittenEarly sums a dataset's files here that no checkpoint names. The next merge either names them, or has their room.
func (mc *manifestCache) bytesWrittenEarly(dataset *catalog.Dataset) (sum int) {
	isLive := map[key]bool{}
	for _, b := range bucketsOf(dataset) {
		files, _ := mc.liveFiles(dataset, b)
		for _, file := range files {
			isLive[file.key] = true
		}
	}
	for _, c := range mc.localDisk.localFiles.list() {
		if c.key.dataset == dataset.ID && c.key.kind == bucketFile && !isLive[c.key] {
			sum += int(c.sizeBytes)
		}
	}
	return sum
}

// onlyRetires reports whether a dataset's next checkpoint has nothing but retirements. Those make room, so they may use the reserve.
func onlyRetires(dataset *catalog.Dataset) bool {
	loads := headOf(dataset).loads(dataset)
	return len(loads) > 0 && !slices.ContainsFunc(loads, func(load catalog.Load) bool { return !load.Retires() })
}
