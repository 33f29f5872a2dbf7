package node

import (
	"errors"
	"os"

	"ration/internal/store/answerstore"
)

// holdAnswers is for a node with temporary disks, which stores answers on the mount point of a disk that is only late. If all of
// their keepers do, the mounts hide every copy. So it returns a function that takes them along to that disk, once the store is closed.
func (n *node) holdAnswers(d *disks) (takeAlong func()) {
	if n.config.Disks != TemporaryDisks {
		return func() {}
	}
	held, err := os.OpenRoot(answersFolder)
	if err != nil {
		return func() {} // the store reports it
	}
	return func() {
		defer held.Close()
		was, wasErr := held.Stat(".")
		is, isErr := os.Stat(answersFolder)
		if _, _, foreign := d.inspect(answersFolder, ""); errors.Join(wasErr, isErr, foreign) != nil || os.SameFile(was, is) {
			return
		}
		if err := answerstore.Adopt(answersFolder, held.FS()); err != nil {
			n.logger.Error("cannot copy the answers that a mount has hidden: see docs/recovery.md", "error", err)
		}
	}
}
