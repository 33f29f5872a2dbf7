package blockstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/column"
	"ration/internal/format"
)

func TestDamageIsNotTakenForALaterRelease(t *testing.T) {
	dir, k := t.TempDir(), key{1, 2, 3}
	check := func(file []byte) error {
		if err := os.WriteFile(filepath.Join(dir, k.fileName()), file, 0o600); err != nil {
			t.Fatal(err)
		}
		return CheckFormat(dir)
	}
	block := testBlock(t, testSchema(t), 1, 1)
	for i := range seal(k, block) {
		file := seal(k, block)
		file[i] ^= 0x40
		if err := errors.Join(check(file), check(file[:i])); err != nil {
			t.Fatalf("damage at byte %d gave %v", i, err)
		}
	}
	block[0] = column.NewestDayBlockFormat + 1
	if err := check(seal(k, block)); !errors.Is(err, format.ErrNewer) {
		t.Errorf("a later block gave %v", err)
	}
}
