package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/stall"
)

func TestTheCheckOfFormatsPassesRowsWhoseReadsHang(t *testing.T) {
	dir := t.TempDir()
	manifest := filepath.Join(dir, "1_1_"+strings.Repeat("00", 32)+".manifest")
	if err := syscall.Mkfifo(manifest, 0o600); err != nil {
		t.Fatal(err)
	}
	writer, err := os.OpenFile(manifest, os.O_RDWR, 0) // which ends the read when it is closed
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if err := checkFormatOfRows(dir, 10*time.Millisecond); !errors.Is(err, stall.ErrHung) {
		t.Error(err)
	}
}
