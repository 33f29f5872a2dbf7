package catalog_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/catalog/catalogtest"
)

func TestANodeWhoseDiskHangsDoesNotAnswerFromItsCopy(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	// A write to a pipe hangs until somebody reads it.
	pipe, note := filepath.Join(t.TempDir(), "pipe"), filepath.Join(cluster.Dir(2), "confirmed.1")
	must(t, syscall.Mkfifo(pipe, 0o600))
	must(t, os.Rename(pipe, note))
	_, err := createVisits(t, cluster.Catalog(1))
	must(t, err)
	t.Parallel() // the other tests run while the write hangs
	await := func(isHung bool) {
		for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			err := cluster.Catalog(2).Current()
			if isHung == (err != nil && strings.Contains(err.Error(), "disk")) {
				return
			}
			if time.Now().After(deadline) {
				t.Errorf("hung is %v, and the node says %v", isHung, err)
				return
			}
		}
	}
	await(true)
	reader, err := os.OpenFile(note, os.O_RDWR, 0)
	must(t, err)
	must(t, os.Remove(note))
	await(false)
	must(t, reader.Close())
}
