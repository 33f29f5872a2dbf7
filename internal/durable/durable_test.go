package durable

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFolderWhoseMakerDiedBeforeItsSyncIsMadeDurable(t *testing.T) {
	for _, path := range []string{"/data", "/data/", "/data/replica/log"} {
		disk := vfs.NewCrashableMem()
		if err := errors.Join(disk.MkdirAll("/data", 0o700), MakeFolder(disk, path)); err != nil {
			t.Fatal(err)
		}
		if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).List(path); err != nil {
			t.Errorf("%s, after a power cut: %v", path, err)
		}
	}
}
