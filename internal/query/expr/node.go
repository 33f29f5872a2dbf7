// Package expr gives SQL expressions PostgreSQL's types and meanings. An
// expression can be evaluated at a point, or bounded over ranges of its
// variables. Neither can fail: what would be an error, such as a division by
// zero, is NULL.
package expr

import "slices"

// Type is a Node's SQL type. Each type of number converts to the later ones.
type Type uint8

// The types. Untyped is that of NULL and of quoted literals until they are used.
const (
	Untyped Type = iota
	Boolean
	Text
	Date
	Integer
	Bigint
	Numeric
	Float
)

// IsNumber reports whether t is a type of number.
func (t Type) IsNumber() bool { return t >= Integer }

func (t Type) isWhole() bool { return t == Integer || t == Bigint }

func (t Type) String() string {
	return [...]string{"text", "boolean", "text", "date", "integer", "bigint", "numeric", "double precision"}[t]
}

// Op says how a Node is evaluated.
type Op uint8

// The operations. All other syntax is reduced to these.
const (
	Constant Op = iota // Value
	Variable           // the variable numbered Reads
	And
	Or
	IsNull
	In    // Args[0] is one of Set
	Case  // condition, result, condition, result, ..., and the ELSE result
	Apply // Function of one or two Args, or NULL if any is NULL
)

// Values of Node.Reads that are not a variable's number.
const (
	NoVariable    = -1
	ManyVariables = -2
)

// unknownPlaces marks a numeric whose number of decimal places can vary.
const unknownPlaces = -1

// Node is an immutable, typed expression whose constant parts are evaluated.
// Subexpressions may be shared.
type Node struct {
	Op       Op
	Type     Type
	Args     []*Node
	Value    Value
	Set      []Value // ascending, without NULL
	Function *Function

	Reads  int // the only variable that it reads, NoVariable or ManyVariables
	Size   int // the work of one evaluation, with shared parts counted each time
	Offset int // in the query's text

	// Width bounds the bytes of a text, as JSON writes it. It is 0 for other types.
	Width int

	// Rounds is set unless every part that is not a float is known to be exact: see Recheck.
	Rounds bool
	// eitherWay marks a comparison that picks one of its two sides, so that a tie needs no proof.
	eitherWay bool
	// Folded is what rounding did to the constant parts.
	Folded     Doubt
	terms      terms
	truth      *Range  // of a constant, if that is not Value
	preciseSet []Value // Set with every digit, if that differs
	// reach is the size to which constants and declared values can take a number or a date. Totals and a row's day count as 0.
	reach     float64
	usesTwins bool // see twin.go

	places    int    // that PostgreSQL would print
	setDigest string // stands for Set, if that is long
	folding   int    // the work of evaluating constant parts that no Binder has counted yet
}

// NewVariable returns a reference to a variable. A Numeric is printed with the
// given number of decimal places, which is negative if it can vary.
func NewVariable(number int, t Type, places, offset int) *Node {
	return &Node{Op: Variable, Type: t, Reads: number, Size: 1, Offset: offset, places: places, terms: small}
}

// NewTextVariable returns a reference to a variable whose values have at most this TextWidth.
func NewTextVariable(number, width, offset int) *Node {
	return &Node{Op: Variable, Type: Text, Reads: number, Size: 1, Offset: offset, Width: width}
}

// NewConstant returns a literal.
func NewConstant(v Value, t Type, offset int) *Node {
	return &Node{Type: t, Value: v, Reads: NoVariable, Size: 1 + len(v.text)/8, Offset: offset, Width: TextWidth(v.text), terms: v.terms(), reach: v.reach()}
}

// Places returns the decimal places with which PostgreSQL would print n, or a negative number if they can vary.
func (n *Node) Places() int { return n.places }

// StandIn returns a variable that can take n's place.
func (n *Node) StandIn(number int) *Node {
	variable := NewVariable(number, n.Type, n.places, n.Offset)
	variable.Width, variable.Rounds, variable.terms, variable.Folded.Long = n.Width, n.Rounds, n.terms, n.Folded.Long
	variable.reach = n.reach
	return variable
}

func apply(f *Function, t Type, args ...*Node) *Node {
	return build(Node{Op: Apply, Type: t, Function: f, Args: args, Offset: args[0].Offset})
}

func logic(op Op, args ...*Node) *Node {
	return build(Node{Op: op, Type: Boolean, Args: args, Offset: args[0].Offset})
}

// mostWork is beyond every allowance. A function that uses its argument twice doubles the work, which must not overflow.
const mostWork = 1 << 24

// build completes a node that has arguments, and simplifies it.
func build(n Node) *Node {
	folding, doubt := 0, Doubt{Wrong: n.Folded.Wrong, needsTwin: n.Folded.needsTwin}
	for _, arg := range n.Args {
		folding, arg.folding = folding+arg.folding, 0
		doubt, n.usesTwins = doubt.and(arg.Folded), n.usesTwins || arg.usesTwins
	}
	n.reach = reachOf(&n)
	doubt.needsTwin = doubt.needsTwin || n.needsTwin()
	n.Folded = Doubt{}
	built := simplified(n)
	if doubt != (Doubt{}) {
		doubted := *built
		doubted.Folded = doubt.and(built.Folded)
		built = &doubted
	}
	built.folding, built.usesTwins = built.folding+folding, n.usesTwins
	checkSize(built.folding, n.Offset)
	return built
}

func simplified(n Node) *Node {
	if n.Op == Case {
		if n.Args = reachable(n.Args); len(n.Args) == 1 {
			return n.Args[0].retyped(n.Type)
		}
	}
	n.Reads, n.Size = NoVariable, 1
	for _, arg := range n.Args {
		if n.Size, n.Offset = n.Size+arg.Size, min(n.Offset, arg.Offset); arg.Op == Constant {
			if n.Op == Apply && arg.Value.IsNull() || n.Op == And && arg.Value == Bool(false) || n.Op == Or && arg.Value.IsTrue() {
				return NewConstant(arg.Value, n.Type, n.Offset)
			}
		} else if n.Reads == NoVariable {
			n.Reads = arg.Reads
		} else if n.Reads != arg.Reads {
			n.Reads = ManyVariables
		}
	}
	n.Width = n.width()
	n.Size += n.extraSteps()
	checkSize(n.Size, n.Offset)
	if n.noteRounding(); n.Reads == NoVariable {
		folded := n.folded()
		folded.places, folded.folding = n.places, n.Size-len(n.Args)-1
		return folded
	}
	return &n
}

// reachable drops the arms of a CASE that constant conditions rule out.
func reachable(arms []*Node) []*Node {
	kept := make([]*Node, 0, len(arms))
	for ; len(arms) > 1; arms = arms[2:] {
		if arms[0].Op != Constant {
			kept = append(kept, arms[:2]...)
		} else if arms[0].Value.IsTrue() {
			return append(kept, arms[1])
		}
	}
	return append(kept, arms[0])
}

func (n *Node) retyped(t Type) *Node {
	if n.Type == t {
		return n
	}
	changed := *n
	changed.Type = t
	return &changed
}

// Equal reports whether two expressions compute the same thing in the same
// way. Either may be nil.
func Equal(a, b *Node) bool {
	return a == b || a != nil && b != nil && a.Size == b.Size && a.Op == b.Op && a.Reads == b.Reads && a.Value == b.Value &&
		a.Name() == b.Name() && (a.Name() != "" || a.Function == b.Function && slices.Equal(a.Set, b.Set)) &&
		slices.EqualFunc(a.Args, b.Args, Equal)
}

// Find returns the first subexpression, outermost first, that matches, or nil.
func (n *Node) Find(matches func(*Node) bool) *Node {
	if matches(n) {
		return n
	}
	for _, arg := range n.Args {
		if found := arg.Find(matches); found != nil {
			return found
		}
	}
	return nil
}

// Rewrite replaces each outermost subexpression for which replace is not nil.
func (n *Node) Rewrite(replace func(*Node) *Node) *Node {
	if replacement := replace(n); replacement != nil {
		return replacement
	}
	if len(n.Args) == 0 {
		return n
	}
	changed := *n
	changed.Args = make([]*Node, len(n.Args))
	for i, arg := range n.Args {
		changed.Args[i] = arg.Rewrite(replace)
	}
	return build(changed)
}

// IsChoice reports whether n picks one of several values, and so has Arms.
func (n *Node) IsChoice() bool { return n.Op == Case || n.Function == larger || n.Function == smaller }

// Arms returns a choice as the Args of a Case.
func (n *Node) Arms() []*Node {
	if n.Op == Case {
		return n.Args
	}
	first, second := n.Args[0], n.Args[1]
	ascending, descending := apply(AtMost, Boolean, first, second), apply(Less, Boolean, second, first)
	ascending.eitherWay, descending.eitherWay = !n.Folded.Long, !n.Folded.Long
	if n.Function == larger {
		first, second = second, first
	}
	return []*Node{ascending, first, descending, second, NewConstant(Null, n.Type, n.Offset)}
}

// Eval returns n's value for the given values of the variables.
func (n *Node) Eval(variables []Value) Value {
	switch n.Op {
	case Constant:
		return n.Value
	case Variable:
		return variables[n.Reads]
	case And, Or:
		result, decisive := Bool(n.Op == And), Bool(n.Op == Or)
		for _, arg := range n.Args {
			if v := arg.Eval(variables); v == decisive {
				return v
			} else if v.IsNull() {
				result = Null
			}
		}
		return result
	case Case:
		arms := n.Args
		for ; len(arms) > 1; arms = arms[2:] {
			if arms[0].Eval(variables).IsTrue() {
				return arms[1].Eval(variables)
			}
		}
		return arms[0].Eval(variables)
	}
	first := n.Args[0].Eval(variables)
	switch {
	case n.Op == IsNull:
		return Bool(first.IsNull())
	case first.IsNull():
		return Null
	case n.Op == In:
		_, found := slices.BinarySearchFunc(n.Set, first, Compare)
		return Bool(found)
	case len(n.Args) == 1:
		return n.function().apply(first, Null)
	}
	second := n.Args[1].Eval(variables)
	if second.IsNull() {
		return Null
	}
	return n.function().apply(first, second)
}
