package scan

import (
	"encoding/binary"
	"fmt"
	"time"

	"ration/internal/column"
	"ration/internal/day"
)

// scanFormatVarints is the first format of a Scan: this number and then the
// fields in their order, all as varints, with a length before each list.
// The gates and two zeros come before the jitter, where scans of day blocks had a portion of the patients.
// Releases before 0.6.0 refuse any gates but 0.
//
// A filter starts with a tag. It is 0 for none and 1 for a new filter, whose
// fields follow. Otherwise it is 2 plus the position of an earlier filter, in
// the order that they ended, so that a shared filter is written once.
const scanFormatVarints = 1

const (
	tagNoFilter = iota
	tagNewFilter
	tagFirstShared
)

// MarshalBinary encodes s. Scans built the same way give the same bytes.
func (s *Scan) MarshalBinary() ([]byte, error) {
	w := scanWriter{data: make([]byte, 0, 128), tags: map[*Filter]int64{}}
	w.put(scanFormatVarints, int64(s.Days.First), int64(s.Days.Last))
	w.filter(s.Where)
	w.put(int64(len(s.Keys)))
	for i := range s.Keys {
		w.key(&s.Keys[i])
	}
	w.put(int64(len(s.Measures)))
	for _, m := range s.Measures {
		w.put(int64(m.Kind))
		w.filter(m.Where)
		w.put(int64(m.Column))
		if m.Bins == nil {
			w.put(0)
			continue
		}
		w.put(1)
		w.key(m.Bins)
	}
	w.put(s.Gates, 0, 0, int64(s.Jitter), s.ProgramBytes, int64(s.Instructions))
	return w.data, nil
}

type scanWriter struct {
	data []byte
	tags map[*Filter]int64
}

func (w *scanWriter) put(values ...int64) {
	for _, value := range values {
		w.data = binary.AppendVarint(w.data, value)
	}
}

func (w *scanWriter) filter(f *Filter) {
	if tag, written := w.tags[f]; written || f == nil {
		w.put(tag)
		return
	}
	w.put(tagNewFilter, int64(f.Op), int64(len(f.Children)))
	for _, child := range f.Children {
		w.filter(child)
	}
	w.put(int64(f.Column), int64(len(f.Spans)))
	for _, span := range f.Spans {
		w.put(int64(span.First), int64(span.Last))
	}
	w.put(int64(len(f.Terms)))
	for _, term := range f.Terms {
		w.put(int64(term.Column), term.Factor)
	}
	w.put(f.Bound)
	w.tags[f] = int64(tagFirstShared + len(w.tags))
}

func (w *scanWriter) key(k *Key) {
	w.put(int64(k.Groups), int64(k.Column), int64(len(k.Bands)))
	for _, band := range k.Bands {
		w.put(int64(band.First), int64(band.Last), int64(band.Group), int64(band.Width))
	}
	w.put(int64(len(k.Cases)))
	for _, c := range k.Cases {
		w.filter(c.When)
		w.put(int64(c.Group))
	}
}

// UnmarshalBinary reads what MarshalBinary wrote. Check checks its meaning.
func (s *Scan) UnmarshalBinary(data []byte) error {
	r := &scanReader{reader: reader{rest: data}}
	if format := r.signed(); format != scanFormatVarints {
		return fmt.Errorf("read scan: unknown format %d", format)
	}
	scan := Scan{
		Days:     day.Range{First: day.Day(r.signed()), Last: day.Day(r.signed())},
		Where:    r.filter(),
		Keys:     list(r, r.key),
		Measures: list(r, r.measure),
		Gates:    r.signed(),
	}
	for range 2 {
		r.failed = r.signed() != 0 || r.failed
	}
	scan.Jitter, scan.ProgramBytes, scan.Instructions = time.Duration(r.signed()), r.signed(), int(r.signed())
	if r.failed || len(r.rest) > 0 {
		return fmt.Errorf("read scan: %w", column.ErrDamaged)
	}
	*s = scan
	return nil
}

type scanReader struct {
	reader
	filters []*Filter
	depth   int
}

func (r *scanReader) signed() int64 {
	zigzag := r.varint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *scanReader) code() uint32 { return uint32(r.signed()) }

// list reads a length and that many items. It allocates only for items that are there.
func list[Item any](r *scanReader, read func() Item) (items []Item) {
	for left := r.signed(); left > 0 && !r.failed; left-- {
		items = append(items, read())
	}
	return items
}

func (r *scanReader) filter() *Filter {
	switch tag := r.signed(); {
	case tag == tagNoFilter:
		return nil
	case tag >= tagFirstShared && tag-tagFirstShared < int64(len(r.filters)):
		return r.filters[tag-tagFirstShared]
	case tag != tagNewFilter || r.depth == MaxFilterDepth:
		r.failed = true
		return nil
	}
	r.depth++
	f := &Filter{
		Op:       Op(r.signed()),
		Children: list(r, r.filter),
		Column:   int(r.signed()),
		Spans:    list(r, func() Span { return Span{r.code(), r.code()} }),
		Terms:    list(r, func() Term { return Term{int(r.signed()), r.signed()} }),
		Bound:    r.signed(),
	}
	r.depth--
	r.filters = append(r.filters, f)
	return f
}

func (r *scanReader) key() Key {
	return Key{
		Groups: int(r.signed()),
		Column: int(r.signed()),
		Bands:  list(r, func() Band { return Band{r.code(), r.code(), r.code(), r.code()} }),
		Cases:  list(r, func() Case { return Case{r.filter(), r.code()} }),
	}
}

func (r *scanReader) measure() Measure {
	m := Measure{Kind: Kind(r.signed()), Where: r.filter(), Column: int(r.signed())}
	if r.signed() != 0 {
		bins := r.key()
		m.Bins = &bins
	}
	return m
}
