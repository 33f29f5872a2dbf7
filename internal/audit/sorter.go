package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
)

// sortLimits bound a sorter's memory.
type sortLimits struct {
	batchBytes int // of records that are sorted at once. Two batches are in memory.
	mergeWidth int // how many sorted batches are read at once
}

var standardSortLimits = sortLimits{batchBytes: 6 << 20, mergeWidth: 512}

const mergeBufferBytes = 32 << 10

// A sorter orders any number of records by their bytes, in bounded memory. It
// sorts them a batch at a time into a temporary file, and merges the batches as
// they are read. Records that fit one batch never reach a file.
type sorter struct {
	limits         sortLimits
	filling, spare batch
	written        chan error // gets the outcome of writing spare; nil if that is not under way
	err            error      // the first

	// While spare is being written, only its writer uses these.
	file     *os.File
	size     int64
	sections []*io.SectionReader // of the file, each in order
}

// span is where a record lies in its batch.
type span struct{ start, end uint32 }

type batch struct {
	text    []byte
	records []span
}

func (b *batch) inOrder() iter.Seq[[]byte] {
	slices.SortFunc(b.records, func(x, y span) int {
		return bytes.Compare(b.text[x.start:x.end], b.text[y.start:y.end])
	})
	return func(yield func([]byte) bool) {
		for _, record := range b.records {
			if !yield(b.text[record.start:record.end]) {
				return
			}
		}
	}
}

// add copies a record. After an error it does nothing.
func (s *sorter) add(record []byte) {
	if len(s.filling.text)+len(record) > s.limits.batchBytes {
		s.spill()
	}
	if s.err != nil {
		return
	}
	b := &s.filling
	start := len(b.text)
	b.text = append(b.text, record...)
	b.records = append(b.records, span{uint32(start), uint32(len(b.text))})
}

// spill starts to write the batch that was being filled.
func (s *sorter) spill() {
	s.awaitWrite()
	if s.err != nil {
		return
	}
	s.filling, s.spare = batch{s.spare.text[:0], s.spare.records[:0]}, s.filling
	written := make(chan error, 1)
	s.written = written
	go func() { written <- s.write(s.spare.inOrder()) }()
}

func (s *sorter) awaitWrite() {
	if s.written != nil {
		s.note(<-s.written)
		s.written = nil
	}
}

func (s *sorter) note(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("cannot use temporary files (%w): set TMPDIR to a folder with more room", err)
	}
}

// write appends a section to the file, with each record after its length.
func (s *sorter) write(records iter.Seq[[]byte]) error {
	if s.file == nil {
		file, err := os.CreateTemp("", "ration-audit-")
		if err != nil {
			return err
		}
		s.file = file
		// With no name, the file goes with the process however that ends.
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	// The buffer keeps its first error for Flush.
	out, start := bufio.NewWriterSize(s.file, 1<<20), s.size
	for record := range records {
		length, _ := out.Write(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(record))))
		_, _ = out.Write(record)
		s.size += int64(length + len(record))
	}
	s.sections = append(s.sections, io.NewSectionReader(s.file, start, s.size-start))
	return out.Flush()
}

// drain yields the records in order, each valid until the next, and closes the sorter. Check err afterwards.
func (s *sorter) drain(yield func([]byte) bool) {
	defer s.close()
	s.awaitWrite()
	if s.file == nil {
		s.filling.inOrder()(yield)
		return
	}
	s.spill()
	s.awaitWrite()
	s.filling, s.spare = batch{}, batch{}
	for width := s.limits.mergeWidth; s.err == nil && len(s.sections) > width; {
		oldest := s.sections[:width]
		s.sections = s.sections[width:]
		s.note(s.write(s.merge(oldest)))
	}
	s.merge(s.sections)(yield)
}

func (s *sorter) close() {
	s.awaitWrite()
	if s.file != nil {
		_ = s.file.Close() // nothing in it is wanted
	}
	*s = sorter{err: s.err}
}

// merge yields the records of some sections in order, until the sorter fails.
func (s *sorter) merge(sections []*io.SectionReader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var open cursors
		for _, section := range sections {
			c := &cursor{reader: bufio.NewReaderSize(section, mergeBufferBytes)}
			if s.advance(c) {
				open = append(open, c)
			}
		}
		heap.Init(&open)
		for s.err == nil && len(open) > 0 && yield(open[0].record) {
			if s.advance(open[0]) {
				heap.Fix(&open, 0)
			} else {
				heap.Pop(&open)
			}
		}
	}
}

// advance reads a cursor's next record, and reports whether there is one.
func (s *sorter) advance(c *cursor) bool {
	length, err := binary.ReadUvarint(c.reader)
	if errors.Is(err, io.EOF) {
		return false
	}
	c.record = slices.Grow(c.record[:0], int(length))[:length]
	_, readErr := io.ReadFull(c.reader, c.record)
	s.note(cmp.Or(err, readErr))
	return s.err == nil
}

type cursor struct {
	reader *bufio.Reader
	record []byte
}

// cursors is a heap, with the least record first.
type cursors []*cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return bytes.Compare(c[i].record, c[j].record) < 0 }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(x any)        { *c = append(*c, x.(*cursor)) }

func (c *cursors) Pop() any {
	last := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	return last
}
