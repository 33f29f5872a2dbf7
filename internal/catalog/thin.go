package catalog

import (
	"crypto/sha256"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/stall"
)

// Most bytes of the log are lists of files: a load's parcels, and a checkpoint's manifests. A list is dead once the
// dataset's oldest checkpoint has passed it. Its entry is then made thin: one name, which no file has, stands for the list.
// Every hash covers a list only through that name, so nothing else changes. journal/thinning-the-catalog.md has the argument.

// digestOf returns the name that stands for a list of files. A single file stands for itself, so a thin list has the digest of the whole one.
func digestOf[File any](files []File, nameOf func(*File) []byte) (digest [sha256.Size]byte) {
	if len(files) == 1 {
		copy(digest[:], nameOf(&files[0]))
		return digest
	}
	text := []byte("a list of files ")
	for i := range files {
		text = append(text, nameOf(&files[i])...)
	}
	return sha256.Sum256(text)
}

func digestOfParcels(parcels []Parcel) [sha256.Size]byte {
	return digestOf(parcels, func(parcel *Parcel) []byte { return parcel.Name[:] })
}

func digestOfManifests(change *catalogpb.Checkpoint) [sha256.Size]byte {
	return digestOf(change.Manifests, func(name *[]byte) []byte { return *name })
}

// Thin replaces an entry's list of files, if it has several, by their digest.
func Thin(entry *catalogpb.Entry) {
	if change := entry.GetCheckpoint(); len(change.GetManifests()) > 1 {
		digest := digestOfManifests(change)
		change.Manifests, change.ThinBuckets = [][]byte{digest[:]}, uint32(len(change.Manifests))
	}
	delivery := entry.GetCommitLoad().GetDelivery()
	if len(delivery.GetParcels()) <= 1 {
		return
	}
	digest, all := digestOfParcels(decodeDelivery(delivery).Parcels), delivery.Parcels[0]
	for _, parcel := range delivery.Parcels[1:] {
		all.FirstHash, all.LastHash = min(all.FirstHash, parcel.FirstHash), max(all.LastHash, parcel.LastHash)
		all.FirstDay, all.LastDay = min(all.FirstDay, parcel.FirstDay), max(all.LastDay, parcel.LastDay)
		all.SizeBytes += parcel.SizeBytes
	}
	all.Name, delivery.Parcels = digest[:], delivery.Parcels[:1]
}

func thinned(encoded []byte) []byte {
	entry := decodeEntry(encoded)
	Thin(entry)
	return encode(entry)
}

// A fileList describes an entry that lists several files.
type fileList struct {
	version    uint64
	checkpoint uint64 // its number, or 0 for a load
	dataset    uint32
	sizeBytes  int
}

// fileLists are in order of version.
type fileLists []fileList

// note adds the entry that has led to a view, unless it is thin or lists nothing.
func (l *fileLists) note(view *View, entry *catalogpb.Entry, sizeBytes int) {
	if load := entry.GetCommitLoad(); len(load.GetDelivery().GetParcels()) > 1 {
		*l = append(*l, fileList{view.Version, 0, view.Dataset(load.Dataset).ID, sizeBytes})
	} else if checkpoint := entry.GetCheckpoint(); len(checkpoint.GetManifests()) > 1 {
		*l = append(*l, fileList{view.Version, checkpoint.Number, checkpoint.Dataset, sizeBytes})
	}
}

// canThin reports whether a list is dead, and not among the recent entries.
func (v *View) canThin(list fileList) bool {
	if list.version+recentEntries > v.Version {
		return false
	}
	storage := v.DatasetByID(list.dataset).Storage
	if list.checkpoint != 0 {
		return list.checkpoint < storage.Oldest.Number
	}
	return storage != nil && list.version <= storage.Oldest.Version
}

// thin makes a replica's dead entries thin. It waits until every version is shipped, since a restore could drop a checkpoint that is not.
func (m *machine) thin() {
	if m.publishable() < m.view.Version {
		return
	}
	m.whole = slices.DeleteFunc(m.whole, func(list fileList) bool {
		if !m.view.canThin(list) {
			return false
		}
		m.store.Set(entryKey(list.version), thinned(m.store.Get(entryKey(list.version))))
		return true
	})
}

// keepThin looks at the node's copy after each change, and at most once a second.
func (c *localCopy) keepThin() {
	for seen := uint64(0); c.sleep(pollInterval) && c.awaitLocal(c.ctx, seen+1) == nil; {
		seen = c.View().Version
		if err := c.thin(); err != nil && c.ctx.Err() == nil {
			c.config.Logger.Warn("cannot yet drop the names of deleted files from the catalog", "error", err)
			c.sleep(stall.HungAfter)
		}
	}
}

// thin rewrites the node's copy once a fifth of it is dead entries. So the cost of each entry does not grow with the log.
func (c *localCopy) thin() error {
	c.accepting.Lock()
	view, whole := c.View(), c.whole
	storedBytes, hasAll := c.file.stored()
	c.accepting.Unlock()

	dead, deadBytes := map[uint64]bool{}, int64(0)
	for _, list := range whole {
		if view.canThin(list) {
			dead[list.version], deadBytes = true, deadBytes+int64(list.sizeBytes)
		}
	}
	if !hasAll || deadBytes <= storedBytes/5 {
		return nil
	}
	isReplaced, err := c.file.rewrite(c.ctx, func(version uint64, entry []byte) []byte {
		if dead[version] {
			return thinned(entry)
		}
		return entry
	})
	if isReplaced {
		c.accepting.Lock()
		defer c.accepting.Unlock()
		c.whole = slices.DeleteFunc(c.whole, view.canThin)
	}
	return err
}
