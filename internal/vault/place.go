package vault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
)

// ErrNested means that a place cannot be a store, because whoever emptied one of the two vaults would destroy the other.
var ErrNested = errors.New("one vault may not lie within another: give each a folder or prefix of its own")

// searchTime bounds the search below a new store, which may hold any number of other files.
const searchTime = 3 * time.Second

// checkVacant fails if a place that is to become a store overlaps a vault, or has a file that the vault would replace.
func checkVacant(ctx context.Context, store encrypted) error {
	if _, _, err := store.Get(ctx, labelName); !errors.Is(err, ErrNotFound) && !errors.Is(err, fs.ErrNotExist) {
		return nil // it is not new, or it is away, and the reading of its label says which
	}
	searching, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	var other string
	switch plain := store.Store.(type) {
	case *folder:
		other = plain.overlappingVault(searching)
	case *s3Store:
		other = plain.overlappingVault(searching)
	}
	if other != "" {
		return fmt.Errorf("there is a vault in %s, and %w", other, ErrNested)
	}
	for _, name := range []string{ringName, unfilledName} {
		if isForeign(ctx, store, name) {
			return fmt.Errorf("it has a file named %q, and a vault needs that name: choose another folder or prefix", name)
		}
	}
	return nil
}

func isForeign(ctx context.Context, store encrypted, name string) bool {
	if plain, isFolder := store.Store.(*folder); isFolder { // which may not be a store yet
		place := filepath.Join(plain.path, name)
		file, _ := os.ReadFile(place)
		_, missing := os.Lstat(place)
		_, err := store.open(ctx, name, file)
		return missing == nil && err != nil
	}
	_, _, err := store.Get(ctx, name)
	return errors.Is(err, ErrDamaged)
}

func isSealed(file []byte) bool { return bytes.HasPrefix(file, []byte(magic)) }

// overlappingVault returns the folder of a vault above or below this one, or "". It passes over what it may not read.
func (f *folder) overlappingVault(ctx context.Context) (found string) {
	isVault := func(place string) bool {
		if _, err := os.Stat(filepath.Join(place, draftsFolder)); err != nil {
			return false
		}
		label, _ := os.ReadFile(filepath.Join(place, labelName))
		return isSealed(label)
	}
	own := Resolve(f.path)
	for above := own; above != filepath.Dir(above); {
		if above = filepath.Dir(above); isVault(above) {
			return above
		}
	}
	_ = filepath.WalkDir(own, func(place string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && isVault(place) {
			found = place
		}
		if found != "" || ctx.Err() != nil {
			return fs.SkipAll
		}
		return nil
	})
	return found
}

// overlappingVault returns the URL of a vault above or below this one, or "". It passes over what it may not read.
func (s *s3Store) overlappingVault(ctx context.Context) string {
	bucket := &s3Store{client: s.client, name: s.name}
	isVault := func(prefix string) bool {
		label, _, _ := bucket.Get(ctx, prefix+labelName)
		return isSealed(label)
	}
	for above := s.prefix; above != ""; {
		if above, _ = path.Split(strings.TrimSuffix(above, "/")); isVault(above) {
			return "s3://" + s.name + "/" + above
		}
	}
	for name, err := range s.List(ctx, "") {
		if below, base := path.Split(s.prefix + name); err == nil && base == labelName && isVault(below) {
			return "s3://" + s.name + "/" + below
		}
	}
	return ""
}

// Resolve follows the symbolic links in a path, as far as it exists.
func Resolve(place string) string {
	place, _ = filepath.Abs(place) // which fails only if the working folder is gone
	if resolved, err := filepath.EvalSymlinks(place); err == nil {
		return resolved
	}
	if parent := filepath.Dir(place); parent != place {
		return filepath.Join(Resolve(parent), filepath.Base(place))
	}
	return place
}
