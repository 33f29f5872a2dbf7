package vocabulary

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// Write writes a file. It calls read for each table in turn, and is done with those rows before the next, so that only one table is in memory.
// It returns the number of each table's rows.
func Write(to io.Writer, read func(Table) ([]*Rows, error)) (counts [3]int, _ error) {
	w := &writer{out: bufio.NewWriterSize(to, 1<<20)}
	_, _ = w.out.Write(binary.LittleEndian.AppendUint32([]byte(magic), fileFormat)) // Flush reports any error
	var widths []int
	for t := range Table(len(Names)) {
		runtime.GC() // the last table's gigabytes would otherwise set the pace of collections
		parts, err := read(t)
		if err != nil {
			return counts, err
		}
		runtime.GC()
		all := merged(t, parts)
		counts[t], widths = len(all.records), append(widths, all.widths...)
		if t == Concept {
			w.concepts(all)
		} else {
			w.pairs(all)
		}
		if w.err != nil {
			return counts, w.err
		}
	}
	for _, number := range append(counts[:], widths...) {
		w.number(uint32(number))
	}
	w.endSection()
	_, _ = w.out.Write(w.lengths)
	return counts, cmp.Or(w.err, w.out.Flush())
}

// wholeTable has all of a table's rows.
type wholeTable struct {
	records       []record
	texts, traits []string
	widths        []int
}

// merged empties the parts. It numbers the commonest traits first, so that theirs are the shortest varints.
func merged(t Table, parts []*Rows) *wholeTable {
	all, counts, total := &wholeTable{widths: make([]int, len(t.Columns()))}, map[string]int{}, 0
	for _, part := range parts {
		for i, spelled := range part.spelled {
			counts[spelled], total = counts[spelled]+part.counts[i], total+part.counts[i]
		}
	}
	all.traits = slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
	numbers := make(map[string]uint32, len(all.traits))
	for number, spelled := range all.traits {
		numbers[spelled] = uint32(number)
	}
	all.records = make([]record, 0, total)
	for _, part := range parts {
		renumbered := make([]uint32, len(part.spelled))
		for i, spelled := range part.spelled {
			renumbered[i] = numbers[spelled]
		}
		for _, block := range part.records {
			for _, row := range block {
				if row.traits = renumbered[row.traits]; t == Concept {
					row.ids[1] += uint32(len(all.texts))
				}
				all.records = append(all.records, row)
			}
		}
		for column, width := range part.widths {
			all.widths[column] = max(all.widths[column], width)
		}
		all.texts, *part = append(all.texts, part.texts...), Rows{}
	}
	return all
}

func compareRecords(a, b record) int {
	if order := cmp.Compare(uint64(a.ids[0])<<32|uint64(a.ids[1]), uint64(b.ids[0])<<32|uint64(b.ids[1])); order != 0 {
		return order
	}
	return cmp.Compare(a.traits, b.traits)
}

// sortRecords uses all cores. The first IDs of the records differ only in so many of their last bits.
func sortRecords(records []record, bits int) {
	const fewRecords = 1 << 12
	if len(records) < fewRecords || bits == 0 {
		slices.SortFunc(records, compareRecords)
		return
	}
	low := 0
	for i := range records {
		if records[i].ids[0]>>(bits-1)&1 == 0 {
			records[low], records[i], low = records[i], records[low], low+1
		}
	}
	var halves sync.WaitGroup
	halves.Go(func() { sortRecords(records[:low], bits-1) })
	sortRecords(records[low:], bits-1)
	halves.Wait()
}

const idBits = 31

// writer writes sections. It keeps its first error.
type writer struct {
	out          *bufio.Writer
	sectionBytes int
	lengths      []byte
	ends         []uint32 // of the items of the list that is being written
	err          error
}

func (w *writer) bytes(data []byte) {
	w.sectionBytes += len(data)
	_, _ = w.out.Write(data)
}

func (w *writer) number(n uint32) {
	w.bytes(binary.LittleEndian.AppendUint32(w.out.AvailableBuffer(), n))
}

func (w *writer) endSection() {
	if w.sectionBytes > math.MaxUint32 {
		w.err = errors.New("the vocabulary is too large, since a part of its file would pass 4 GiB; download only the vocabularies that the rows use")
	}
	w.lengths, w.sectionBytes = binary.LittleEndian.AppendUint64(w.lengths, uint64(w.sectionBytes)), 0
}

func (w *writer) numbers(all []uint32) {
	for _, n := range all {
		w.number(n)
	}
	w.endSection()
}

func (w *writer) endItem() { w.ends = append(w.ends, uint32(w.sectionBytes)) }

func (w *writer) endList() {
	w.endSection()
	w.numbers(w.ends)
	w.ends = nil
}

func (w *writer) text(text string) {
	w.bytes(append(w.out.AvailableBuffer(), text...))
	w.endItem()
}

func (w *writer) traits(all *wholeTable) {
	for _, spelled := range all.traits {
		w.text(spelled)
	}
	w.endList()
}

func (w *writer) concepts(all *wholeTable) {
	sortRecords(all.records, idBits)
	for i, row := range all.records {
		if i > 0 && row.ids[0] == all.records[i-1].ids[0] {
			w.err = fmt.Errorf("the concept %d is listed twice; remove one", row.ids[0])
		}
		w.number(row.ids[0])
	}
	w.endSection()
	for _, row := range all.records {
		w.number(row.traits)
	}
	w.endSection()
	for _, row := range all.records {
		name, _, _ := strings.Cut(all.texts[row.ids[1]], separator)
		w.text(name)
	}
	w.endList()
	for _, row := range all.records {
		_, code, _ := strings.Cut(all.texts[row.ids[1]], separator)
		w.text(code)
	}
	w.endList()
	w.traits(all)
}

func (w *writer) pairs(all *wholeTable) {
	w.traits(all)
	for range 2 {
		sortRecords(all.records, idBits)
		var ids []uint32
		for rest := all.records; len(rest) > 0; {
			id, last := rest[0].ids[0], uint32(0)
			for ; len(rest) > 0 && rest[0].ids[0] == id; rest = rest[1:] {
				other := rest[0].ids[1]
				w.bytes(binary.AppendUvarint(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(other-last)), uint64(rest[0].traits)))
				last, rest[0].ids = other, [2]uint32{other, id} // for the next index
			}
			w.endItem()
			ids = append(ids, id)
		}
		w.endList()
		w.numbers(ids)
	}
}
