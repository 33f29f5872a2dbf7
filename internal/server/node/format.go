package node

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/format"
	"ration/internal/ledger/state"
	"ration/internal/stall"
	"ration/internal/store/answerstore"
	"ration/internal/store/segmentstore"
)

// The folders under a node's data_dir.
const (
	catalogFolder = "catalog"
	blocksFolder  = "blocks"
	answersFolder = "answers"
	replicaFolder = "replica"
)

// checkFormats fails if a later release has written any of the node's data. It runs
// before any part opens its own, since opening alone writes files and moves marks.
// Other faults are left to the parts, which know how to recover from them.
func checkFormats(dataDir string) error {
	for _, err := range []error{
		catalog.CheckFormat(filepath.Join(dataDir, catalogFolder)),
		checkFormatOfRows(filepath.Join(dataDir, blocksFolder), rowsPatience),
		answerstore.CheckFormat(vfs.Default, filepath.Join(dataDir, answersFolder)),
		replica.CheckFormat(vfs.Default, filepath.Join(dataDir, replicaFolder), replica.FormatChecks{
			Entry: checkEntry, State: state.CheckState, // the catalog's state has no key of the ledger's header
		}),
	} {
		if errors.Is(err, format.ErrNewer) {
			return err
		}
	}
	return nil
}

const rowsPatience = 10 * time.Second

// checkFormatOfRows gives up on a disk that hangs, since the node can serve without it. A later release
// writes rows in a new format only once the catalog allows that, and such a catalog stops this one too.
func checkFormatOfRows(dir string, patience time.Duration) error {
	checked := make(chan error, 1)
	go func() { checked <- segmentstore.CheckFormat(dir) }()
	select {
	case err := <-checked:
		return err
	case <-time.After(patience):
		return stall.ErrHung
	}
}

// checkEntry leaves the catalog's entries to the catalog, whose copy of them is read first.
func checkEntry(group replica.GroupID, data []byte) error {
	if group == catalog.Group {
		return nil
	}
	return state.CheckEntry(data)
}
