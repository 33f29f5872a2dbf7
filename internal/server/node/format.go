package node

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/format"
	"ration/internal/ledger/state"
	"ration/internal/store/answerstore"
	"ration/internal/store/blockstore"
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
		blockstore.CheckFormat(filepath.Join(dataDir, blocksFolder)),
		segmentstore.CheckFormat(filepath.Join(dataDir, blocksFolder)),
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

// checkEntry leaves the catalog's entries to the catalog, whose copy of them is read first.
func checkEntry(group replica.GroupID, data []byte) error {
	if group == catalog.Group {
		return nil
	}
	return state.CheckEntry(data)
}
