package shipping

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ration/internal/format"
)

// Format numbers the layout of a group's files in the vault. A record has format 1 unless it has a summary, or its snapshot has a base.
const Format = 2

// ErrDamaged is matched by the error of a Get whose file is not what was written.
var ErrDamaged = errors.New("the file is damaged")

// ErrNoKey is matched by the error of a call that needs a key which the node lacks.
var ErrNoKey = errors.New("the node lacks the vault's key")

// Files is the vault. Its calls block. A write that fails may have happened, or may yet.
type Files interface {
	// Get returns an empty tag, and no error, if there is no such file.
	Get(name string) (data []byte, tag string, err error)
	Put(name string, data []byte) error
	// Swap writes a file only if it still has the old tag. The empty tag creates it.
	Swap(name, old string, data []byte) (tag string, err error)
	// List returns, in order, the names that start with prefix.
	List(prefix string) ([]string, error)
	Delete(name string) error
}

// Group is the number of a Raft group, which is the same in all of its epochs.
type Group uint32

func (g Group) folder() string     { return fmt.Sprintf("groups/%d/", g) }
func (g Group) recordName() string { return g.folder() + "record" }

// A Reading is a group's record as the vault had it at one moment. Its Record is nil if there was none.
type Reading struct {
	*Record
	Group Group
	tag   string
}

// Read fetches a group's record.
func Read(files Files, group Group) (Reading, error) {
	data, tag, err := files.Get(group.recordName())
	if err != nil || tag == "" {
		return Reading{Group: group}, err
	}
	record := new(Record)
	if err := proto.Unmarshal(data, record); err != nil {
		return Reading{}, fmt.Errorf("%s in the vault is damaged: %w", group.recordName(), err)
	}
	if record.Format > Format {
		return Reading{}, format.Newer(group.recordName()+" in the vault", uint64(record.Format), Format)
	}
	return Reading{record, group, tag}, nil
}

// replace swaps a record for the one that was read. After any error it reads the record again,
// since the swap may have landed all the same.
func (r Reading) replace(files Files, next *Record, nonce uint64) (Reading, error) {
	if next.Format, next.Nonce = 1, nonce; next.Snapshot.GetBase() != 0 || len(next.Summary) > 0 {
		next.Format = Format
	}
	tag, err := files.Swap(r.Group.recordName(), r.tag, encode(next))
	if err == nil {
		return Reading{next, r.Group, tag}, nil
	}
	if found, _ := Read(files, r.Group); found.Record != nil && found.Nonce == nonce {
		return found, nil
	}
	return Reading{}, err
}

// then returns the position of an entry that follows p. A nil p starts a chain.
func (p *Position) then(entry *Entry) *Position {
	header := bytes.Clone(p.GetHash())
	for _, number := range []uint64{entry.Index, entry.Term, entry.Epoch} {
		header = binary.BigEndian.AppendUint64(header, number)
	}
	hash := sha256.New()
	hash.Write(header)
	hash.Write(entry.Data)
	return &Position{Index: entry.Index, Term: entry.Term, Hash: hash.Sum(nil)}
}

// is reports whether two positions end the same history. A nil one ends none.
func (p *Position) is(other *Position) bool {
	return p != nil && other != nil && bytes.Equal(p.Hash, other.Hash)
}

func encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err) // the program wrote every string, so each is valid UTF-8
	}
	return data
}
