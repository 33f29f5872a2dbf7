package expr

import (
	"crypto/sha256"
	"slices"
	"sync"

	"ration/internal/query/syntax"
)

// Computed is what a public table gave: a constant, a set to test a value against, or a function of one value.
// It is the Bound of a part of the kind syntax.Computed, and is immutable.
type Computed struct {
	// Name is the same only for two that give the same values.
	Name      string
	Timestamp bool
	node      Node // without its argument
}

// IsTimestamp reports whether PostgreSQL gives its values that type.
func (c *Computed) IsTimestamp() bool { return c.Timestamp }

// Of returns an expression that applies c to its argument. A constant takes none.
func (c *Computed) Of(offset int, args ...*syntax.Expr) *syntax.Expr {
	return &syntax.Expr{Kind: syntax.Computed, Offset: offset, Args: args, Bound: c}
}

// ComputedValue returns a constant with the type of another expression.
func ComputedValue(v Value, like *Node) *Computed {
	return &Computed{Name: string(v.Append([]byte{byte(like.Type), byte(like.places)})), node: *withPlaces(NewConstant(v, like.Type, 0), like.places)}
}

// ComputedSet returns the test for being in a set, which ascends and has no NULL.
func ComputedSet(set []Value) *Computed {
	c := &Computed{Name: Digest(set), node: Node{Op: In, Type: Boolean, Set: set}}
	if len(set) > shortSet {
		c.node.setDigest = c.Name
	}
	return c
}

// ComputedFunction returns a function whose results are NULL, or values of a variable. It gives NULL for NULL.
func ComputedFunction(name string, results *Node, of func(Value) Value) *Computed {
	function, digest := unary(of, nil), sha256.Sum256([]byte(name))
	function.results, function.name = results, string(digest[:])
	return &Computed{Name: function.name, node: Node{Op: Apply, Type: results.Type, Function: function, places: results.places}}
}

// Spanning tells a ComputedFunction how to find a range that holds all its results.
func (c *Computed) Spanning(span func() Range) { c.node.Function.span = sync.OnceValue(span) }

// Span returns that range, if n applies such a function.
func (n *Node) Span() (_ Range, known bool) {
	if n.Op != Apply || n.Function.span == nil {
		return Range{}, false
	}
	return n.Function.span(), true
}

// Name stands for n's long set, or for a function that was made for its query. It is empty if n has neither.
func (n *Node) Name() string {
	if n.Op == Apply {
		return n.Function.name
	}
	return n.setDigest
}

func (b Binder) computed(e *syntax.Expr) *Node {
	n := e.Bound.(*Computed).node
	if n.Offset = e.Offset; n.Op == Constant {
		return &n
	}
	n.Args = b.all(e.Args)
	return build(n)
}

// ReadColumn parses the texts of a public column, of which the empty one is NULL. It also returns a variable that can hold them.
func ReadColumn(texts []string, t Type) (values []Value, variable *Node) {
	values, places := make([]Value, len(texts)), []int{}
	for i, text := range texts {
		switch {
		case text == "":
		case t == Text:
			values[i] = String(text)
		case t == Numeric:
			var own int
			values[i], own = parseNumber(text)
			places = append(places, own)
		default:
			values[i] = spellings[t].read.apply(String(text), Null)
		}
	}
	variable = NewVariable(0, t, 0, syntax.Nowhere)
	if places = slices.Compact(places); len(places) == 1 {
		variable.places = places[0]
	} else if len(places) > 1 {
		variable.places = unknownPlaces
	}
	for _, v := range values {
		variable.widen(v.terms(), TextWidth(v.text), v.reach())
	}
	return values, variable
}

func (n *Node) widen(t terms, width int, reach float64) {
	n.terms, n.Width, n.reach = terms{max(n.terms.above, t.above), max(n.terms.below, t.below)}, max(n.Width, width), max(n.reach, reach)
}

// Common returns a variable that can hold the value of any of the nodes, as a column of a UNION must. It refuses types that do not mix.
func Common(nodes ...*Node) *Node {
	nodes = slices.Clone(nodes)
	variable, first := NewVariable(0, unify(nodes), 0, nodes[0].Offset), true
	for _, n := range nodes {
		if n.Op == Constant && n.Value.IsNull() {
			continue
		}
		if first {
			variable.places, first = n.places, false
		} else if n.places != variable.places {
			variable.places = unknownPlaces
		}
		variable.widen(n.terms, n.Width, n.reach)
	}
	return variable
}
