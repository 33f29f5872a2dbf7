package pgcatalog

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A value of a type that expr lacks is held as the text that shows it, and expr must not take it for a text. It may be passed on,
// and tested for NULL. Arrays are compared by their elements. Any other use is refused once it meets a value, since tools' queries
// do much with columns that are always NULL here.

// isOpaque reports whether a type is held as text, and does not compare as that does.
func isOpaque(kind uint32) bool {
	return kind != 0 && classOf(kind) == expr.Text && !slices.Contains([]string{"S", "Z"}, types()[kind].category)
}

var comparisons = []string{"=", "<>", "<", "<=", ">", ">=", "in", "is distinct from"}

// forExpr returns the arguments of an operator or a function of expr's, in forms that it computes with rightly.
func (m *machine) forExpr(e *syntax.Expr, args []term) []term {
	at := slices.IndexFunc(args, func(t term) bool { return isOpaque(t.kind) })
	if at < 0 || e.Kind == syntax.Case || e.Text == "coalesce" || e.Text == "is null" {
		return args
	}
	kind := args[at].kind
	isComparison := e.Kind == syntax.Operator && slices.Contains(comparisons, e.Text)
	for i, arg := range args {
		if isLiteral(arg) && elementOf(kind) != 0 {
			arg = m.converted(arg, kind)
		}
		switch f := m.bind(arg); {
		case e.Text == "nullif" && elementOf(kind) != 0: // equal arrays have the same text
			args[i] = arg
		case isComparison && areComparable(f.kind, kind) && (elementOf(kind) != 0 || !slices.ContainsFunc(args, isLiteral)):
			args[i] = m.sortKey(f, e.Offset)
		case isOpaque(f.kind) || isComparison && !isLiteral(arg):
			args[i] = m.refusing(f, kind, e.Offset)
		}
	}
	return args
}

func isLiteral(t term) bool { return t.Kind == syntax.String }

func areComparable(a, b uint32) bool {
	return a == b || elementOf(a) != 0 && elementOf(b) != 0 && classOf(elementOf(a)) == classOf(elementOf(b))
}

// refusing returns a term that is refused unless it is NULL.
func (m *machine) refusing(f formula, kind uint32, offset int) term {
	return m.applied(offset, known(f.kind), []formula{f}, func([]expr.Value) expr.Value {
		refuseType(kind, offset)
		return expr.Null
	})
}

func refuseType(kind uint32, offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "the catalog cannot do this with a value of type %s: use a text, or an array's elements", types()[kind].written)
}

// ordered returns a formula that sorts as the values of another do.
func (m *machine) ordered(f formula) formula {
	if !isOpaque(f.kind) {
		return f
	}
	key := m.bind(m.sortKey(f, syntax.Nowhere))
	key.reads = f.reads
	return key
}

// sortKey returns a text that sorts as an opaque value does.
func (m *machine) sortKey(f formula, offset int) term {
	element := elementOf(f.kind)
	return m.applied(offset, pgtype.TextOID, []formula{f}, func(v []expr.Value) expr.Value {
		if f.kind == pgtype.TimestamptzOID { // all of which have one time of day and one zone
			return v[0]
		} else if element == 0 || isOpaque(element) {
			refuseType(f.kind, offset)
		}
		var keys []string
		for _, item := range m.elements(v[0], f.kind) {
			keys = append(keys, keyOfElement(item, classOf(element)))
		}
		return m.join(keys, "")
	})
}

// keyOfElement puts NULL last. No key starts with another.
func keyOfElement(v expr.Value, class expr.Type) string {
	const sign = 1 << 63
	switch {
	case v.IsNull():
		return "n"
	case class == expr.Text:
		return "a" + strings.ReplaceAll(v.Text(), "\x01", "\x01\x02") + "\x01\x01"
	case class == expr.Boolean:
		return "a" + fmt.Sprint(v.IsTrue())
	case class != expr.Numeric && class != expr.Float:
		return fmt.Sprintf("a%016x", uint64(v.Int())^sign)
	case v.Float() < 0:
		return fmt.Sprintf("a%016x", ^math.Float64bits(v.Float()))
	}
	return fmt.Sprintf("a%016x", math.Float64bits(v.Float())|sign)
}

// converted casts a value to an opaque type. An array gets the one spelling that its elements have.
func (m *machine) converted(value term, to uint32) term {
	f := m.bind(value)
	return m.applied(value.Offset, to, []formula{f}, func(v []expr.Value) expr.Value {
		switch element := elementOf(to); {
		case f.kind == to || classOf(f.kind) <= expr.Text && (to == pgtype.JSONOID || isVector(to)):
			return v[0]
		case element == 0 || isOpaque(element) && v[0].Text() != "{}":
			refuseType(to, value.Offset)
		}
		return m.array(m.elements(v[0], to), elementOf(to))
	})
}
