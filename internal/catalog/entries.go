package catalog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"ration/internal/catalog/catalogpb"
)

// Ten years of nightly feeds make hundreds of thousands of entries. Only an audit, or a peer that is far
// behind, needs the old ones. So a node keeps the recent entries in memory, and reads the others from its file.

const (
	// recentEntries is the fewest entries that stay in memory, unless they take over recentBytes.
	recentEntries, recentBytes = 1024, 8 << 20
	// indexStep is the number of records between two whose places in the file are noted.
	indexStep = 256
	// firstStoredVersion follows the founding, which is in the node's configuration.
	firstStoredVersion = 2
)

// records yields a file's entries, up to its end or to the first that is torn or damaged. It fails only if the file can't be read.
func records(file io.ReaderAt, from, end int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		reader := bufio.NewReaderSize(io.NewSectionReader(file, from, end-from), 64<<10)
		var header [headerBytes]byte
		for left := end - from; left > headerBytes; {
			_, err := io.ReadFull(reader, header[:])
			size := int64(binary.BigEndian.Uint32(header[:]))
			if left -= headerBytes + size; err == nil && (size == 0 || left < 0) {
				return
			}
			var record []byte
			if err == nil {
				record = make([]byte, size)
				_, err = io.ReadFull(reader, record)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if crc32.ChecksumIEEE(record) != binary.BigEndian.Uint32(header[4:]) || !yield(record, nil) {
				return
			}
		}
	}
}

// noteRecord adds the record of a version to the index.
func (f *file) noteRecord(version uint64, offset int64) {
	if (version-firstStoredVersion)%indexStep == 0 {
		f.index = append(f.index, offset)
	}
}

// read returns the entries from one version on, and before another. It ends after the entry that reaches mostBytes.
func (f *file) read(first, end uint64, mostBytes int) (entries [][]byte, _ error) {
	step := (first - firstStoredVersion) / indexStep
	f.reading.RLock()
	defer f.reading.RUnlock()
	unlock := f.lock()
	stored, offset, size, version := f.entries, f.index[step], f.size, firstStoredVersion+step*indexStep
	unlock()
	for header := make([]byte, headerBytes); version < first; version++ { // those before may have megabytes each
		if _, err := stored.ReadAt(header, offset); err != nil {
			return nil, errors.Join(errDamaged, err)
		}
		offset += headerBytes + int64(binary.BigEndian.Uint32(header))
	}
	for entry, err := range records(stored, offset, size) {
		if err != nil {
			return nil, fmt.Errorf("reading the catalog: %w", err)
		}
		entries, mostBytes = append(entries, entry), mostBytes-len(entry)
		if version++; version == end || mostBytes <= 0 {
			return entries, nil
		}
	}
	return nil, errDamaged
}

var errDamaged = errors.New("this node's copy of the catalog is damaged: restart the node, and it fetches the copy again")

// An entryLog gives the entries of a node's copy, up to one version. It is immutable.
type entryLog struct {
	founding []byte
	file     *file
	recent   [][]byte // encoded, to save memory
	bytes    int      // of recent
	version  uint64   // of the last of recent
	chain    chain
}

// with returns the log with one more entry. It appends in place, as View does.
func (l entryLog) with(entry []byte) entryLog {
	l.recent, l.bytes, l.version = append(l.recent, entry), l.bytes+len(entry), l.version+1
	l.chain = l.chain.with(idOf(entry))
	return l
}

// trimmed frees old entries. All of the log must be in the file.
func (l entryLog) trimmed() entryLog {
	if len(l.recent) < 2*recentEntries && l.bytes < 2*recentBytes {
		return l
	}
	for len(l.recent) > recentEntries || len(l.recent) > 1 && l.bytes > recentBytes {
		l.recent, l.bytes = l.recent[1:], l.bytes-len(l.recent[0])
	}
	l.recent = slices.Clone(l.recent)
	return l
}

// isOld reports whether a version's entry has left memory.
func (l entryLog) isOld(version uint64) bool { return version+uint64(len(l.recent)) <= l.version }

// upTo yields the entries from the first to one of the log's versions, or ends with an error. It holds a few megabytes at a time.
func (l entryLog) upTo(last uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for version := uint64(0); version < min(last, l.version); {
			entries, err := l.after(version, 4<<20)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range entries {
				if version++; version > last || !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// after returns entries that follow a version: at least one if there is any, and no more once they reach mostBytes.
func (l entryLog) after(version uint64, mostBytes int) (entries [][]byte, err error) {
	beforeRecent := l.version - uint64(len(l.recent))
	for size := 0; version < l.version && size < mostBytes; {
		var more [][]byte
		switch {
		case version >= beforeRecent:
			more = l.recent[version-beforeRecent:][:1]
		case version == 0:
			more = [][]byte{l.founding}
		default:
			if more, err = l.file.read(version+1, beforeRecent+1, mostBytes-size); err != nil {
				return nil, err
			}
		}
		for _, entry := range more {
			entries, version, size = append(entries, entry), version+1, size+len(entry)
		}
	}
	return entries, nil
}

// idAt returns the ID of the proposal that made one of the log's versions.
func (l entryLog) idAt(version uint64) ([]byte, error) {
	entries, err := l.after(version-1, 1)
	if err != nil {
		return nil, err
	}
	return idOf(entries[0]), nil
}

// idOf reads just the ID of an encoded entry. Every poll needs one, and an entry may have megabytes.
func idOf(entry []byte) []byte {
	const idField = 2
	for {
		field, _, size := protowire.ConsumeField(entry)
		if size < 0 {
			return nil
		} else if field == idField {
			return decodeEntry(entry[:size]).Id
		}
		entry = entry[size:]
	}
}

func (l entryLog) last() *catalogpb.Entry { return decodeEntry(l.recent[len(l.recent)-1]) }

// log returns the entries that this node has.
func (c *localCopy) log() entryLog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries
}
