package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/format"
	"ration/internal/server/answerstore"
)

// An empty file in data_dir names the cluster and the node that own the data. It is
// made before any other, and with no content it cannot be torn or damaged.
const (
	ownerPrefix = "owner."
	ownerFormat = 1
	ownerName   = ownerPrefix + "%d.cluster-%s.node-%d"
)

func (n *node) ownerFile() string {
	return fmt.Sprintf(ownerName, ownerFormat, n.clusterID, n.transport.Self())
}

// claimDisk makes data_dir this node's, and shows that it and the marks can be written.
// It changes nothing if the data is another's, or from a later release.
//
// The node then works inside that folder and not by its path, so that it writes nothing
// to a disk which is mounted there later.
func (n *node) claimDisk(dir string, identity Identity) error {
	own := n.ownerFile()
	if n.left.inUse {
		if n.left.enter(own) {
			return nil
		}
		n.left.forget()
	}
	if err := n.checkMarkIsThere(dir, identity); err != nil {
		return err
	}
	if err := checkOwner(n.config, own, identity); err != nil {
		return err
	}
	if err := checkFormats(n.config.DataDir); err != nil {
		return err
	}
	for _, path := range []string{filepath.Join(n.config.DataDir, own), n.config.MarkFile, n.config.MarkFile + catalogMarkSuffix} {
		folder, err := raftlog.MakeFolder(vfs.Default, filepath.Dir(path))
		if err != nil {
			return err
		}
		file, _, err := folder.Open(filepath.Base(path))
		if err != nil {
			return err
		}
		_ = file.Close() // nothing was written
	}
	// Release 0.1.0 had no folder of answers, so none can be late. Opening the catalog ends that evidence.
	if catalog.IsOfFirstRelease(filepath.Join(n.config.DataDir, catalogFolder)) {
		if err := answerstore.Inherit(vfs.Default, filepath.Join(n.config.DataDir, answersFolder)); err != nil {
			return err
		}
	}
	return os.Chdir(n.config.DataDir)
}

func checkOwner(config Config, own string, identity Identity) error {
	const remedy = "Nothing was changed. Keep that data, as it may be the last copy of a ledger: " +
		"mount the right disk, install the configuration that it belongs to, or set data_dir to a new folder"
	files, err := os.ReadDir(config.DataDir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var named bool
	for _, file := range files {
		var number uint64
		if _, err := fmt.Sscanf(file.Name(), ownerPrefix+"%d", &number); err != nil {
			continue
		}
		if number > ownerFormat {
			return format.Newer(filepath.Join(config.DataDir, file.Name()), number, ownerFormat)
		}
		if file.Name() != own {
			return fmt.Errorf("%s has the data of %s, and this is %s. %s", config.DataDir, describeOwner(file.Name()), describeOwner(own), remedy)
		}
		named = true
	}
	if named || !holdsData(config.DataDir) {
		return nil
	}
	// The data is from before 0.3.0, or has lost its name. It is this node's if the mark shows that they
	// have run together. A newer configuration may have been copied in beside an old mark, so for that
	// only the disk in use counts, and only by a mark that was written after a claim.
	place, err := replica.MarkOf(vfs.Default, filepath.Join(config.DataDir, replicaFolder), config.MarkFile)
	if err != nil || place >= 0 && identity.Format == identityWithoutOwner {
		return err
	}
	if mark, err := os.Stat(config.MarkFile); place == 0 && err == nil && mark.Size() > raftlog.MarkBytes {
		return nil
	}
	return fmt.Errorf("%s has data that names no cluster, and nothing shows that this configuration has run on it. %s. "+
		"Only if you are sure that this very node wrote it, create the empty file %s", config.DataDir, remedy, filepath.Join(config.DataDir, own))
}

func describeOwner(name string) string {
	_, owner, _ := strings.Cut(strings.TrimPrefix(name, ownerPrefix), ".")
	return strings.NewReplacer("-", " ", ".", ", ").Replace(owner)
}

// holdsData passes over empty folders, such as the mount points of new disks.
func holdsData(dataDir string) (found bool) {
	for _, folder := range []string{catalogFolder, blocksFolder, answersFolder, replicaFolder} {
		_ = fs.WalkDir(os.DirFS(filepath.Join(dataDir, folder)), ".", func(_ string, file fs.DirEntry, err error) error {
			found = found || err == nil && !file.IsDir() // what cannot be read cannot be opened either
			return nil
		})
	}
	return found
}
