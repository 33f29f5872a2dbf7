// Package lower translates the operators under an aggregate into a cohort.Program, which runs on one patient at a time.
//
// The program yields a derived table, whose columns have finite public domains like those of a stored table. The aggregate is rewritten
// to read that table, so that it can be planned like any other. The package answers for the result being PostgreSQL's. It has no
// part in the price, which package bounding takes from the finished program. It reports faults through syntax.Refuse.
package lower

import (
	"fmt"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

const (
	// Planning is free, so its work is limited. A step takes about 40 ns.
	mostSteps, mostBindSteps = 5_000_000, 200_000
	mostNotes                = 8
)

// Request is an aggregate to be lowered.
type Request struct {
	Dataset   *schema.Dataset
	Aggregate *tree.Aggregate
	// Days are all that any table may be read on.
	Days day.Range
	// CountsByDay asks that the derived rows keep the day of the rows that are counted, for limits on rows and days to go by.
	CountsByDay bool
	// OmitsGroups asks to leave out the groups that the conditions rule out, since an outer query would count them.
	OmitsGroups bool
	Rules       *expr.Rules
	// Reads, unless it is nil, is told by Days of the days that are read of each table, by its position.
	Reads func(table int, days day.Range)
	// Spend is told of each step of work.
	Spend func(steps int)

	// These pass from one try to the next. See refine.go.
	places int
	tables *[]finishedTable
}

// Derived is a lowered aggregate.
type Derived struct {
	// Program lacks only its Scan, Limits and Anchors.
	Program *cohort.Program
	// Days is the shortest range that has all days which the program reads. It is empty if it can read no row.
	Days day.Range
	// Aggregate is the same aggregate, of the program's derived table. That table's day lies in TableDays.
	Aggregate *tree.Aggregate
	TableDays day.Range
	// DaysWithRows are those of TableDays that the conditions allow. It is nil unless they have gaps, and OmitsGroups was set.
	DaysWithRows []cohort.Span
	// KeyTests are those that the derived table's domains do not already reflect, if OmitsGroups was set.
	KeyTests []tree.KeyTest
	// CountsByDay says that this was asked for, and that the counted rows have a day of their own.
	CountsByDay bool
	// TrustedKeys has the tables whose key's values are each taken to be one patient's.
	TrustedKeys []*schema.Schema
	// NeverNull marks the columns in which no row has NULL.
	NeverNull []bool
	// Rounded names the columns that hold their values only to the nearest unit.
	Rounded []string
	// RoundsKey says that a key, too, is held only so.
	RoundsKey  bool
	Notes      []string
	Undeclared Undeclared
	// Inputs describe the Columns of the Program, if the aggregate stands for a statistic. Those have no sizes.
	Inputs []study.Input
}

// Undeclared is about the values that a query names and the schema lacks.
type Undeclared struct {
	Notes []string
	// FindEmpty returns an aggregate that no row can add to, or nil. It is itself nil if there are no such values.
	FindEmpty func() *tree.Expr
}

// lowering is the state of one translation.
type lowering struct {
	dataset     *schema.Dataset
	aggregate   *tree.Aggregate
	days        day.Range
	seeksDays   bool // see Days
	omitsGroups bool
	rules       *expr.Rules
	analysis    *bounding.Analysis
	spend       func(steps int)
	report      func(steps int) // is spend, for work that has a limit of its own
	outer       outerQuery      // around the relation that is being lowered
	notes       []string
	trustedKeys []*schema.Schema

	undeclared Undeclared

	hasLongNumber, hasTinyTerm bool // among the expressions that have been bound; see refine.go

	// See infinity.go.
	widensEnds  bool           // or else the top code is taken for max
	seesOpenEnd bool           // that makes a difference
	nearestEnd  *schema.Column // has the earliest max of the ends that were read
	series      *seriesTrial   // nil unless this is one

	binder       expr.Binder
	bound        map[*tree.Expr]*expr.Node
	columns      map[int]*tree.Column // by number, once they have been bound
	sizes        map[*cohort.Expr]int
	fractions    map[value]fraction     // see exact.go
	precise      map[cutNumber]*precise // see refine.go
	places       int                    // that those keep, or 0 if none is needed
	tables       *[]finishedTable
	casts        []expr.TextCast // to or from text, which are checked on each value that they meet
	links        map[*tree.Relation]link
	dictionaries []*dictionary // of stored columns
}

func newLowering(request Request) *lowering {
	steps := 0
	l := &lowering{
		dataset: request.Dataset, aggregate: request.Aggregate, days: request.Days, rules: request.Rules, omitsGroups: request.OmitsGroups, report: request.Spend,
		bound: map[*tree.Expr]*expr.Node{}, columns: map[int]*tree.Column{}, links: map[*tree.Relation]link{}, sizes: map[*cohort.Expr]int{},
		fractions: map[value]fraction{}, precise: map[cutNumber]*precise{}, places: request.places, tables: request.tables,
	}
	l.spend = func(more int) {
		if steps += more; steps > mostSteps {
			syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the joins and subqueries have too many cases to plan: list codes with IN, or split the query in two")
		}
		request.Spend(more)
	}
	l.analysis = bounding.New(request.Dataset, l.spend)
	l.binder = expr.Binder{Resolve: l.resolve, Steps: new(mostBindSteps), Spent: l.spend, Rules: &expr.Rules{Sampler: expr.Sampler040}, OfQuery: l.rules}
	l.binder.CheckCast = func(cast expr.TextCast) { l.casts = append(l.casts, cast) }
	return l
}

// Lower translates an aggregate.
func Lower(request Request) *Derived {
	return withEnoughPlaces(request, withOpenEnds)
}

func (l *lowering) translate(request Request) *Derived {
	input := request.Aggregate.Input
	wanted := needOf(request.Aggregate)
	var counted *tree.Column
	if request.CountsByDay {
		if counted = l.countedDay(input); counted != nil {
			wanted = wanted.with(counted)
		}
	}
	root := l.root(request.Aggregate, wanted)
	days := daysRead(root.node)
	derived := l.derive(root, request.Aggregate.Select, counted)
	if !l.widensEnds {
		l.checkSeries(request)
	}
	derived.Days, derived.Notes, derived.Undeclared = days, append(l.notes, request.Aggregate.Notes...), l.undeclared
	derived.TrustedKeys = l.trustedKeys
	if l.undeclared.Notes != nil {
		derived.Undeclared.FindEmpty = func() *tree.Expr { return l.emptyAggregate(root) }
	}
	return derived
}

// Days returns a range within the request's that has every row which can matter. A table of spans, too, is narrowed by the query's conditions.
func Days(request Request) day.Range {
	return withEnoughPlaces(request, daysWithOpenEnds)
}

// root lowers the rows that an aggregate sees.
func (l *lowering) root(aggregate *tree.Aggregate, wanted need) rows {
	passing := &tree.Relation{Op: tree.Filter, Inputs: []*tree.Relation{aggregate.Input}, Conditions: termsOf(aggregate.Select.Where)}
	l.checkPatients(passing)
	r := l.lower(passing, wanted)
	l.checkAnchored(r.node)
	r.node = l.narrowest(r.node)
	return r
}

func termsOf(condition *tree.Expr) (terms []*tree.Expr) {
	if condition == nil {
		return nil
	}
	if !isOperator(condition, "and") {
		return []*tree.Expr{condition}
	}
	for _, arg := range condition.Args {
		terms = append(terms, termsOf(arg)...)
	}
	return terms
}

// countedDay returns the day of the first table whose rows a relation passes on, or groups by that day. It is nil if there is none.
func (l *lowering) countedDay(relation *tree.Relation) *tree.Column {
	var isOwnDay func(*tree.Column) bool
	isOwnDay = func(column *tree.Column) bool {
		switch {
		case column == nil:
			return false
		case column.Of.Op == tree.Union:
			return !slices.ContainsFunc(column.Of.Arms, func(arm []*tree.Expr) bool { return !isOwnDay(tree.ColumnOf(arm[column.Position])) })
		case column.Value != nil:
			return isOwnDay(tree.ColumnOf(column.Value))
		}
		return column.Of.Op == tree.Table && column.Position == tree.DayPosition && column.Of.Table.HasEvents()
	}
	for _, column := range relation.Visible() {
		if isOwnDay(column) && l.hasValue(relation, column.At(0)) {
			return column
		}
	}
	return l.dayOfUnion(relation)
}

// dayOfUnion gives a Union, or the first one that a relation passes on, a column for the day that each arm counts. Nothing else may have read it.
func (l *lowering) dayOfUnion(relation *tree.Relation) *tree.Column {
	for ; relation.Op != tree.Union; relation = relation.Inputs[0] {
		if relation.Op == tree.Group || relation.Inputs == nil {
			return nil
		}
	}
	var days []*tree.Column
	for _, arm := range relation.Inputs {
		days = append(days, l.countedDay(arm))
	}
	if slices.Contains(days, nil) {
		return nil
	}
	column := *days[0] // whose number is free above the Union
	column.Of, column.Position, column.Value = relation, len(relation.Columns), nil
	relation.Columns = append(relation.Columns, &column)
	for i, own := range days {
		relation.Arms[i] = append(relation.Arms[i], own.At(0))
	}
	return &column
}

func (l *lowering) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); len(l.notes) < mostNotes && !slices.Contains(l.notes, text) {
		l.notes = append(l.notes, text)
	}
}
