// Package typing finds the types that PostgreSQL gives to a statement's parameters and quoted literals.
//
// The planner cannot say, since it has one type for dates and timestamps, none for intervals, and its own order of work.
// This package follows PostgreSQL's order, in which the first place that calls for a type gives it to a parameter everywhere.
// It refuses nothing: the planner sees the statement next. A type is PostgreSQL's number for it.
package typing

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/syntax"
)

const (
	unknown     uint32 = 0
	boolean     uint32 = pgtype.BoolOID
	text        uint32 = pgtype.TextOID
	int2        uint32 = pgtype.Int2OID
	int4        uint32 = pgtype.Int4OID
	int8        uint32 = pgtype.Int8OID
	numeric     uint32 = pgtype.NumericOID
	float4      uint32 = pgtype.Float4OID
	float8      uint32 = pgtype.Float8OID
	date        uint32 = pgtype.DateOID
	timestamp   uint32 = pgtype.TimestampOID
	timestamptz uint32 = pgtype.TimestamptzOID
	interval    uint32 = pgtype.IntervalOID
)

// In each of these lists, a type converts to the later ones.
var (
	numbers = []uint32{int2, int4, int8, numeric, float4, float8}
	times   = []uint32{date, timestamp, timestamptz}
)

// Column is a column of a table or of a query.
type Column struct {
	Name  string
	Type  uint32
	Dates Dates

	value *syntax.Expr // of a query's column, whose type may still be open
}

// Literal says what is called for where a quoted literal stands.
type Literal struct {
	// Type is 0 if nothing calls for one.
	Type uint32
	// HasTwoTypes says that the literal stands in several tests, as before BETWEEN, which call for different types.
	HasTwoTypes bool
	// IsCast says that the statement gives that type itself.
	IsCast bool
	// Sample is a valid value, for a place that takes only some of its type's.
	Sample string
	// Multiplies says that the value multiplies an interval.
	Multiplies bool
	// Widens says that PostgreSQL makes a real into a double here, before it computes with it. The planner has no other float.
	// StaysReal says that it does not in one of several tests, as before BETWEEN.
	Widens, StaysReal bool
}

// Types is what Of finds.
type Types struct {
	// Literals has the quoted literals, by their offsets.
	Literals map[int]Literal
	// SubtractsInstants says that the statement takes a difference of timestamps with a time zone.
	SubtractsInstants bool
	// Moved has each such timestamp whose time of day can matter.
	Moved []Move
	// Ages has the dates of both arguments of each AGE that takes them as such timestamps, by the offset of its name.
	Ages map[int][2]Dates
}

type typer struct {
	Types
	columnsOf  func(table string) []Column
	parameters map[int]*uint32
	typed      map[*syntax.Expr]uint32 // expressions may be shared
	commons    map[*syntax.Common][]Column
	overlaps   map[*syntax.Expr][]*syntax.Expr
	reading    map[*syntax.Expr]bool // see readsColumn
	dates      map[*syntax.Expr]Dates
	moves      map[*syntax.Expr][]Move       // that give each sum of a timestamp and an interval its time of day
	isUsed     map[*syntax.Expr]bool         // by another expression, if it is such a sum
	shifted    map[*syntax.Expr]*syntax.Expr // see noteShift
}

// StandIn is the text of a quoted literal that takes a parameter's place. The parser takes it even as a range's bounds.
const StandIn = "[]"

// Of types a statement that has a StandIn for each parameter. For the offset of each of those,
// parameters points to the parameter's type, which Of sets if it is 0.
func Of(statement *syntax.Select, columnsOf func(table string) []Column, parameters map[int]*uint32) Types {
	t := typer{
		Types: Types{Literals: map[int]Literal{}, Ages: map[int][2]Dates{}}, columnsOf: columnsOf, parameters: parameters, overlaps: statement.Overlaps,
		typed: map[*syntax.Expr]uint32{}, commons: map[*syntax.Common][]Column{}, reading: map[*syntax.Expr]bool{}, dates: map[*syntax.Expr]Dates{},
		shifted: map[*syntax.Expr]*syntax.Expr{}, moves: map[*syntax.Expr][]Move{}, isUsed: map[*syntax.Expr]bool{},
	}
	t.query(statement, nil)
	for sum, moves := range t.moves {
		if !t.isUsed[sum] { // as an item of a subquery is
			t.Moved = append(t.Moved, moves...)
		}
	}
	return t.Types
}

// parameterAt returns nil unless e stands for a parameter. A literal that the parser adds may have the same offset.
func (t *typer) parameterAt(e *syntax.Expr) *uint32 {
	if e.Kind != syntax.String || !strings.Contains(e.Text, StandIn) {
		return nil
	}
	return t.parameters[e.Offset]
}

// value is an expression with its type.
type value struct {
	*syntax.Expr
	kind uint32
}

// settle gives a type to a value that has none yet.
func (t *typer) settle(v value, kind uint32) {
	if v.kind != unknown || v.Expr == nil || v.Kind != syntax.String {
		return
	}
	t.note(v, func(p *Literal) { p.Type, p.HasTwoTypes = kind, p.HasTwoTypes || p.Type != unknown && p.Type != kind })
	if own := t.parameterAt(v.Expr); own != nil && *own == unknown {
		*own = kind
	}
}

func (t *typer) note(v value, change func(*Literal)) {
	if v.Kind == syntax.String {
		literal := t.Literals[v.Offset]
		change(&literal)
		t.Literals[v.Offset] = literal
	}
}

// noteReals records whether PostgreSQL widens those of some values that are reals.
func (t *typer) noteReals(widens bool, values ...value) {
	for _, v := range values {
		if v.kind == float4 {
			t.note(v, func(p *Literal) { p.Widens, p.StaysReal = p.Widens || widens, p.StaysReal || !widens })
		}
	}
}

func (t *typer) settleAll(values []value, kind uint32) uint32 {
	for _, v := range values {
		t.settle(v, kind)
	}
	return kind
}

// widest returns the type that all the typed ones of some values convert to, or else a fallback.
func widest(fallback uint32, values ...value) uint32 {
	common := unknown
	for _, v := range values {
		isWider := func(order []uint32) bool {
			return slices.Contains(order, common) && slices.Index(order, v.kind) > slices.Index(order, common)
		}
		if common == unknown || isWider(numbers) || isWider(times) {
			common = v.kind
		}
	}
	switch common {
	case unknown:
		return fallback
	case pgtype.VarcharOID, pgtype.BPCharOID:
		return text
	}
	return common
}

// unify gives some values their common type.
func (t *typer) unify(values ...value) uint32 { return t.settleAll(values, widest(text, values...)) }
