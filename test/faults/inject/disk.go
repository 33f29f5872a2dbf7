package inject

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ration/internal/cluster/replica"
)

// Empty gives a stopped node a new disk for its data.
func (c *Cluster) Empty(node int) {
	c.log.Fail(os.RemoveAll(c.path("data", node)))
	c.callDiskNew(node)
}

// callDiskNew tells a node, as its operator would, that whatever it lacks is not coming back.
func (c *Cluster) callDiskNew(node int, flags ...string) {
	c.log.Fail(c.operate(append([]string{"disk", "new", "--config", c.path("config", node)}, flags...)...))
}

// RefuseAnswers keeps a node that has yet to start from taking answers, until mend is called.
// It puts a folder in the place of the node's first file of them.
func (c *Cluster) RefuseAnswers(node int) (mend func()) {
	obstacle := filepath.Join(c.path("data", node), "answers", "0000000001.answers")
	c.log.Fail(os.MkdirAll(obstacle, 0o700))
	return func() { c.log.Fail(os.Remove(obstacle)) }
}

// folder is the content of files, by name.
type folder map[string][]byte

func (c *Cluster) readConfiguration(node int) folder {
	files := folder{}
	entries, err := os.ReadDir(c.path("config", node))
	c.log.Fail(err)
	for _, entry := range entries {
		files[entry.Name()], err = os.ReadFile(filepath.Join(c.path("config", node), entry.Name()))
		c.log.Fail(err)
	}
	return files
}

func (c *Cluster) replaceConfiguration(node int, files folder) {
	c.log.Fail(errors.Join(os.RemoveAll(c.path("config", node)), os.Mkdir(c.path("config", node), 0o700)))
	for name, content := range files {
		c.log.Fail(os.WriteFile(filepath.Join(c.path("config", node), name), content, 0o600))
	}
}

// Reinstall leaves a stopped node with no data and no marks, and its configuration as it was first written.
func (c *Cluster) Reinstall(node int) {
	c.replaceConfiguration(node, c.installed[node])
	c.Empty(node)
}

// Copy copies a stopped node's machine. Calling restore, while it is stopped, puts the
// copy in place of its data, and with wholeMachine of its configuration and marks too, and boots it.
func (c *Cluster) Copy(node int) (restore func(wholeMachine bool)) {
	data, configuration := c.path("data", node), c.readConfiguration(node)
	saved, err := os.MkdirTemp(c.Dir, "copy")
	c.log.Fail(err)
	for _, path := range c.files(node, "") {
		target := filepath.Join(saved, path[len(data):])
		if err = os.MkdirAll(filepath.Dir(target), 0o700); err == nil && slices.Contains(RowSuffixes, filepath.Ext(path)) {
			err = os.Link(path, target) // nothing writes to a block in place, and there are thousands
		} else if err == nil {
			err = rewrite(path, target, func(content []byte) []byte { return content })
		}
		c.log.Fail(err)
	}
	return func(wholeMachine bool) {
		c.log.Fail(errors.Join(os.RemoveAll(data), os.Rename(saved, data)))
		if wholeMachine {
			c.replaceConfiguration(node, configuration)
			c.log.Fail(replica.ClearMemory(filepath.Join(c.path("config", node), "mark")))
		}
	}
}

// Damage flips a bit of, cuts short or deletes one of a stopped node's ledger
// or catalog files, and says which.
func (c *Cluster) Damage(node int) string {
	folders := []string{"catalog", "replica/current/log", "replica/current/log", "replica/current/state", "replica/current/state"}
	return c.damageOneOf(c.files(node, pick(folders)))
}

// DamageAnswers does the same to a file of its answers or of their index, or deletes many of those.
func (c *Cluster) DamageAnswers(node int) string {
	all := filepath.Join(c.path("data", node), "answers")
	records, err := filepath.Glob(filepath.Join(all, "*.answers"))
	c.log.Fail(err)
	switch below(6) {
	case 0:
		lost := pick([]string{all, filepath.Join(all, "index")})
		if c.log.Fail(os.RemoveAll(lost)); lost == all {
			c.callDiskNew(node)
		}
		return "deleted " + lost
	case 1, 2:
		return c.damageOneOf(c.files(node, "answers/index"))
	}
	return c.damageOneOf(records)
}

func (c *Cluster) damageOneOf(paths []string) string {
	files := slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0
	})
	if len(files) == 0 {
		return "found no file"
	}
	switch path := files[below(len(files))]; below(4) {
	case 0:
		c.log.Fail(os.Remove(path))
		return "deleted " + path
	case 1:
		c.log.Fail(rewrite(path, path, func(content []byte) []byte { return content[:below(len(content))] }))
		return "cut short " + path
	default:
		c.log.Fail(Corrupt(path))
		return "flipped a bit of " + path
	}
}

// timesSetAside counts how often a node has logged that it distrusts its data.
func (c *Cluster) timesSetAside(node int) int {
	log, err := os.ReadFile(c.path("logs", node) + ".log")
	c.log.Fail(err)
	return bytes.Count(log, []byte(`"moved_to"`))
}

// RowSuffixes end the names of the files that hold rows, or list those.
var RowSuffixes = []string{".segment", ".manifest", ".parcel"}

// RowFiles returns a node's files that have one of some RowSuffixes.
func (c *Cluster) RowFiles(node int, suffixes ...string) []string {
	return slices.DeleteFunc(c.files(node, "blocks"), func(path string) bool { return !slices.Contains(suffixes, filepath.Ext(path)) })
}

// Corrupt flips one bit of a file.
func Corrupt(path string) error {
	return rewrite(path, path, func(content []byte) []byte {
		if len(content) > 0 {
			content[below(len(content))] ^= 1 << below(8)
		}
		return content
	})
}

func rewrite(from, to string, change func([]byte) []byte) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return fmt.Errorf("injecting a fault: %w", err)
	}
	return os.WriteFile(to, change(content), 0o600)
}

// files lists those under a part of a node's data folder, which may be missing.
func (c *Cluster) files(node int, folder string) (paths []string) {
	_ = filepath.WalkDir(filepath.Join(c.path("data", node), folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}
