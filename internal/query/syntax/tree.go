// Package syntax parses the part of PostgreSQL's SELECT that Ration answers.
// It knows no schema and no types.
package syntax

// Limits on the text of a query.
const (
	MaxBytes = 64 << 10
	// MaxDepth bounds the nesting of expressions. Lists, and chains of AND or
	// of OR, do not nest.
	MaxDepth = 64
	// MaxTerms bounds the lists after SELECT, GROUP BY and ORDER BY.
	MaxTerms = 256
)

// Select is a parsed statement.
type Select struct {
	SQL string
	// Digest is the same for statements that differ only in spacing, comments
	// and the case of keywords and names.
	Digest [32]byte

	Items       []Item
	Table       string
	TableOffset int
	Alias       string // the table's, or its name if it has none
	Where       *Expr
	GroupBy     []*Expr
	Having      *Expr
	OrderBy     []Order
	Limit, Skip int // Limit is NoLimit if there is none
}

// NoLimit is the Limit of a statement without one.
const NoLimit = 1 << 62

// Item is one column of the result, named as PostgreSQL names it.
type Item struct {
	Expr *Expr
	Name string
}

// Order is one term of ORDER BY.
type Order struct {
	Expr       *Expr
	Descending bool
	NullsFirst bool
}

// Kind says what an Expr is.
type Kind uint8

// The kinds of Expr, with the meaning of Text and Args.
const (
	Number   Kind = iota // Text as written
	String               // Text without quotes
	Boolean              // Text is "true" or "false"
	Null                 //
	Column               // Text, and perhaps a Table
	Operator             // Text is a symbol or such as "and", "in", "is null"; Args are the operands
	Call                 // Text(Args)
	Cast                 // Args[0] as the type Text, with its modifiers in Args[1:]
	Case                 // Args are condition, result, condition, result, ..., and the ELSE result
	Computed             // never parsed: what a public table gave, in Bound, as a constant or a function of Args
)

// Expr is an expression. Subexpressions may be shared.
type Expr struct {
	Kind   Kind
	Offset int // in bytes
	Text   string
	Table  string
	Args   []*Expr
	// Bound is what a later step found a Column or a Computed part to be. The parser leaves it nil.
	Bound any

	*Clauses // nil unless a Call has any
}

// Clauses are what only a call of an aggregate may have.
type Clauses struct {
	Star, Distinct bool
	Within         *Order
	Filter         *Expr
	Over           *Window
}

// Window is an OVER clause.
type Window struct {
	Partition []*Expr
	Order     []Order
	// The frame runs From one place To another. A place is negative before the current row, 0 at it, or plus or minus Unbounded.
	// It counts Rows, or else it is a distance in the value of Order, and then includes the rows that tie.
	Rows     bool
	From, To int
}

// Unbounded is the place of a partition's last row in a Window's frame.
const Unbounded = 1 << 40

// name returns the heading of e, and whether it is strong enough to survive a
// cast or a CASE around it.
func (e *Expr) name() (name string, strong bool) {
	switch e.Kind {
	case Column, Call:
		return e.Text, true
	case Cast:
		if name, strong = e.Args[0].name(); !strong {
			name = e.Text
		}
		return name, strong
	case Case:
		if name, strong = e.Args[len(e.Args)-1].name(); !strong {
			name = "case"
		}
		return name, strong
	}
	return "?column?", false
}
