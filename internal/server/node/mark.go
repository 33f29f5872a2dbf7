package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var errNoMark = errors.New("its mark_file is missing. Mount that disk, or create the file empty if the node is new or the disk is lost")

// checkMarkIsThere keeps a node from beginning a mark file on a bare mount point. That file and the true one
// would each miss what the other saw, and so refuse sound data or pass old. Only a new node makes its own.
func (n *node) checkMarkIsThere(dir string, identity Identity) error {
	if _, err := os.Stat(n.config.MarkFile); !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := os.Readlink(n.config.MarkFile); err != nil && filepath.Dir(n.config.MarkFile) == filepath.Clean(dir) {
		return nil // it would have come with the configuration
	}
	// Earlier releases left no word of having joined, and a read-only folder takes none.
	_, err := os.Stat(filepath.Join(dir, JoinedPrefix+n.clusterID))
	if errors.Is(err, os.ErrNotExist) && identity.Format == IdentityFormat && unix.Access(dir, unix.W_OK) == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", n.config.MarkFile, errNoMark)
}
