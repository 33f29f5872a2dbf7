package query

import (
	"errors"
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/lower"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// A Span is the days that a statement's conditions allow.
type Span struct {
	// First and Last are nil for an end that they leave open.
	First, Last *day.Day
	// Reads has the days of each use of a table. It is nil if only an earlier release accepts the statement.
	Reads []TableDays
}

// Days returns the statement's Span.
func (s *Statement) Days(dataset *schema.Dataset) (span Span, err error) {
	// The days name a request, and this may be the retry of one that an earlier release accepted.
	// If it is not, Prepare refuses it.
	for _, sampler := range []uint32{Sampler, expr.Sampler060, expr.Sampler050, expr.Sampler040, expr.Sampler010} {
		if span, err = s.Under(sampler).span(dataset); sampler != Sampler {
			span.Reads = nil
		}
		if _, refused := errors.AsType[*Error](err); !refused || s.tree.IsNew && sampler == expr.Sampler060 {
			break
		}
	}
	return span, err
}

// DayColumns returns what WHERE must bound in the tables that the statement names, each once.
func (s *Statement) DayColumns(dataset *schema.Dataset) (names []string) {
	for _, source := range s.tree.Tables {
		if table := dataset.Table(source.Table); table != nil {
			name := table.Day.Column
			if table.HasSpans() {
				name = "the spans of " + table.Name // whose dates may be hidden from the analyst
			}
			if name != "" && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (s *Statement) span(dataset *schema.Dataset) (_ Span, err error) {
	if s, err = s.boundTo(dataset); err != nil {
		return Span{}, err
	}
	defer syntax.Catch(s.tree.SQL, &err)
	parts := []*Statement{s}
	if s.bound.Outer != nil {
		parts = s.parts()
	}
	var span Span
	first, last, hasFirst, hasLast := expr.LastDay, expr.FirstDay, true, true
	for _, part := range parts {
		days := part.bound.allowedDays(func(table int, days day.Range) { span.Reads = append(span.Reads, TableDays{table, days}) })
		if a := part.bound.Aggregates[0]; !part.bound.needsProgram(a) {
			span.Reads = append(span.Reads, TableDays{a.Input.Table.Position, days})
		}
		first, last = min(first, days.First), max(last, days.Last)
		hasFirst, hasLast = hasFirst && !IsOpenEnd(days.First), hasLast && !IsOpenEnd(days.Last)
	}
	if hasFirst {
		span.First = &first
	}
	if hasLast {
		span.Last = &last
	}
	return span, nil
}

// An end in the outermost year of searchedDays comes from no test, or from one that recurs, such as one of the month.
var searchedDays = day.Range{First: day.Date(1899, 1, 1), Last: day.Date(2200, 12, 31)}

// IsOpenEnd reports whether an end of a range of Reads is one that the statement leaves open.
func IsOpenEnd(end day.Day) bool { return end < day.Date(1900, 1, 1) || end > day.Date(2199, 12, 31) }

// Reads returns those of the statement's Span.
func (s *Statement) Reads(dataset *schema.Dataset) ([]TableDays, error) {
	span, err := s.span(dataset)
	return span.Reads, err
}

// WrittenReads is Reads, but an end is open if it follows only from a column's declared bounds, as that of day < born + 365 * 65 does.
// It finds those by binding the statement again, with all bounds centuries wider.
func (s *Statement) WrittenReads(dataset *schema.Dataset) ([]TableDays, error) {
	const years = 400
	loose, unbound := *dataset, *s
	loose.Tables, unbound.bound = nil, nil
	for _, table := range dataset.Tables {
		own := *table
		own.Columns = slices.Clone(table.Columns)
		for i := range own.Columns {
			if c := &own.Columns[i]; c.Type == schema.Date {
				c.Min, c.Max = max(c.Min-365*years, int64(expr.FirstDay)), min(c.Max+365*years, int64(expr.LastDay))
			} else if c.Type == schema.Integer && c.Size() < math.MaxInt32 { // such as a year of birth
				c.Min, c.Max = c.Min-years, c.Max+years
			}
		}
		loose.Tables = append(loose.Tables, &own)
	}
	return unbound.Reads(&loose)
}

// allowedDays tells reads of each table that a program reads.
func (s *boundStatement) allowedDays(reads func(table int, days day.Range)) day.Range {
	if a := s.Aggregates[0]; s.needsProgram(a) {
		request := s.requestToLower(a, searchedDays)
		request.Reads = reads
		return someDays(lower.Days(request), nil)
	}
	p := s.planner(searchedDays)
	p.unchecked, p.seeksDays = true, true
	p.narrowDays(p.binding.rowBinder("WHERE").Condition(p.tree.Where))
	return p.TableDays
}

func checkRange(days day.Range) {
	if days.Len() == 0 || days.First < expr.FirstDay || days.Last > expr.LastDay {
		syntax.Refuse(syntax.NoDays, syntax.Nowhere, "%v is no range of days: give a first day that is not after the last", days)
	}
}

// narrowDays drops the days at either end on which no row can pass where.
func (x *evaluator) narrowDays(where *expr.Node) {
	checkRange(x.TableDays)
	if where == nil {
		return
	}
	mention := where.Find(func(n *expr.Node) bool { return n.Reads == domain.Day })
	if mention == nil {
		return
	}
	for i := range x.ranges {
		x.ranges[i] = expr.Range{HasValue: true, HasNull: true}
	}
	x.recheckBeyond(where)
	first, found := x.outermostDay(where, x.TableDays, false)
	if !found {
		syntax.Refuse(syntax.NoDays, mention.Offset, "WHERE allows no day from %v: change the condition or the range", x.TableDays)
	}
	x.TableDays.First = first
	x.TableDays.Last, _ = x.outermostDay(where, x.TableDays, true)
}

// outermostDay returns the earliest or latest of the days on which where may be true.
func (x *evaluator) outermostDay(where *expr.Node, days day.Range, latest bool) (day.Day, bool) {
	// Short runs go straight to their days, which nearly halves the work on a
	// condition that has no bounds over a run, such as one on to_char.
	const shortRun = 16
	if days.Len() == 1 || days.Len() > shortRun {
		x.spend(where, where.Size)
		x.ranges[domain.Day] = expr.Between(expr.Whole(int64(days.First)), expr.Whole(int64(days.Last)))
		if possible := where.Bound(x.ranges).Truths()&expr.True != 0; !possible || days.Len() == 1 {
			x.recheckDropped(where, !possible)
			return days.First, possible
		}
	}
	middle := days.First + day.Day(days.Len()/2)
	near, far := day.Range{First: days.First, Last: middle - 1}, day.Range{First: middle, Last: days.Last}
	if latest {
		near, far = far, near
	}
	if d, found := x.outermostDay(where, near, latest); found {
		return d, true
	}
	return x.outermostDay(where, far, latest)
}
