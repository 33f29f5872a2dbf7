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
	return fmt.Sprint(g.stemOf(snapshot), part)
}

// stemOf returns how the names of a snapshot's files begin, or "" for none.
func (g Group) stemOf(snapshot *Snapshot) string {
	if snapshot == nil {
		return ""
	}
	return fmt.Sprintf("%s%s-%016x-", g.snapshotFolder(), snapshot.At.label(), snapshot.Id)
}

// indexIn returns the index that a label starts with, if it is one.
func indexIn(label string) (index uint64, ok bool) {
	digits, _, _ := strings.Cut(label, ".")
	index, err := strconv.ParseUint(digits, 10, 64)
	return index, err == nil
}

var errMissing = errors.New("it is missing")

func fetch(files Files, name string, message proto.Message) error {
	data, tag, err := files.Get(name)
	if err == nil && tag == "" {
		err = errMissing
	}
	if err == nil {
		err = proto.Unmarshal(data, message)
	}
	if err != nil {
		return fmt.Errorf("reading %s from the vault: %w", name, err)
	}
	return nil
}

// listOf returns a snapshot's list of its inner parts. One from release 0.6.0 has none.
func listOf(files Files, group Group, snapshot *Snapshot) ([]*ListedPart, error) {
	last := new(Part)
	err := fetch(files, group.partName(snapshot, snapshot.Parts-1), last)
	if errors.Is(err, errMissing) {
		err = fmt.Errorf("%w: %w", ErrLacksFiles, err)
	}
	return last.List, err
}

// partsOf returns the names of all the files of a snapshot.
func partsOf(files Files, group Group, snapshot *Snapshot) (names []string, err error) {
	if snapshot.Base == 0 {
		for part := range snapshot.Parts {
			names = append(names, group.partName(snapshot, part))
		}
		return names, nil
	}
	list, err := listOf(files, group, snapshot)
	for _, part := range list {
		names = append(names, group.snapshotFolder()+part.Name)
	}
	return append(names, group.partName(snapshot, snapshot.Parts-1)), err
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
// names an earlier snapshot, or reuses a part that this one lacks. So even a leader that has since been fenced deletes nothing that is needed.
func trim(files Files, group Group, snapshot *Snapshot) error {
	kept, err := partsOf(files, group, snapshot)
	if err != nil {
		return err
	}
	slices.Sort(kept)
	deleteBefore := func(folder string, limit uint64) error {
		names, err := files.List(folder)
		return errors.Join(err, deleteAll(files, slices.DeleteFunc(names, func(name string) bool {
			index, ok := indexIn(strings.TrimPrefix(name, folder))
			_, isKept := slices.BinarySearch(kept, name)
			return !ok || index >= limit || isKept || snapshot.isReportedBy(name)
		})))
	}
	return errors.Join(deleteBefore(group.snapshotFolder(), snapshot.At.Index), deleteBefore(group.chunkFolder(), snapshot.At.Index+1))
}

// deleteAll goes in order. It repeats a failed call once, so that a rare failure costs no new listing.
func deleteAll(files Files, names []string) error {
	for _, name := range names {
		if files.Delete(name) == nil {
			continue
		}
		if err := files.Delete(name); err != nil {
			return err
		}
	}
	return nil
}
