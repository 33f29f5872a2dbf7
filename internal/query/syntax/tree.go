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
	// MaxSets bounds the grouping sets of one GROUP BY. A CUBE of four keys has that many.
	MaxSets = 16
)

// Select is a parsed statement, or a query within one. It has Items, Values or a Combination.
type Select struct {
	// Only a whole statement has the fields down to Counted.
	// SQL is its text, followed by those of any views that it reads. Offsets count in it.
	SQL string
	// NamedViews are the views that its own text names.
	NamedViews []string
	// Views are those of With that stand for views. Each reads only earlier ones. Definitions has their texts, in the same order.
	Views       []*Common
	Definitions []Expanded
	// Digest is the same for statements that differ only in spacing, comments
	// and the case of keywords and names. A subquery in an expression has one too.
	Digest [32]byte
	// Tables are the stored tables and lookups that the statement names, in order.
	Tables []*FromItem
	// Flat says that the statement is one SELECT from one table, with no subquery, window, star, DISTINCT, grouping set or list in parentheses.
	Flat bool
	// ReadsClock says that it has CURRENT_DATE or the like, and IsNew that it has a form which release 0.5.0 cannot parse or plan.
	ReadsClock, IsNew bool
	// CountsHours says that it takes every day to have 24, which is wrong in a zone that changes its clocks.
	CountsHours bool
	// Overlaps has the four ends of each OVERLAPS as they were written, by the CASE that spells it.
	Overlaps map[*Expr][]*Expr
	// Statistic is set if the statement is SELECT * FROM a statistic. From is then the relation that it takes.
	Statistic *Statistic
	// Counted has the argument of each COUNT(DISTINCT ...).
	Counted []*Expr

	With        []*Common
	Values      [][]*Expr
	Combination *Combination

	Distinct   bool
	DistinctOn []*Expr
	Items      []Item
	From       *FromItem // nil if there is none
	Where      *Expr
	GroupBy    []*Expr
	Sets       [][]int // of indexes in GroupBy; nil without ROLLUP, CUBE or GROUPING SETS
	Having     *Expr
	// Windows are those of the WINDOW clause. Each call that names one has a copy.
	Windows []*Window

	OrderBy     []Order
	Limit, Skip int // Limit is NoLimit if there is none
}

// Combination is a UNION, an INTERSECT or an EXCEPT.
type Combination struct {
	Operator    string // in lower case
	Offset      int
	All         bool
	Left, Right *Select
}

// Common is a query that WITH names.
type Common struct {
	Name    string
	Columns []string // new names for its first columns
	Query   *Select
}

// FromItem is what stands after FROM. It has a Table, a Common, a Query, a Call or a Join.
type FromItem struct {
	Offset  int
	Alias   string   // or else its own name, if it has one
	Columns []string // new names for its first columns

	Dataset, Table string // Dataset is empty unless it is written, as in health.labs
	Common         *Common
	Query          *Select
	Lateral        bool
	Call           *Expr
	Ordinality     bool // of a Call, in a query of the catalog

	Join        string // "inner", "left", "right" or "full"; a comma or CROSS JOIN is "inner" with no condition
	Left, Right *FromItem
	On          *Expr
	Using       []string
	Natural     bool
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
	Star                 // all columns, or those of Table
	Nested               // a subquery, in Query; Text is "" for its value, "exists", or the comparison of Args[0] with ANY of its rows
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

	isToday bool   // see ReadsClock
	heading string // of its column, if the parser has respelled it

	*Clauses // nil unless it has any
	// LacksTime marks the date of a moment that something other than an interval is taken from. Only samplers before 6 accept it.
	LacksTime bool
	size      int32 // see sizeOf
}

// Clauses are what only a subquery, or a call of an aggregate or a window function, may have.
type Clauses struct {
	Star, Distinct bool
	Within         *Order
	Filter         *Expr
	Over           *Window
	Query          *Select
}

// Window is an OVER clause.
type Window struct {
	Partition []*Expr
	Order     []Order
	// The frame runs From one place To another. A place is negative before the current row, 0 at it, or plus or minus Unbounded.
	// It counts Rows, or else it is a distance in the value of Order, and then includes the rows that tie.
	Rows     bool
	From, To int
	// EndOffsets are where the two ends of the frame start in the query's text.
	EndOffsets [2]int
	// OfGroup says that it is applied before its SELECT's GROUP BY, whose keys are its Partition.
	OfGroup bool

	base token // the name of the window that it extends, until the parser has found that
}

// Unbounded is the place of a partition's last row in a Window's frame.
const Unbounded = 1 << 40

// name returns the heading of e, and whether it is strong enough to survive a
// cast or a CASE around it.
func (e *Expr) name() (name string, strong bool) {
	if e.heading != "" {
		return e.heading, true
	}
	switch e.Kind {
	case Column, Call:
		if e.Kind == Call && e.Text == "[]" {
			return e.Args[0].name()
		} else if e.Kind == Call && e.Text == "." {
			return e.Args[1].Text, true
		} else if e.Kind == Call && (e.Text == "any" || e.Text == "all") {
			break
		}
		if e.Kind == Call && e.Text == "trim" {
			return "btrim", true
		}
		return e.Text, true
	case Nested:
		first := e.Query
		for first.Combination != nil {
			first = first.Combination.Left
		}
		if e.Text == "exists" || e.Text == "array" {
			return e.Text, true
		} else if e.Text == "" && first.Items != nil {
			return first.Items[0].Name, true
		}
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
