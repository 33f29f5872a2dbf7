package syntax

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// The codes of refusals. None depends on any row, and none costs anything.
const (
	BadSyntax       = "sql_syntax"
	Unsupported     = "sql_unsupported"
	RawRows         = "raw_rows"
	OnlyPublic      = "only_public"
	Subquery        = "subquery_unsupported"
	CrossesPatients = "crosses_patients"
	NeedsAnchor     = "needs_anchor"
	NeedsBound      = "needs_bound"
	BadLimit        = "bad_limit"
	UnknownDataset  = "unknown_dataset"
	UnknownColumn   = "unknown_column"
	AmbiguousName   = "ambiguous_name"
	UnknownFunction = "unknown_function"
	ProtectedColumn = "protected_column"
	WrongType       = "wrong_type"
	Ungrouped       = "ungrouped_column"
	Misplaced       = "misplaced_aggregate"
	TooLong         = "query_too_long"
	TooDeep         = "query_too_deep"
	TooComplex      = "query_too_complex"
	TooLarge        = "result_too_large"
	TooSlow         = "query_too_slow"
	NoDays          = "no_days"
	NoRows          = "no_rows"
	BadCost         = "bad_cost"
	CostTooLow      = "cost_too_low"
	ErrorTarget     = "error_needs_counts"
)

// Error is a refusal. Its message names the place and says what to do instead.
type Error struct {
	Code    string
	Message string
	// Position counts characters from 1, as PostgreSQL does. It is 0 when no
	// one place is at fault.
	Position int
}

func (e *Error) Error() string { return e.Message }

// Nowhere is the offset of a refusal that has no place in the text.
const Nowhere = -1

type refusal struct {
	code    string
	offset  int
	message string
}

// Refuse abandons the work on a query because of the text at a byte offset.
// It unwinds to the deferred Catch, which spares the many recursive functions
// in between an error result.
func Refuse(code string, offset int, format string, args ...any) {
	panic(refusal{code, offset, fmt.Sprintf(format, args...)})
}

// RefuseClock refuses such as CURRENT_TIME, and CURRENT_DATE where no date is defined.
func RefuseClock(offset int) {
	Refuse(Unsupported, offset, "a query must mean the same whenever it is retried: write the date out, as '2026-12-01'")
}

type abandoned struct{ err error }

// Abandon ends the work on a query with an error that is not the query's fault, unless that is nil.
func Abandon(err error) {
	if err != nil {
		panic(abandoned{err})
	}
}

// Catch, when deferred, turns a call of Refuse into an *Error about sql, and one of Abandon into its error.
func Catch(sql string, err *error) { report(recover(), sql, err) }

func report(recovered any, sql string, err *error) {
	switch caught := recovered.(type) {
	case nil:
	case refusal:
		*err = caught.locate(sql)
	case abandoned:
		*err = caught.err
	default:
		panic(caught)
	}
}

// RefuseOnlyIf runs a check, and drops its refusal unless that binds.
func RefuseOnlyIf(binds func() bool, check func()) {
	defer func() {
		caught := recover()
		if _, isRefusal := caught.(refusal); caught != nil && (!isRefusal || binds()) {
			panic(caught)
		}
	}()
	check()
}

func (r refusal) locate(text string) *Error {
	if r.offset == Nowhere {
		return &Error{Code: r.code, Message: r.message}
	}
	view, sql, offset := partAt(text, r.offset)
	before := sql[:offset]
	place := "at the end of the query"
	if excerpt, _, _ := strings.Cut(sql[offset:], "\n"); excerpt != "" {
		line, lineStart := strings.Count(before, "\n")+1, strings.LastIndexByte(before, '\n')+1
		place = fmt.Sprintf("at line %d, column %d", line, utf8.RuneCountInString(before[lineStart:])+1)
		if view == "" { // a project's view may have text that its reader must not see
			place += fmt.Sprintf(", near %.24q", excerpt)
		}
	}
	if view != "" {
		return &Error{Code: r.code, Message: "in the view " + view + ", " + place + ": " + r.message}
	}
	return &Error{r.code, place + ": " + r.message, utf8.RuneCountInString(before) + 1}
}
