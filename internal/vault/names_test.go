package vault

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/vault/vaulttest"
)

func plant(t *testing.T, folder string, names ...string) {
	t.Helper()
	for _, name := range names {
		path := filepath.Join(folder, name)
		expect(t, "planting", errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("not the vault's"), 0o600)), nil)
	}
}

func TestNoCatchUpTouchesAFileThatTheVaultDidNotWrite(t *testing.T) {
	others := []string{"README.txt", "loaded/2025.csv", "segments/1/report.csv", "answers/2025/survey.csv", "scrub/notes", "groups/staff/record"}
	f := foundFolders(t)
	f.write("one")
	plant(t, f.paths[2], others...)
	bringBack := f.takeDown(2)
	f.write("two")
	f.awaitWrites()
	bringBack()
	f.catchUp()

	behind := f.paths[2]
	f.paths[2] = t.TempDir()
	plant(t, f.paths[2], others...)
	f.Vault = f.open()
	expect(t, "enrolling", f.Enrol(t.Context(), func(store int) bool { return store == 2 }), nil)
	f.catchUp()
	f.expectWhole("one", "two")
	for _, name := range others {
		for _, folder := range []string{behind, f.paths[2]} {
			if text, err := os.ReadFile(filepath.Join(folder, name)); string(text) != "not the vault's" {
				t.Errorf("%s is now %q, %v", name, text, err)
			}
		}
		if _, err := os.Stat(filepath.Join(f.paths[0], name)); err == nil {
			t.Errorf("%s was copied", name)
		}
	}
	if f.Put(t.Context(), "elsewhere/file", nil) == nil {
		t.Error("a file was written that no catch-up would copy")
	}
}

func TestANewVaultOverlapsNoOther(t *testing.T) {
	for kind, placesOf := range map[string]func(*testing.T) func(string) string{
		"folder": func(t *testing.T) func(string) string {
			top := t.TempDir()
			return func(path string) string { return "file://" + filepath.Join(top, path) }
		},
		"bucket": func(t *testing.T) func(string) string {
			server := vaulttest.MinIO(t)
			return func(path string) string { return vaulttest.URL(server, path) }
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			urlOf := placesOf(t)
			claim := func(path string, cluster byte) error {
				_, err := must(Open(Config{URL: urlOf(path), Keys: testKeys}, keyOf(cluster))).Claim(t.Context())
				return err
			}
			expect(t, "the first", claim("a/b", 1), nil)
			for path, want := range map[string]error{"": ErrNested, "a": ErrNested, "a/b/c/d": ErrNested, "a/b2": nil} {
				expect(t, path, claim(path, 2), want)
			}
		})
	}
}

func TestANewVaultReplacesNobodysFile(t *testing.T) {
	f := newFolders(t)
	plant(t, f.paths[1], ringName)
	if _, err := f.open().Claim(t.Context()); err == nil || !strings.Contains(err.Error(), `a file named "keys"`) {
		t.Errorf("got %v", err)
	}
}
