// Package cohort answers the part of a question that stays within one patient, such as "had this
// diagnosis, and then that drug within 30 days". It knows no SQL, and has no clock, disk or network.
//
// A Program is a tree of relational operators. Every row belongs to one patient, and no operator
// can name a patient or see the rows of two. So every join is also a join on the patient, and every
// group is also a group by patient. The tree yields a derived table, and a scan.Scan of that
// table is the one aggregate that crosses patients.
//
// A result depends only on which rows each patient has. It does not depend on the order in which
// they are stored, nor on the patients' numbers, because every tie is broken by the rows' values.
package cohort

import (
	"math"

	"ration/internal/day"
	"ration/internal/scan"
)

// Null is the value that stands for SQL's NULL. Every other value is an ordinary integer.
const Null int64 = math.MinInt64

// Program is a whole question, as plain data.
type Program struct {
	// Root yields the rows of the derived table.
	Root *Node
	// Anchors are Reads of tables that have days. A patient who has a row in none of them yields nothing.
	// If there are none, every such Read under Root is one.
	Anchors []*Node
	// Columns are the derived table's, computed from each of Root's rows.
	Columns []Column
	// Day is each row's day, which the scan knows as scan.DayColumn. A row is left out if its day is
	// Null or outside Scan.Days. If Day is nil, all rows have the first of those days.
	Day *Expr
	// Scan aggregates the derived table. Its Jitter is the whole program's.
	Scan   *scan.Scan
	Limits Limits
}

// Column is a column of the derived table. Its codes go from 0 to Size-1, and Null becomes the code Size.
type Column struct {
	Value *Expr
	Size  uint32
	// A value outside the codes is clamped to the nearest, unless the column is Listed, as a category
	// is. Then such a value is in no span and no group, and adds nothing to a sum.
	Listed bool
}

// Limits bound what one patient adds to the scan. They apply in this order, to the rows that pass
// Scan.Where and have a group. Zero means no limit. The rows that are kept are the earliest, and
// within a day those with the lowest codes, column by column.
type Limits struct {
	RowsPerDay   int
	Days         int
	Groups       int // a patient keeps the groups that they reach first
	RowsPerGroup int
	Rows         int
}

// Operator says what a Node does.
type Operator uint8

// The operators. Each comment names the fields of Node that the operator uses, and the columns that
// it yields. Where there are two Inputs, an expression sees the left one's columns and then the right one's.
const (
	// Read yields the rows of a stored Table, on Days, that pass Stored. It has one column for each of Columns.
	Read Operator = iota
	// Filter keeps the rows for which Where is true.
	Filter
	// Project yields one column for each of Values.
	Project
	// Union yields the rows of all Inputs, which have equally many columns, as UNION ALL does.
	Union
	// Semi keeps the left rows for which Where is true with some right row, and Anti keeps the others.
	// They yield the left columns.
	Semi
	Anti
	// Attach yields each left row once, followed by Aggregates of the right rows for which Where is true.
	// It is a correlated subquery: EXISTS as a value, or (SELECT SUM(x) FROM ... WHERE ...).
	Attach
	// Join yields each pair of rows for which Where is true. LeftJoin adds the left rows that are in no
	// pair, beside Nulls, and FullJoin adds such right rows too. Pairs cost time and memory, so
	// prefer Semi, Anti and Attach unless one side has few rows for each patient.
	Join
	LeftJoin
	FullJoin
	// Expand joins each row to the rows of Public that start with its Values, none of them Null. With no Values
	// that is every row. It yields the input's columns and then all of Public's. LeftExpand keeps
	// a row that matches nothing, beside Nulls.
	Expand
	LeftExpand
	// Group yields a row for each different list of Values that a patient has: those, and then Aggregates.
	// With no Values it yields one row for each patient who has any. Null equals Null here.
	Group
	// Window yields each row followed by Aggregates, each over its own Frame. Values divide
	// a patient's rows into partitions, and Order sorts each partition.
	Window
	// Top keeps the first Count rows of each such partition. With a Count of 1 it is DISTINCT ON.
	Top
	operators
)

// Node is an operator with its inputs. Nodes may be shared, and equal nodes are computed once.
type Node struct {
	Op     Operator
	Inputs []*Node

	// Table is a position among the dataset's tables. A table of patients ignores Days, and takes no Stored.
	Table  int
	Days   day.Range
	Stored *scan.Filter // as in a scan.Scan of the table over Days; nil passes every row
	// Columns are positions in the table. Each yields its code, from 0 to Size-1, or Null. A code that was declared
	// after the program's revision of the schema reads as Size. scan.DayColumn yields the day.Day itself.
	Columns []int

	Where      *Expr // nil is true
	Values     []*Expr
	Order      []Sort
	Aggregates []Aggregate
	Count      int
	Public     [][]int64 // at least one row, and all of one length
}

// Sort is one key of an order. Rows that tie on all keys are sorted by their columns, first to last,
// ascending and with Null first.
type Sort struct {
	Value      *Expr
	Descending bool
	NullsLast  bool
}

// Function says what an Aggregate computes.
type Function uint8

// The functions up to Max skip the rows whose Value is Null, so FILTER (WHERE c) is a Case with no other arm.
const (
	Exists        Function = iota // 1 if there is a row, and otherwise 0
	Count                         // rows
	CountDistinct                 // different values; not in a Window
	Sum                           // Null if there is no row, as for Min and Max
	Min
	Max
	// The rest are only for a Window.
	First // the value in the frame's first row, or Null. LAG(x, 2) is First over Frame{From: -2, To: -2}.
	Last
	RowNumber // this and the ranks count from 1, and use neither Value nor Frame
	Rank
	DenseRank
	functions
)

// Aggregate computes one value from several rows.
type Aggregate struct {
	Function Function
	Value    *Expr // nil is the constant 1
	Frame    Frame // only in a Window
}

// Unbounded is the To of a Frame that ends with its partition. A From of -Unbounded starts with it.
const Unbounded = math.MaxInt32

// Frame is the part of a partition from From to To, both included. They count rows from the current
// one, or with Peers, sets of rows that tie on Order. SQL's default is Frame{-Unbounded, 0, true}.
type Frame struct {
	From, To int
	Peers    bool
}
