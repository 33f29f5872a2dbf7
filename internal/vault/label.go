package vault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"ration/internal/format"
	"ration/internal/vault/register"
)

const storeLabelFormat = 1

// foundingLife is the life of each store in a new vault of three.
const foundingLife = 1

// A storeLabel is the content of labelName in one of three stores. Every process reads all three every few seconds.
type storeLabel struct {
	Format int
	Vault  string // the ID
	// Born is when the three were labelled together, in nanoseconds since 1970. A rebuild changes it.
	Born  int64
	Store int // from 0
	// Life is the one that the store has caught up in, or 0 if it never has.
	Life uint64
	// Lives has the least life in which each store is believed.
	Lives [register.Stores]uint64
	// Lags says which stores have missed writes.
	Lags [register.Stores]lag
	// Mounts has the mount point of each store that is a folder.
	Mounts [register.Stores]string
	// Joins is set on the two stores that a vault of one is growing to, until they have all its files.
	// They count from when they have its records, and so a Life.
	Joins bool
	// Joiners has a random number for each of those two, which tells it from a store that was given its place.
	Joiners [register.Stores]uint64 `json:",omitzero"`
	// Revival is the life for which a revival last wrote the whole label.
	Revival uint64 `json:",omitzero"`
	// isAlone says that the file is the label of a vault of one store, which has only the ID.
	isAlone bool
}

func isStoreLabel(content []byte) bool { return len(content) > 0 && content[0] == '{' }

// readLabel returns ErrNoLabel or ErrForeign if a store answers, and has no label of this cluster.
func readLabel(ctx context.Context, common Store, id string) (label storeLabel, _ Tag, _ error) {
	content, tag, err := common.Get(ctx, labelName)
	switch {
	case errors.Is(err, ErrNotFound):
		return label, Absent, ErrNoLabel
	case errors.Is(err, ErrDamaged):
		return label, Absent, ErrForeign
	case err != nil:
		return label, Absent, err
	case !isStoreLabel(content):
		label = storeLabel{Vault: string(content), isAlone: true}
	default:
		if err = json.Unmarshal(content, &label); label.Format > storeLabelFormat {
			err = format.Newer("the vault's label", uint64(label.Format), storeLabelFormat)
		}
	}
	if err == nil && id != "" && id != label.Vault {
		err = errOtherVault
	}
	return label, tag, err
}

var errOtherPlace = errors.New("it is labelled as store")

func (m *member) readLabel(ctx context.Context) (storeLabel, Tag, error) {
	label, tag, err := readLabel(ctx, m.common, m.vaultID)
	if err == nil && label.Store != m.index {
		err = fmt.Errorf("%w %d: give three different stores, in the vault's order. If it is a copy of that one, empty it", errOtherPlace, label.Store+1)
	}
	return label, tag, err
}

func (m *member) writeLabel(ctx context.Context, old Tag, label storeLabel) error {
	label.Format, label.Store = storeLabelFormat, m.index
	_, err := m.common.Swap(ctx, labelName, old, must(json.Marshal(label)))
	return err
}

// editLabel returns the label as an edit has left it.
func (m *member) editLabel(ctx context.Context, born int64, edit func(*storeLabel)) (storeLabel, error) {
	for {
		old, tag, err := m.readLabel(ctx)
		if err == nil && old.Born != born {
			err = errRebuilt
		}
		if err != nil {
			return old, err
		}
		label := old
		if edit(&label); label != old {
			err = m.writeLabel(ctx, tag, label)
		}
		if !errors.Is(err, ErrChanged) {
			return label, err
		}
	}
}

// mountPoint returns where the storage of a store's folder is mounted. It is "" for a bucket, and for a folder that is missing.
func (m *member) mountPoint() string {
	store, isFolder := m.plain.(*folder)
	if !isFolder {
		return ""
	}
	path, err := filepath.EvalSymlinks(store.path)
	if err != nil {
		return ""
	}
	device := func(path string) any {
		if info, err := os.Stat(path); err == nil {
			return info.Sys().(*syscall.Stat_t).Dev
		}
		return nil
	}
	for path != "/" && device(filepath.Dir(path)) == device(path) {
		path = filepath.Dir(path)
	}
	return path
}

// mountInTime is mountPoint for a store that is there, and gives up on storage that hangs.
func (m *member) mountInTime(ctx context.Context) (string, error) {
	store, isFolder := m.plain.(*folder)
	if !isFolder {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, labelTimeout)
	defer cancel()
	return inFolder(ctx, store, func(openRoot) (string, error) { return m.mountPoint(), nil })
}
