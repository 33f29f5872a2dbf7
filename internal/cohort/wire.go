package cohort

import (
	"encoding/binary"
	"fmt"

	"ration/internal/column"
	"ration/internal/scan"
)

// programFormatRecords is the first format of a Program: this number, and then records. A record is a tag and the
// fields of one Expr or Node, or last of the Program, all as varints, with a length before each list.
//
// A record names an earlier one of a type by counting from 1, and 0 is nil. Equal records are
// written once, so in a decoded program, equal expressions and equal nodes are the same pointer.
const programFormatRecords = 1

const (
	tagExpr = iota
	tagNode
	tagProgram
)

// MarshalBinary encodes a program that Check accepts. Equal programs give the same bytes.
func (p *Program) MarshalBinary() ([]byte, error) {
	w := &writer{data: record(nil).put(programFormatRecords), byPointer: map[any]int64{}, byBytes: map[string]int64{}}
	last := record(nil).put(tagProgram, w.node(p.Root)).list(each(p.Anchors, w.node)).put(int64(len(p.Columns)))
	for _, c := range p.Columns {
		last = last.put(w.expr(c.Value), int64(c.Size), truth(c.Listed))
	}
	l := p.Limits
	last = last.put(w.expr(p.Day)).scan(p.Scan).put(int64(l.RowsPerDay), int64(l.Days), int64(l.Groups), int64(l.RowsPerGroup), int64(l.Rows))
	return append(w.data, last...), nil
}

type record []byte

func (r record) put(values ...int64) record {
	for _, value := range values {
		r = binary.AppendVarint(r, value)
	}
	return r
}

func (r record) list(values []int64) record { return r.put(int64(len(values))).put(values...) }

func (r record) scan(s *scan.Scan) record {
	data, _ := s.MarshalBinary() // it cannot fail
	return append(r.put(int64(len(data))), data...)
}

// rows appends what decides which stored rows a Read yields.
func (r record) rows(n *Node) record {
	return r.put(int64(n.Table)).scan(&scan.Scan{Days: n.Days, Where: n.Stored})
}

type writer struct {
	data      record
	counts    [tagProgram]int64
	byPointer map[any]int64
	byBytes   map[string]int64
}

// add writes a record unless an equal one is there, and returns its number.
func (w *writer) add(tag int64, pointer any, fields record) int64 {
	fields = append(record(nil).put(tag), fields...)
	if w.byBytes[string(fields)] == 0 {
		w.counts[tag]++
		w.data, w.byBytes[string(fields)] = append(w.data, fields...), w.counts[tag]
	}
	w.byPointer[pointer] = w.byBytes[string(fields)]
	return w.byPointer[pointer]
}

func (w *writer) expr(e *Expr) int64 {
	if number := w.byPointer[e]; number != 0 || e == nil {
		return number
	}
	r := record(nil).put(int64(e.Kind)).list(each(e.Args, w.expr)).put(e.Value, int64(len(e.Spans)))
	for _, span := range e.Spans {
		r = r.put(span.First, span.Last-span.First, span.Value)
	}
	return w.add(tagExpr, e, r)
}

func (w *writer) node(n *Node) int64 {
	if number := w.byPointer[n]; number != 0 || n == nil {
		return number
	}
	r := record(nil).put(int64(n.Op)).list(each(n.Inputs, w.node))
	if n.Op == Read {
		return w.add(tagNode, n, r.rows(n).list(each(n.Columns, func(c int) int64 { return int64(c) })))
	}
	r = r.put(w.expr(n.Where)).list(each(n.Values, w.expr)).put(int64(len(n.Order)))
	for _, s := range n.Order {
		r = r.put(w.expr(s.Value), truth(s.Descending), truth(s.NullsLast))
	}
	r = r.put(int64(len(n.Aggregates)))
	for _, a := range n.Aggregates {
		r = r.put(int64(a.Function), w.expr(a.Value), int64(a.Frame.From), int64(a.Frame.To), truth(a.Frame.Peers))
	}
	r = r.put(int64(n.Count), int64(len(n.Public)))
	for _, row := range n.Public {
		r = r.list(row)
	}
	return w.add(tagNode, n, r)
}

// UnmarshalBinary reads what MarshalBinary wrote. Check checks its meaning.
func (p *Program) UnmarshalBinary(data []byte) error {
	r := &decoder{rest: data, exprs: []*Expr{nil}, nodes: []*Node{nil}}
	if format := r.number(); format != programFormatRecords {
		return fmt.Errorf("read program: unknown format %d", format)
	}
	tag := r.number()
	for ; !r.failed && (tag == tagExpr || tag == tagNode); tag = r.number() {
		if tag == tagExpr {
			r.exprs = append(r.exprs, &Expr{Kind(r.number()), list(r, r.expr), r.number(), list(r, r.span)})
		} else {
			r.nodes = append(r.nodes, r.newNode())
		}
		r.failed = r.failed || len(r.exprs)+len(r.nodes) > maxTerms+maxNodes
	}
	program := Program{
		Root:    r.node(),
		Anchors: list(r, r.node),
		Columns: list(r, func() Column { return Column{r.expr(), uint32(r.number()), r.flag()} }),
		Day:     r.expr(),
		Scan:    r.scan(),
		Limits:  Limits{r.small(), r.small(), r.small(), r.small(), r.small()},
	}
	if r.failed || tag != tagProgram || len(r.rest) > 0 {
		return fmt.Errorf("read program: %w", column.ErrDamaged)
	}
	*p = program
	return nil
}

// decoder consumes bytes, and yields zeros once they have run out.
type decoder struct {
	rest   []byte
	failed bool
	exprs  []*Expr
	nodes  []*Node
}

func (r *decoder) number() int64 {
	value, size := binary.Varint(r.rest)
	r.failed, r.rest = r.failed || size <= 0, r.rest[max(size, 0):]
	return value
}

func (r *decoder) small() int  { return int(r.number()) }
func (r *decoder) flag() bool  { return r.number() != 0 }
func (r *decoder) expr() *Expr { return earlier(r, r.exprs) }
func (r *decoder) node() *Node { return earlier(r, r.nodes) }

func (r *decoder) span() Span {
	first := r.number()
	return Span{first, first + r.number(), r.number()}
}

func (r *decoder) scan() *scan.Scan {
	spec, size := &scan.Scan{}, r.number()
	if size < 0 || size > int64(len(r.rest)) || spec.UnmarshalBinary(r.rest[:size]) != nil {
		r.failed, size = true, 0
	}
	r.rest = r.rest[size:]
	return spec
}

func (r *decoder) newNode() *Node {
	n := &Node{Op: Operator(r.number()), Inputs: list(r, r.node)}
	if n.Op == Read {
		n.Table = r.small()
		spec := r.scan()
		n.Days, n.Stored, n.Columns = spec.Days, spec.Where, list(r, r.small)
		return n
	}
	n.Where, n.Values = r.expr(), list(r, r.expr)
	n.Order = list(r, func() Sort { return Sort{r.expr(), r.flag(), r.flag()} })
	n.Aggregates = list(r, func() Aggregate {
		return Aggregate{Function(r.number()), r.expr(), Frame{r.small(), r.small(), r.flag()}}
	})
	n.Count, n.Public = r.small(), list(r, func() []int64 { return list(r, r.number) })
	return n
}

func earlier[Item any](r *decoder, items []*Item) *Item {
	number := r.number()
	if number < 0 || number >= int64(len(items)) {
		r.failed = true
		return nil
	}
	return items[number]
}

// list reads a length and that many items. It allocates only for items that are there.
func list[Item any](r *decoder, read func() Item) (items []Item) {
	for left := r.number(); left > 0 && !r.failed; left-- {
		items = append(items, read())
	}
	return items
}

// each returns what convert makes of each item.
func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
