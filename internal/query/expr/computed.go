package expr

import (
	"crypto/sha256"
	"iter"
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

// Has reports whether a ComputedSet has a value.
func (c *Computed) Has(v Value) bool {
	_, found := slices.BinarySearchFunc(c.node.Set, v, Compare)
	return found
}

// OnlyOn tells a ComputedFunction that it gives NULL for any value outside a ComputedSet.
func (c *Computed) OnlyOn(set *Computed) { c.node.Function.onlyOn = &set.node }

// Results returns all that such a function gives, if they are whole numbers.
func (c *Computed) Results() (results []Value, found bool) {
	if c.node.Op != Apply || c.node.Function.onlyOn == nil || !c.node.Type.isWhole() {
		return nil, false
	}
	for _, argument := range c.node.Function.onlyOn.Set {
		results = append(results, c.node.Function.apply(argument, Null))
	}
	return results, true
}

// Exceptions returns some values of n's only variable, ascending, such that n has one result for all of its others apart from NULL.
// It returns false unless n reads that variable only through sets and ComputedFunctions.
func (n *Node) Exceptions() (values []Value, found bool) {
	switch {
	case n.Op == Constant:
		return nil, true
	case n.Op == Variable || n.Rounds:
		return nil, false
	case n.Args[0].Op != Variable:
	case n.Op == In || n.Op == IsNull:
		return n.Set, true
	case n.Op == Apply && n.Function.onlyOn != nil:
		return n.Function.onlyOn.Set, true
	}
	for _, arg := range n.Args {
		own, found := arg.Exceptions()
		if !found {
			return nil, false
		} else if values == nil {
			values = own
		} else if own != nil {
			values = slices.Concat(values, own)
			slices.SortFunc(values, Compare)
			values = slices.Compact(values)
		}
	}
	return values, true
}

// Runs yields the stretches into which some Exceptions cut the whole numbers from first to last. Each has one of them, or none.
func Runs(exceptions []Value, first, last int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		from, _ := slices.BinarySearchFunc(exceptions, Whole(first), Compare)
		for _, value := range exceptions[from:] {
			number := value.Int()
			if Compare(value, Whole(last)) > 0 {
				break
			} else if Compare(value, Whole(number)) != 0 {
				continue
			} else if number > first && !yield(first, number-1) || !yield(number, number) {
				return
			}
			first = number + 1
		}
		if first <= last {
			yield(first, last)
		}
	}
}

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

// ReadValue parses one text of a public column of any type but Numeric.
func ReadValue(text string, t Type) Value {
	switch {
	case text == "":
		return Null
	case t == Text:
		return String(text)
	}
	return spellings[t].read.apply(String(text), Null)
}

// ReadColumn parses the texts of a public column, of which the empty one is NULL. It also returns a variable that can hold them.
func ReadColumn(texts []string, t Type) (values []Value, variable *Node) {
	values, places := make([]Value, len(texts)), []int{}
	for i, text := range texts {
		if t == Numeric && text != "" {
			var own int
			values[i], own = parseNumber(text)
			places = append(places, own)
		} else {
			values[i] = ReadValue(text, t)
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
