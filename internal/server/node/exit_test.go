package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"ration/internal/catalog"
)

func TestOnlyAStopOnPurposeHasAStatusOfItsOwn(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, IdentityFile), []byte(`{"Format": 99}`), 0o600); err != nil {
		t.Fatal(err)
	}
	_, laterIdentity := readIdentity(dir)
	for err, want := range map[error]int{
		fmt.Errorf("opening: %w", syscall.ENOSPC): ExitFailed,
		errors.Join(ErrRemoved, syscall.ENOSPC):   ExitRemoved,
		errors.Join(catalog.OutdatedError{}):      ExitOutdated,
		laterIdentity:                             ExitOutdated,
	} {
		if got := ExitStatus(err); got != want {
			t.Errorf("%v gives %d, want %d", err, got, want)
		}
	}
}
