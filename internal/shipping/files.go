package shipping

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
)

// Export is a store's contents at one moment.
type Export interface {
	// Pairs yields each key and value, valid until the next.
	Pairs() iter.Seq2[[]byte, []byte]
	// Close reports an error that cut Pairs short.
	Close() error
}

// The names of chunks and of snapshots' parts start with the index of their last entry, so a
// listing is in the log's order. A chunk is named END-START, after the positions around it.

const indexDigits = 20

func (g Group) chunkFolder() string    { return g.folder() + "log/" }
func (g Group) snapshotFolder() string { return g.folder() + "state/" }

func (p *Position) label() string { return fmt.Sprintf("%0*d.%x", indexDigits, p.Index, p.Hash[:16]) }

func (g Group) chunkName(start, end *Position) string {
	return g.chunkFolder() + end.label() + "-" + start.label()
}

func (g Group) partName(snapshot *Snapshot, part uint32) string {
	return fmt.Sprintf("%s%s-%016x-%d", g.snapshotFolder(), snapshot.At.label(), snapshot.Id, part)
}

// indexIn returns the index that a label starts with, if it is one.
func indexIn(label string) (index uint64, ok bool) {
	digits, _, _ := strings.Cut(label, ".")
	index, err := strconv.ParseUint(digits, 10, 64)
	return index, err == nil
}

// writeSnapshot uploads a state one part at a time, counts the parts in snapshot, and closes the export.
func writeSnapshot(files Files, group Group, snapshot *Snapshot, state Export, partBytes int) (err error) {
	part, size := new(Part), 0
	flush := func() error {
		data := encode(part)
		name := group.partName(snapshot, snapshot.Parts)
		snapshot.Parts, snapshot.Bytes = snapshot.Parts+1, snapshot.Bytes+uint64(len(data))
		part, size = new(Part), 0
		return files.Put(name, data)
	}
	for key, value := range state.Pairs() {
		if key[0] == ownPrefix {
			continue
		}
		part.Keys, part.Values = append(part.Keys, slices.Clone(key)), append(part.Values, slices.Clone(value))
		if size += len(key) + len(value); size >= partBytes {
			if err = flush(); err != nil {
				break
			}
		}
	}
	if err := errors.Join(err, state.Close()); err != nil {
		return err
	}
	return flush()
}

func fetch(files Files, name string, message proto.Message) error {
	data, tag, err := files.Get(name)
	if err == nil && tag == "" {
		err = errors.New("it is missing")
	}
	if err == nil {
		err = proto.Unmarshal(data, message)
	}
	if err != nil {
		return fmt.Errorf("reading %s from the vault: %w", name, err)
	}
	return nil
}

// chunksOf lists, in order, chunks that lead from a record's snapshot to its tail. The first may start
// before the snapshot. Deposed leaders leave other chunks behind, which are passed over.
func chunksOf(files Files, r Reading) (chunks []string, err error) {
	names, err := files.List(r.Group.chunkFolder())
	if err != nil {
		return nil, err
	}
	inSnapshot := func(label string) bool {
		index, ok := indexIn(label)
		return ok && index <= r.Snapshot.At.Index
	}
	starts := map[string]string{} // by end, of the chunks that the snapshot leads to
	for _, name := range names {
		end, start, _ := strings.Cut(strings.TrimPrefix(name, r.Group.chunkFolder()), "-")
		if inSnapshot(start) || starts[start] != "" {
			starts[end] = start
		}
	}
	for end := r.Sealed.label(); !inSnapshot(end); end = starts[end] {
		if starts[end] == "" {
			return nil, fmt.Errorf("%w: some entries between %d and %d, under %s", ErrLacksFiles, r.Snapshot.At.Index, r.Sealed.Index, r.Group.chunkFolder())
		}
		chunks = append(chunks, r.Group.chunkFolder()+end+"-"+starts[end])
	}
	slices.Reverse(chunks)
	return chunks, nil
}

// trim deletes what a snapshot replaces, once a record has named it. No later record, of any epoch,
// names an earlier snapshot. So even a leader that has since been fenced deletes nothing that is needed.
func trim(files Files, group Group, snapshot *Snapshot) error {
	deleteBefore := func(folder string, limit uint64) error {
		names, err := files.List(folder)
		for _, name := range names {
			if index, ok := indexIn(strings.TrimPrefix(name, folder)); ok && index < limit && err == nil {
				err = files.Delete(name)
			}
		}
		return err
	}
	return errors.Join(deleteBefore(group.snapshotFolder(), snapshot.At.Index), deleteBefore(group.chunkFolder(), snapshot.At.Index+1))
}
