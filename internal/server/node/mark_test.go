package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyANewNodeBeginsAMarkFileOnAnotherDisk(t *testing.T) {
	for name, c := range map[string]struct {
		markFile string
		format   int
		files    []string
		want     error
	}{
		"a new node":                  {"disk/mark", IdentityFormat, nil, nil},
		"one that has joined":         {"disk/mark", IdentityFormat, []string{JoinedPrefix + "c"}, errNoMark},
		"one from an earlier release": {"disk/mark", identityWithoutOwner, nil, errNoMark},
		"one with its file":           {"disk/mark", identityWithoutOwner, []string{"disk/mark"}, nil},
		"one with a link to the disk": {"link", IdentityFormat, []string{JoinedPrefix + "c"}, errNoMark},
		"the default":                 {"mark", IdentityFormat, []string{JoinedPrefix + "c"}, nil},
	} {
		dir := t.TempDir()
		err := errors.Join(os.Mkdir(filepath.Join(dir, "disk"), 0o700), os.Symlink("disk/mark", filepath.Join(dir, "link")))
		for _, file := range c.files {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, file), nil, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		n := &node{config: Config{MarkFile: c.markFile}.Resolved(dir), clusterID: "c"}
		if err := n.checkMarkIsThere(dir, Identity{Format: c.format}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
