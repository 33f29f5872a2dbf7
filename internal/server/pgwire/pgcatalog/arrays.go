package pgcatalog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// An array is held as its text, such as {1,2}, and has one dimension. A vector is written 1 2, and its subscripts start at 0.

var (
	needsQuotes  = regexp.MustCompile(`(?i)^$|^null$|[\s"\\{},]`)
	arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

func (m *machine) array(elements []expr.Value, kind uint32) expr.Value {
	texts := make([]string, len(elements))
	for i, v := range elements {
		if texts[i] = "NULL"; v.IsNull() {
			continue
		}
		if texts[i] = m.text(v, kind); needsQuotes.MatchString(texts[i]) {
			texts[i] = `"` + arrayEscapes.Replace(texts[i]) + `"`
		}
	}
	return expr.String("{" + m.join(texts, ",").Text() + "}")
}

// join is the only way in which a text grows.
func (m *machine) join(texts []string, separator string) expr.Value {
	bytes := 0
	for _, text := range texts {
		bytes += len(text) + len(separator)
	}
	checkLength(bytes)
	m.spend(1 + bytes/16)
	return expr.String(strings.Join(texts, separator))
}

// elements returns none for NULL.
func (m *machine) elements(array expr.Value, kind uint32) (values []expr.Value) {
	if array.IsNull() {
		return nil
	}
	text := array.Text()
	if m.spend(10 * len(text)); isVector(kind) {
		text = "{" + strings.ReplaceAll(text, " ", ",") + "}"
	}
	tokens, ok := syntax.ArrayElements(syntax.Token{Kind: syntax.TextToken, Text: text})
	if !ok {
		syntax.Refuse(syntax.WrongType, syntax.Nowhere, "malformed array literal: %.80q", text)
	}
	values = make([]expr.Value, len(tokens))
	for i, token := range tokens {
		if token.Kind == syntax.TextToken {
			values[i] = m.read(token.Text, elementOf(kind))
		}
	}
	return values
}

func firstSubscript(kind uint32) int64 {
	if isVector(kind) {
		return 0
	}
	return 1
}

// compileArray gives a quoted text the type of an array of some elements.
func (m *machine) compileArray(e *syntax.Expr, in *scope, element uint32) formula {
	f := m.compile(e, in)
	if f.kind == untyped {
		f.kind = arrayOf(known(element))
	} else if elementOf(f.kind) == 0 {
		syntax.Refuse(syntax.WrongType, e.Offset, "this must be an array")
	}
	return f
}

// arrayCall returns no term unless a call makes an array or takes one.
func (m *machine) arrayCall(e *syntax.Expr, in *scope) term {
	switch {
	case e.Text == "array":
		items, kind := m.compileAll(e.Args, in), uint32(pgtype.TextOID)
		if at := slices.IndexFunc(items, func(f formula) bool { return f.kind != untyped }); at >= 0 {
			kind = items[at].kind
		}
		for _, item := range items {
			if classOf(kind).IsNumber() && classOf(item.kind).IsNumber() && classOf(item.kind) > classOf(kind) {
				kind = item.kind
			}
		}
		if elementOf(kind) != 0 {
			syntax.Refuse(syntax.Unsupported, e.Offset, "an array has one dimension here: join arrays with ||")
		}
		for i := range items {
			items[i].node = expr.Coerce(items[i].node, classOf(kind))
		}
		return m.closure(e.Offset, arrayOf(kind), func() expr.Value { return m.array(m.values(items), kind) })
	case (e.Text == "any" || e.Text == "all") && len(e.Args) == 3:
		var tested uint32
		if e.Args[1].Kind == syntax.String {
			tested = m.compile(e.Args[0], in).kind
		}
		array := m.compileArray(e.Args[1], in, tested)
		return m.quantified(e.Args[0], e.Args[2].Text, e.Text == "all", elementOf(array.kind), in, func() []expr.Value {
			if v := m.value(array); !v.IsNull() {
				return m.elements(v, array.kind)
			}
			return []expr.Value{expr.Null}
		})
	case arrayFunctions[e.Text].of == nil:
		return term{}
	}
	f := arrayFunctions[e.Text]
	if len(e.Args) != 1+min(1, int(f.second)) {
		refuseCall(e)
	}
	args := []formula{m.compileArray(e.Args[0], in, untyped)}
	kind := args[0].kind
	like := map[uint32]uint32{itsElement: elementOf(kind), itself: kind}
	if f.second != 0 {
		args = append(args, m.compileAs(e.Args[1], in, cmp.Or(like[f.second], f.second)))
	}
	return m.applied(e.Offset, cmp.Or(like[f.result], f.result), args, func(v []expr.Value) expr.Value {
		return f.of(list{m, m.elements(v[0], kind), elementOf(kind), firstSubscript(kind)}, v[len(v)-1])
	})
}

// A list is an array that has been read.
type list struct {
	*machine
	items []expr.Value
	kind  uint32 // of each
	first int64  // subscript
}

// bound returns NULL unless the list has items in a dimension.
func (l list) bound(dimension expr.Value, bound int64) expr.Value {
	if len(l.items) == 0 || dimension.Int() != 1 {
		return expr.Null
	}
	return expr.Whole(bound)
}

// These stand for types in arrayFunctions.
const itself, itsElement = 1, 2

// arrayFunctions take an array, and perhaps a second argument.
var arrayFunctions = map[string]struct {
	second, result uint32
	of             func(l list, second expr.Value) expr.Value
}{
	"[]": {pgtype.Int8OID, itsElement, func(l list, subscript expr.Value) expr.Value {
		if at := subscript.Int() - l.first; at >= 0 && at < int64(len(l.items)) {
			return l.items[at]
		}
		return expr.Null
	}},
	"cardinality":  {0, pgtype.Int4OID, func(l list, _ expr.Value) expr.Value { return expr.Whole(int64(len(l.items))) }},
	"array_length": {pgtype.Int8OID, pgtype.Int4OID, func(l list, d expr.Value) expr.Value { return l.bound(d, int64(len(l.items))) }},
	"array_lower":  {pgtype.Int8OID, pgtype.Int4OID, func(l list, d expr.Value) expr.Value { return l.bound(d, l.first) }},
	"array_upper":  {pgtype.Int8OID, pgtype.Int4OID, func(l list, d expr.Value) expr.Value { return l.bound(d, l.first+int64(len(l.items))-1) }},
	"array_position": {itsElement, pgtype.Int4OID, func(l list, sought expr.Value) expr.Value {
		if at := slices.Index(l.items, sought); at >= 0 {
			return expr.Whole(l.first + int64(at))
		}
		return expr.Null
	}},
	"array_remove": {itsElement, itself, func(l list, gone expr.Value) expr.Value {
		return l.array(slices.DeleteFunc(l.items, func(v expr.Value) bool { return v == gone }), l.kind)
	}},
	"array_to_string": {pgtype.TextOID, pgtype.TextOID, func(l list, separator expr.Value) expr.Value {
		return l.join(l.texts(l.items, func(int) uint32 { return l.kind }), separator.Text())
	}},
}

// texts returns those of the values that are not NULL.
func (m *machine) texts(values []expr.Value, kindAt func(int) uint32) (texts []string) {
	for i, v := range values {
		if !v.IsNull() {
			texts = append(texts, m.text(v, kindAt(i)))
		}
	}
	return texts
}

// concatenation compiles ||, of texts or of arrays.
func (m *machine) concatenation(e *syntax.Expr, in *scope) term {
	sides := m.compileAll(e.Args, in)
	element := cmp.Or(elementOf(sides[0].kind), elementOf(sides[1].kind))
	if element == 0 {
		return m.applied(e.Offset, pgtype.TextOID, sides, func(v []expr.Value) expr.Value {
			texts := m.texts(v, func(i int) uint32 { return sides[i].kind })
			for i, side := range sides {
				if side.kind == pgtype.BoolOID {
					texts[i] = map[string]string{"t": "true", "f": "false"}[texts[i]]
				}
			}
			return m.join(texts, "")
		})
	}
	for i, side := range sides {
		if side.kind == untyped {
			sides[i].kind = arrayOf(element)
		} else {
			expr.Coerce(variable(0, cmp.Or(elementOf(side.kind), side.kind)), classOf(element))
		}
	}
	return m.closure(e.Offset, arrayOf(element), func() expr.Value {
		var all []expr.Value
		values := m.values(sides)
		for i, side := range sides {
			if elementOf(side.kind) == 0 {
				all = append(all, values[i])
			} else {
				all = append(all, m.elements(values[i], side.kind)...)
			}
		}
		if all == nil && values[0].IsNull() && values[1].IsNull() {
			return expr.Null
		}
		return m.array(all, element)
	})
}
