// Package repository tests the tree itself: its imports, its types' sizes and its pages' links.
package repository

import (
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

var tree = os.DirFS("../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(tree, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// filesIn lists the files with an extension under some folders, but for hidden ones.
func filesIn(t *testing.T, extension string, folders ...string) (names []string) {
	t.Helper()
	for _, folder := range folders {
		err := fs.WalkDir(tree, folder, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), ".") {
				return fs.SkipDir
			}
			if path.Ext(name) == extension {
				names = append(names, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(names) == 0 {
		t.Fatalf("there is no %s file in %q", extension, folders)
	}
	return names
}
