package vocabulary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"runtime"
	"runtime/debug"
	"sort"
	"strings"
	"sync/atomic"

	"ration/internal/format"
)

// A file starts with magic and its format, in 4 bytes. Then come its sections, and the length of each in 8 bytes. All numbers are little-endian.
//
//	Concept                 its IDs, ascending; each one's traits; names, codes and traits, as three lists
//	Ancestor, Relationship  their traits, as a list; then for each of the two IDs, an index
//	a summary
//
// A list is two sections: its items end to end, and where each ends. An index is three: a list with an item for each ID, and those IDs.
// Such an item has two varints for each of the ID's rows: by how much its other ID exceeds that of the row before, and its traits.
const (
	magic      = "RATVOCAB"
	fileFormat = 1
	headBytes  = len(magic) + 4
	sections   = 2 + 3*2 + 2*(2+2*3) + 1
)

// numbers is a section of 4-byte numbers.
type numbers struct{ section }

func (n numbers) len() int        { return n.length / 4 }
func (n numbers) at(i int) uint32 { return binary.LittleEndian.Uint32(n.read(4*i, 4*i+4)) }

// from returns the first position from start to end that has at least a number, or else end. The numbers ascend.
func (n numbers) from(start, end int, number uint32) int {
	return start + sort.Search(end-start, func(i int) bool { return n.at(start+i) >= number })
}

type list struct {
	items section
	ends  numbers
}

func (l list) at(i int) []byte {
	if i == 0 {
		return l.items.read(0, int(l.ends.at(0)))
	}
	return l.items.read(int(l.ends.at(i-1)), int(l.ends.at(i)))
}

type index struct {
	rows list
	ids  numbers
}

// File is an open vocabulary. It is safe for concurrent use. Its rows are read, and the slices that it returns are valid, only within Use.
type File struct {
	pages              *pages
	ids, conceptTraits numbers
	names, codes       list
	traits             [3]list
	indexes            [3][2]index // unused for Concept
	// summary has each table's rows, and then the bytes of the longest value in each column of each table.
	summary []int

	hasFaulted atomic.Bool
}

var errDamaged = errors.New("this is not a whole vocabulary file")

// Open reads only the ends of a file. The caller took the sums while it checked the file against its hash, and never changes either.
func Open(data []byte, sums []uint32) (f *File, err error) {
	if len(data) < headBytes || len(sums) != pagesIn(len(data)) {
		return nil, errDamaged
	}
	f = &File{pages: newPages(data, sums)}
	if fault := f.Use(func() { err = f.findSections() }); fault != nil || err != nil {
		return nil, cmp.Or(fault, err)
	}
	return f, nil
}

func (f *File) findSections() error {
	whole := section{f.pages, 0, len(f.pages.data)}
	head, start, end := whole.read(0, headBytes), headBytes, whole.length-8*sections
	if string(head[:len(magic)]) != magic {
		return errDamaged
	}
	if number := binary.LittleEndian.Uint32(head[len(magic):]); number > fileFormat {
		return format.Newer("a vocabulary", uint64(number), fileFormat)
	}
	if end < start {
		return errDamaged
	}
	lengths, isWhole := whole.read(end, whole.length), true
	next := func() section {
		length := binary.LittleEndian.Uint64(lengths)
		if lengths = lengths[8:]; length > uint64(end-start) {
			isWhole, length = false, 0
		}
		start += int(length)
		return section{f.pages, start - int(length), int(length)}
	}
	nextList := func() list {
		l := list{next(), numbers{next()}}
		isWhole = isWhole && (l.ends.len() == 0 || int(l.ends.at(l.ends.len()-1)) == l.items.length)
		return l
	}
	f.ids, f.conceptTraits, f.names, f.codes = numbers{next()}, numbers{next()}, nextList(), nextList()
	f.traits[Concept] = nextList()
	for _, t := range []Table{Ancestor, Relationship} {
		f.traits[t] = nextList()
		for side := range 2 {
			x := index{nextList(), numbers{next()}}
			f.indexes[t][side], isWhole = x, isWhole && x.ids.len() == x.rows.ends.len()
		}
	}
	summary, count := numbers{next()}, f.ids.len()
	if !isWhole || start < end || summary.len() != summaryAt(Table(len(Names)), 0) {
		return errDamaged
	}
	if f.conceptTraits.len() != count || f.names.ends.len() != count || f.codes.ends.len() != count {
		return errDamaged
	}
	for i := range summary.len() {
		f.summary = append(f.summary, int(summary.at(i)))
	}
	return nil
}

// ErrUnavailable means that this node has no sound copy of a vocabulary at the moment.
var ErrUnavailable = errors.New("this node is still fetching or checking the dataset's vocabulary: retry, or use another node")

// Use runs some reading of the file, and keeps the file mapped meanwhile. It returns ErrUnavailable if the disk fails to give a page, or gives a wrong one.
func (f *File) Use(read func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }, damagedPage:
			f.hasFaulted.Store(true)
			err = ErrUnavailable
		default:
			panic(caught)
		}
	}()
	f.pages.doubt()
	read()
	runtime.KeepAlive(f)
	return nil
}

// HasFaulted reports whether Use has ever failed.
func (f *File) HasFaulted() bool { return f.hasFaulted.Load() }

func summaryAt(t Table, column int) int {
	for _, earlier := range columns[:t] {
		column += len(earlier)
	}
	return len(Names) + column
}

// Len returns the number of a table's rows.
func (f *File) Len(t Table) int { return f.summary[t] }

// Width returns the most bytes that JSON needs for a value of a column of text.
func (f *File) Width(t Table, column int) int { return f.summary[summaryAt(t, column)] }

// Row is a row of some table. Text gives a concept's name and code.
type Row struct {
	IDs    [2]uint32 // a concept has only the first
	Traits uint32    // see File.Traits
	place  uint32    // of a concept
}

// TraitCount returns a number above the Traits of all of a table's rows.
func (f *File) TraitCount(t Table) int { return f.traits[t].ends.len() }

// Traits returns the values of those columns that are traits, in their order. They are spelled as SQL writes them, without quotes. The empty text is NULL.
func (f *File) Traits(t Table, traits uint32) []string {
	return strings.Split(string(f.traits[t].at(int(traits))), separator)
}

// separator stands between traits, since no value has it.
const separator = "\x00"

// Text returns a concept's NameColumn or CodeColumn. The empty text is NULL.
func (f *File) Text(concept Row, column int) []byte { return f.texts(column).at(int(concept.place)) }

func (f *File) texts(column int) list {
	if column == NameColumn {
		return f.names
	}
	return f.codes
}

func (f *File) concept(place int) Row {
	return Row{[2]uint32{f.ids.at(place)}, f.conceptTraits.at(place), uint32(place)}
}

// Span is the IDs from First to Last.
type Span struct{ First, Last uint32 }

// Everything has all IDs.
var Everything = []Span{{0, MaxID}}

// within yields the positions of the IDs that lie in some spans, which ascend.
func (n numbers) within(spans []Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		i := 0
		for _, span := range spans {
			// The next span is often near, so the search widens from here.
			reach := 8
			for i+reach < n.len() && n.at(i+reach) < span.First {
				i, reach = i+reach, 4*reach
			}
			for i = n.from(i, min(i+reach, n.len()), span.First); i < n.len() && n.at(i) <= span.Last; i++ {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// Rows yields the rows that have an ID of some spans in a column, in the order of that column and then of the other ID. The spans ascend.
func (f *File) Rows(t Table, column int, spans []Span) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if t == Concept {
			f.ids.within(spans)(func(place int) bool { return yield(f.concept(place)) })
			return
		}
		x := f.indexes[t][column]
		for i := range x.ids.within(spans) {
			var row Row
			row.IDs[column] = x.ids.at(i)
			for rest := x.rows.at(i); len(rest) > 0; {
				step, first := binary.Uvarint(rest)
				traits, second := binary.Uvarint(rest[max(first, 0):])
				if first <= 0 || second <= 0 {
					panic(errDamaged)
				}
				if row.IDs[1-column], row.Traits, rest = row.IDs[1-column]+uint32(step), uint32(traits), rest[first+second:]; !yield(row) {
					return
				}
			}
		}
	}
}

// Search yields, in the order of their IDs, at least the concepts whose NameColumn or CodeColumn has a text in it, whatever the case of its ASCII letters.
// It tells searched of each stretch of bytes before it reads them.
func (f *File) Search(column int, text string, searched func(bytes int)) iter.Seq[Row] {
	const stretchBytes = 32 << 10
	return func(yield func(Row) bool) {
		texts, wanted := f.texts(column), folded(nil, []byte(text))
		var stretch []byte
		for start, next := 0, 0; start < texts.items.length; start = max(start+stretchBytes, next) { // next is where the last concept that was found ends
			searched(min(stretchBytes, texts.items.length-start))
			stretch = folded(stretch, texts.items.read(start, min(start+stretchBytes+len(wanted), texts.items.length)))
			for next = max(next, start); next-start < len(stretch); {
				at := bytes.Index(stretch[next-start:], wanted)
				if at < 0 {
					break
				}
				place := texts.ends.from(0, texts.ends.len(), uint32(next+at+1))
				if next = int(texts.ends.at(place)); !yield(f.concept(place)) {
					return
				}
			}
		}
	}
}

// folded copies a text with the bit set that makes an ASCII letter small. That also confuses some other characters.
func folded(buffer, text []byte) []byte {
	buffer = append(buffer[:0], text...)
	rest := buffer
	for ; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)|0x2020202020202020)
	}
	for i := range rest {
		rest[i] |= 0x20
	}
	return buffer
}

// Known yields the IDs of the concepts in some spans. 0 counts as one, since the model gives it to whatever matches no other.
func (f *File) Known(spans []Span) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(spans) == 0 || spans[0].First > 0 || yield(0) {
			f.ids.within(spans)(func(i int) bool { return f.ids.at(i) == 0 || yield(f.ids.at(i)) })
		}
	}
}

// OfDomain returns a span for each concept that has some domain_id, in order.
func (f *File) OfDomain(domain string) (ids []Span) {
	matches := make([]bool, f.TraitCount(Concept))
	for traits := range matches {
		matches[traits] = f.Traits(Concept, uint32(traits))[0] == domain
	}
	for place := range f.ids.len() {
		if matches[f.conceptTraits.at(place)] {
			ids = append(ids, Span{f.ids.at(place), f.ids.at(place)})
		}
	}
	return ids
}
