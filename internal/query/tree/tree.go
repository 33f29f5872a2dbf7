// Package tree turns a parsed statement into a small tree of relational operators, with every name resolved.
//
// Whatever reads only public tables is computed on the way, and a subquery that only renames, filters or computes
// leaves no operator behind. The tree is cut at each aggregate that crosses patients. The operators under such an
// Aggregate read patients' rows, and those above it read only its noisy result.
//
// The package knows nothing of privacy beyond that cut. In particular, it does not check that a join under an
// Aggregate stays within one patient: the planner does. It reports faults through syntax.Refuse.
package tree

import (
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// Expr is an expression as the parser gives it, but with no subquery or window in it, and with each column resolved: see ColumnOf.
// What a lookup became is a part of the kind syntax.Computed, which an expr.Binder binds like any function of its Args.
// Expressions are immutable, and share their parts.
type Expr = syntax.Expr

// Query is a bound statement.
type Query struct {
	// Aggregates are all that the query learns about patients. There is at least one.
	Aggregates []*Aggregate
	// Outer makes the answer from their noisy results. It is nil if the answer is the result of the only one.
	Outer *Result
	// Lookups are those that it read.
	Lookups []*schema.Lookup
	// Vocabulary is nil unless it read that, for its tables or for the groups of a concept.
	Vocabulary *schema.Vocabulary
	// Terms counts its columns and the parts of its expressions, as a measure of its memory.
	Terms int

	sampler uint32
	// statistic has the name and the settings of the one that the only aggregate stands for, if any.
	statistic string
	// countsEveryRow says that a repeated row matters to that aggregate, though it would not to the MINs that it is written with.
	countsEveryRow bool
}

// Aggregate is one SELECT of aggregates across patients.
type Aggregate struct {
	// Input gives the rows. It is never a Filter, since those conditions are in Select.Where.
	Input *Relation
	// Select has only Items, Where, GroupBy, Having, OrderBy, Limit and Skip, beside the whole statement's SQL and Digest.
	// Its expressions read the columns of Input, and no term names an item by its alias or position.
	Select *syntax.Select

	// Notes say which concepts count as NULL in its groups.
	Notes []string

	keys  int    // how many of the Items are keys, until the query is complete
	query *Query // that it is a part of
	// conceptInputs are the calls that stand for those inputs of a statistic that hold concepts.
	conceptInputs []*Expr
}

// Result is a relation with the list of columns that a SELECT shows of it.
type Result struct {
	Input *Relation
	Items []syntax.Item
}

// Op says what a Relation does.
type Op uint8

// The operators. Each passes on the columns of its inputs and adds its own Columns, unless it says otherwise.
const (
	// Table gives the rows of a stored table. Its Columns are the patient, the day, and then the declared ones.
	Table Op = iota
	// Public gives Rows that are known while planning: those of a lookup, of VALUES or of generate_series.
	Public
	// Noisy gives the result of an Aggregate. It is never under another Aggregate.
	Noisy
	// Filter keeps the rows on which all Conditions are true. Each condition stands as low in the tree as it can.
	Filter
	// Compute adds columns, each with its Value. It stands only on a side of an outer join that can be
	// padded with NULL. Everywhere else, the expression is written out wherever its name was used.
	Compute
	// Join pairs the rows of two inputs on which all Conditions are true, as its Kind says.
	Join
	// Group gives a row for each distinct value of its keys, and only its own Columns: first Keys keys, then calls of aggregates,
	// each with its Value. With no key it gives exactly one row. SELECT DISTINCT is a Group with no aggregate.
	Group
	// Window adds columns, each of whose Value is a call with an Over clause.
	Window
	// Top sorts each Partition by Order, skips Skip rows and keeps Limit. It is DISTINCT ON, or ORDER BY with LIMIT.
	Top
	// Union gives the rows of all its inputs, duplicates too, and only its own Columns. Arms has their values in each input.
	Union
	// Vocabulary is a table of the dataset's vocabulary, before it is known which of its rows matter. Simplifying turns it into a Public.
	Vocabulary
)

// JoinKind says which rows a Join gives.
type JoinKind uint8

// The kinds of Join. IN, EXISTS, ANY, INTERSECT and EXCEPT all become one of the last three, which pass on only the left input's columns.
const (
	Inner JoinKind = iota
	Left           // also a RIGHT JOIN, and a scalar subquery
	Full
	Semi // each left row that has a match
	Anti // each left row that has none
	Mark // each left row, with one new column that says whether it has a match, and is never NULL
)

// Relation is one operator, with all those under it. No relation is in a tree twice: each use of a WITH query is bound anew.
type Relation struct {
	Op      Op
	Offset  int // in the query's text
	Inputs  []*Relation
	Columns []*Column // only those that it adds

	Table     *schema.Schema // of a Table
	Rows      [][]expr.Value // of a Public relation
	Aggregate *Aggregate     // of a Noisy one

	Conditions []*Expr // of a Filter or a Join; none is an AND
	Kind       JoinKind
	// Lateral says that a Join's right input reads columns of the left one, and so has other rows for each left row.
	// That remains only where the reading is under a Group, Window, Top or Union, as in a scalar subquery with an aggregate.
	// The correlated conditions of a plain EXISTS are the Join's own.
	Lateral bool

	Keys int       // of a Group or a Noisy relation
	Arms [][]*Expr // of a Union: by input, then by column

	Partition   []*Expr // of a Top
	Order       []syntax.Order
	Limit, Skip int

	lookup *parsedLookup    // of a Public relation whose rows are shared with other queries
	source vocabulary.Table // of a Vocabulary
	scalar bool             // of a Left join that has yet to be shown to match at most one row
	spelt  bool             // of a Join whose conditions have passed checkSpelling
}

// Role says whether a column identifies a patient.
type Role uint8

// The roles of a Column.
const (
	Plain    Role = iota
	Patient       // the protected unit
	ID            // such as a visit's: equal values belong to one patient
	SharedID      // such as a provider's, which says nothing of whose row it is
)

// NamesPatient reports whether rows with equal values are one patient's.
func (r Role) NamesPatient() bool { return r == Patient || r == ID }

// IsOtherID reports whether the values are those of a column of type id.
func (r Role) IsOtherID() bool { return r == ID || r == SharedID }

// With returns the role of values that have either of two, and whether such values can stand together.
func (r Role) With(other Role) (_ Role, canMix bool) {
	if r != other && r.IsOtherID() && other.IsOtherID() {
		return SharedID, true
	}
	return r, r == other
}

// Column is a column of one Relation. Its address is its identity, so two uses of a table have different columns.
type Column struct {
	Name   string
	Number int // counts from 0 within the query
	Role   Role
	// Variable has the column's type, and reads the variable with the column's Number. A Patient or an ID is text.
	Variable *expr.Node

	Of       *Relation // that adds it
	Position int       // in Of.Columns
	Value    *Expr     // nil unless Of is a Compute, a Group or a Window
	// Until is where a row's own generate_series ends, if the column is one. Latest is the last that the schema allows Until, with each end of a span at its max.
	Until  *Expr
	Latest expr.Value
	// Later has some dates after that which pass its filters. It is nil until it has met one.
	Later []expr.Value

	timestamp bool
	paddings  int // the outer joins above it that can make it NULL
	// inSets is set while names that a grouping set can make NULL still stand for it.
	inSets bool
}

// The positions of a Table's first columns. The declared ones follow in their order.
const (
	PatientPosition = iota
	DayPosition
	FirstDeclared
)

// ColumnOf returns the column that e is, or nil if e is any other expression.
func ColumnOf(e *Expr) *Column {
	column, _ := e.Bound.(*Column)
	return column
}

// IsPadded reports whether the column stands under an outer join, which can make it NULL.
func (c *Column) IsPadded() bool { return c.paddings > 0 }

// At returns an expression that is the column, at a place in the query's text.
func (c *Column) At(offset int) *Expr {
	return &Expr{Kind: syntax.Column, Offset: offset, Text: c.Name, Bound: c}
}

// RoleOf returns the role of an expression's values. That of COALESCE or CASE is the role of its results,
// so the patient of a FULL JOIN ... USING (patient_id) is still a Patient.
func RoleOf(e *Expr) (role Role) {
	if column := ColumnOf(e); column != nil {
		return column.Role
	}
	if e.Kind != syntax.Case && (e.Kind != syntax.Call || e.Text != "coalesce") {
		return Plain
	}
	for i, arg := range e.Args {
		if isCondition := e.Kind == syntax.Case && i%2 == 0 && i < len(e.Args)-1; isCondition || arg.Kind == syntax.Null {
			continue
		}
		own := RoleOf(arg)
		mixed, canMix := own.With(role)
		if own == Plain || role != Plain && !canMix {
			return Plain
		}
		role = mixed
	}
	return role
}

// Visible returns the columns that an operator above r can read.
func (r *Relation) Visible() (columns []*Column) {
	inputs := r.Inputs
	if r.Op == Group || r.Op == Union {
		inputs = nil
	} else if r.Op == Join && r.Kind >= Semi {
		inputs = inputs[:1]
	}
	for _, input := range inputs {
		columns = append(columns, input.Visible()...)
	}
	return append(columns, r.Columns...)
}
