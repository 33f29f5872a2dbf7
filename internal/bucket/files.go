package bucket

import (
	"crypto/sha256"
	"fmt"

	"ration/internal/column"
	"ration/internal/day"
)

// A Name is the SHA-256 of a file. It comes from rows, so it is secret.
type Name = [sha256.Size]byte

// Files is where a bucket's files are kept. The caller of each method that reads or writes supplies it.
// It must be safe for concurrent use.
type Files interface {
	// Read returns a whole file. The bucket neither changes the bytes nor keeps them after its own method returns.
	Read(name Name) ([]byte, error)
	// Write stores a file, and returns its name. It may keep the bytes.
	Write(data []byte) (Name, error)
}

// A FileKind says what a file holds.
type FileKind string

// The kinds of file. Scans read only segments.
const (
	SegmentFile  FileKind = "segment"
	KeptDaysFile FileKind = "kept_days"
	NumbersFile  FileKind = "numbers"
	ErasedFile   FileKind = "erased"
	RanksFile    FileKind = "ranks"
	SpilledFile  FileKind = "spilled" // which no merged State has
)

// A File is one of the files that a State is made of.
type File struct {
	Name      Name
	SizeBytes int64
	Kind      FileKind
	Table     int       // of a segment
	Days      day.Range // of a segment, or of kept days
}

// A stored is the place of something that has been written. The zero value says that it has not.
type stored struct {
	name      Name
	sizeBytes int64
}

func (s stored) exists() bool { return s.sizeBytes > 0 }

func write(files Files, data []byte) (stored, error) {
	name, err := files.Write(data)
	return stored{name, int64(len(data))}, err
}

func errDamaged(what string) error { return fmt.Errorf("read %s: %w", what, column.ErrDamaged) }
