package vocabularystore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ration/internal/schema"
	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

func write(t *testing.T, f *folder, data []byte) *piece {
	p, err := f.write(nameOf(data), data)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestOnlyWhatIsNeitherNamedNorLeasedIsDeleted(t *testing.T) {
	f := newFolder(filepath.Join(t.TempDir(), "pieces"))
	names := map[string]string{}
	for _, text := range []string{"named", "leased", "fresh", "useless"} {
		names[text] = nameOf([]byte(text))
		if p := write(t, f, []byte(text)); text != "fresh" {
			_ = os.Chtimes(p.path, time.Time{}, time.Now().Add(-2*lease)) // or else the test fails below
		}
	}
	f.renew(names["leased"])
	for _, isOld := range []bool{false, true} {
		f.sweep(map[string]bool{names["named"]: true}, time.Now().Add(-lease))
		for text, name := range names {
			if isGone := f.sound(name) == nil; isGone != (isOld && text == "useless") {
				t.Errorf("the %s piece is gone: %v, in a folder that is older than a lease: %v", text, isGone, isOld)
			}
		}
		f.opened = time.Now().Add(-2 * lease)
	}
}

func TestPiecesAreOneFileUntilOneIsDamaged(t *testing.T) {
	const made = vocabularytest.Made(150_000)
	f, data := newFolder(t.TempDir()), made.Bytes()
	var pieces []*piece
	for part := range slices.Chunk(data, schema.PieceBytes) {
		pieces = append(pieces, write(t, f, part))
	}
	m, err := mapPieces(pieces, int64(len(data)))
	if err != nil || len(pieces) < 2 {
		t.Fatalf("%d pieces: %v", len(pieces), err)
	}
	rows := 0
	count := func() {
		for range m.file.Rows(vocabulary.Relationship, 1, vocabulary.Everything) {
			rows++
		}
	}
	if err := m.file.Use(count); err != nil || rows != m.file.Len(vocabulary.Relationship) || !m.isSound() {
		t.Fatalf("read %d rows: %v", rows, err)
	}
	// A file that is cut short under a reader gives the same signal as a failing disk.
	if err := os.Truncate(pieces[len(pieces)-1].path, 0); err != nil {
		t.Fatal(err)
	}
	if err := m.file.Use(count); !errors.Is(err, vocabulary.ErrUnavailable) || m.isSound() {
		t.Errorf("a damaged file gave %v", err)
	}
}

func TestAScrubFindsDamageThatLeftTheFilesDate(t *testing.T) {
	f := newFolder(t.TempDir())
	p := write(t, f, []byte("sound"))
	if err := errors.Join(os.WriteFile(p.path, []byte("rotten")[:5], 0o600), os.Chtimes(p.path, time.Time{}, p.info.ModTime())); err != nil {
		t.Fatal(err)
	}
	p.checked.Store(new(time.Now().Add(-2 * scrubAge)))
	if f.scrub(); p.isUnchanged() || f.sound(nameOf([]byte("sound"))) != nil {
		t.Error("the piece still counts as sound")
	}
}

func TestABitThatChangesAfterTheCheckIsNeverRead(t *testing.T) {
	data := vocabularytest.Made(2000).Bytes()
	p := write(t, newFolder(t.TempDir()), data)
	file, err := os.OpenFile(p.path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	m, err := mapPieces([]*piece{p}, int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	readAll := func() (text []byte, err error) {
		err = m.file.Use(func() {
			for table := range vocabulary.Table(len(vocabulary.Names)) {
				for column := range table.IDs() {
					for row := range m.file.Rows(table, column, vocabulary.Everything) {
						if text = fmt.Append(text, row, m.file.Traits(table, row.Traits)); table == vocabulary.Concept {
							text = fmt.Append(text, m.file.Text(row, vocabulary.NameColumn), m.file.Text(row, vocabulary.CodeColumn))
						}
					}
				}
			}
		})
		return text, err
	}
	want, _ := readAll()
	for at := len(data) / 20; at < len(data); at += len(data) / 20 {
		_, changed := file.WriteAt([]byte{data[at] ^ 1}, int64(at))
		got, err := readAll()
		if _, restored := file.WriteAt(data[at:at+1], int64(at)); changed != nil || restored != nil {
			t.Fatal(changed, restored)
		}
		if !errors.Is(err, vocabulary.ErrUnavailable) && !slices.Equal(got, want) {
			t.Fatalf("a changed bit at %d is read, with the error %v", at, err)
		}
	}
	if !m.file.HasFaulted() {
		t.Error("the file does not count as damaged")
	}
}
