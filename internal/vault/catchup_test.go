package vault

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAStoreThatIsBackIsNotMarkedLostForHavingBeenAway(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	f.awaitWrites()
	bringBack := f.takeDown(2)
	f.expectConditions(Sound, Sound, Down)
	time.Sleep(emptyPatience)
	bringBack()
	must(f.CatchUp(t.Context(), f.care()))
	f.expectConditions(Sound, Sound, Sound)
}

func TestTheLabelsFollowAStoreOntoStorageOfItsOwn(t *testing.T) {
	f := newFolders(t)
	mounted, err := os.MkdirTemp("/dev/shm", "store")
	if err != nil {
		t.Skip("there is no second file system")
	}
	t.Cleanup(func() { _ = os.RemoveAll(mounted) })
	f.paths[2] = mounted
	f.Vault = f.open()
	must(f.Claim(t.Context()))
	for _, m := range f.three.members { // as by a command that ran before the storage was mounted
		must(m.editLabel(t.Context(), f.three.now().born, func(label *storeLabel) { label.Mounts[2] = "/" }))
	}
	f.conditions()
	must(f.CatchUp(t.Context(), f.care()))
	label, _, err := f.three.members[0].readLabel(t.Context())
	if want := f.three.members[2].mountPoint(); label.Mounts[2] != want {
		t.Errorf("the label names %q, and not %q: %v", label.Mounts[2], want, err)
	}
}

func TestKnownDecayShowsOnlyWhenAFileIsRead(t *testing.T) {
	f := foundFolders(t)
	f.write("one")
	f.awaitWrites()
	before := must(f.Stamps(Thorough(t.Context()), "segments/"))
	for _, path := range f.paths {
		path = filepath.Join(path, "segments/1/one")
		file, info := must(os.ReadFile(path)), must(os.Stat(path))
		file[len(file)-1]++
		expect(t, "decaying", errors.Join(os.WriteFile(path, file, 0o600), os.Chtimes(path, info.ModTime(), info.ModTime())), nil)
	}
	f.expectConditions(Sound, Sound, Sound)
	if !maps.Equal(before, must(f.Stamps(Thorough(t.Context()), "segments/"))) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	_, _, err := f.Get(t.Context(), "segments/1/one")
	expect(t, "reading", err, ErrDamaged)
	t.Skip("KNOWN BUG: no status shows a file that has decayed in the vault, until the scrub reads it")
}
