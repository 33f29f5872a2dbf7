package expr

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/syntax"
)

// This file keeps a new query to the casts that give PostgreSQL's result. It only refuses,
// and changes no meaning, so a job that was accepted earlier can skip it.

// TextCast is a cast from text, or from a float to text. Whether it gives PostgreSQL's result depends on the value.
type TextCast struct {
	From *Node
	To   Type
}

// spelling describes the texts of one type, in lower case and without the spaces around them.
type spelling struct {
	read *Function
	// right matches the texts that read is known to take as PostgreSQL does.
	right *regexp.Regexp
	// possible matches at least every text that PostgreSQL accepts. Any other is an error there, and NULL here.
	possible *regexp.Regexp
}

var (
	wholeSpelling = spelling{textToWhole, regexp.MustCompile(`^[+-]?\d{1,18}$`), regexp.MustCompile(`^[+-]?(\d[\d_]*|0[xob][\da-f_]+)$`)}

	numberSpelling = spelling{
		textToNumber, regexp.MustCompile(`^[+-]?(\d{1,99}(\.\d{0,99})?|\.\d{1,99})(e[+-]?\d\d?)?$`),
		regexp.MustCompile(`^[+-]?(nan(\(.*)?|inf|infinity|0[xob].+|[_.]*\d[\d_.]*(e\s*[+-]?[\d_]+)?)$`),
	}

	spellings = map[Type]spelling{
		Integer: wholeSpelling, Bigint: wholeSpelling, Numeric: numberSpelling, Float: numberSpelling,
		Boolean: {textToBoolean, regexp.MustCompile(`^(t|true|y|yes|on|1|f|false|n|no|off|0)$`), regexp.MustCompile(`^(tr?u?e?|ye?s?|fa?l?s?e?|no?|on|off?|0|1)$`)},
		Date: {
			textToDate, regexp.MustCompile(`^(\d{4}-\d\d?-\d\d?|\d{4}-\d\d-\d\d[ t]00:00:00|\d{8})$`),
			regexp.MustCompile(`\d|\b(epoch|infinity|now|today|tomorrow|yesterday)\b`),
		},
	}
)

// Check refuses the cast unless it gives PostgreSQL's result for these values of the variables.
func (c TextCast) Check(variables []Value) {
	value := c.From.Eval(variables)
	if value.IsNull() {
		return
	}
	if c.To == Text {
		if size := math.Abs(value.Float()); size >= 1e15 || size > 0 && size < 1e-4 || size == 0 && mayBeNegativeZero(c.From, variables) {
			syntax.Refuse(syntax.Unsupported, c.From.Offset, "PostgreSQL could write this float with an exponent, or as -0: cast it to int, or to numeric with a size, before making it text")
		}
		return
	}
	form, text := spellings[c.To], strings.ToLower(strings.Trim(value.text, " \t\r\n"))
	if isRead := !form.read.apply(value, Null).IsNull(); isRead && !form.right.MatchString(text) || !isRead && form.possible.MatchString(text) {
		syntax.Refuse(syntax.Unsupported, c.From.Offset, "this can be %.40q, which PostgreSQL may read as another %v than Ration does: "+
			"compare the text itself, or replace that value with CASE or NULLIF inside the cast", value.text, c.To)
	}
}

// mayBeNegativeZero reports whether some step of n negates a float's zero, or reaches it from below, as CEIL(-0.5) does.
func mayBeNegativeZero(n *Node, variables []Value) bool {
	isNegative := func(arg *Node) bool {
		return arg.Eval(variables).Float() < 0 || arg.Function == textToNumber && strings.Contains(arg.Args[0].Eval(variables).text, "-")
	}
	return n.Find(func(step *Node) bool {
		if step.Op != Apply || step.Type != Float || step.Function == Plus || step.Eval(variables).Float() != 0 {
			return false
		}
		if step.Function == Minus { // -x is parsed as 0 - x
			return step.Args[0].Op == Constant && step.Args[0].Value.Float() == 0
		}
		return slices.ContainsFunc(step.Args, isNegative)
	}) != nil
}

// noteCast passes a cast to CheckCast if its result depends on how a value is spelt.
func (b Binder) noteCast(n *Node, to Type) {
	if b.CheckCast != nil && (n.Type == Text && to != Text || n.Type == Float && to == Text) {
		b.CheckCast(TextCast{n, to})
	}
}

// refuseUnfaithful refuses the forms whose meaning here is not PostgreSQL's. e has been bound, so it is well formed.
//
// Ration holds a timestamp as a date, since it is always a midnight. The two compare alike and
// have the same parts. They differ as text, and in a subtraction, which gives an interval.
func (b Binder) refuseUnfaithful(e *syntax.Expr) {
	switch {
	case isForm(e, syntax.Cast, "text", "varchar") && e != b.cutToDate && (len(e.Args) != 2 || !isWholeWithin(e.Args[1], 1, dateLength)), isForm(e, syntax.Operator, "||"), isForm(e, syntax.Call, "concat"),
		isForm(e, syntax.Operator, "-") && !IsTimestamp(e):
		if i := slices.IndexFunc(e.Args, IsTimestamp); i >= 0 {
			syntax.Refuse(syntax.Unsupported, e.Args[i].Offset, "in PostgreSQL this is a timestamp, whose text has a time of day and whose differences are intervals: "+
				"cast it to date first, as in (visit_date + INTERVAL '1 month')::date")
		}
	case isForm(e, syntax.Operator, "+", "-") && isInterval(e.Args[1]) && len(e.Args[1].Args) > 1:
		syntax.Refuse(syntax.Unsupported, e.Args[1].Offset, "write all of an interval inside its quotes, as INTERVAL '1 year 2 months'")
	}
	if e.Kind == syntax.Cast && len(e.Args) > 1 {
		most := map[string]int{"numeric": 1000, "varchar": 10 << 20}[e.Text]
		if !isWholeWithin(e.Args[1], 1, most) || len(e.Args) > 2 && !isWholeWithin(e.Args[2], -maxPlaces, maxPlaces) {
			syntax.Refuse(syntax.Unsupported, e.Offset, "the size of a %s is a plain number from 1 to %d, and a numeric has at most %d places: write it as in numeric(10, 2)", e.Text, most, maxPlaces)
		}
	}
}

func isForm(e *syntax.Expr, kind syntax.Kind, names ...string) bool {
	return e.Kind == kind && slices.Contains(names, e.Text)
}

func isInterval(e *syntax.Expr) bool { return isForm(e, syntax.Cast, "interval") }

func isMultipleOfInterval(e *syntax.Expr) bool {
	return isForm(e, syntax.Operator, "*") && slices.ContainsFunc(e.Args, func(arg *syntax.Expr) bool { return isInterval(arg) && len(arg.Args) == 1 })
}

// isWholeWithin reports whether e is a whole number, written out, from low to high.
func isWholeWithin(e *syntax.Expr, low, high int) bool {
	if isForm(e, syntax.Operator, "-") && isForm(e.Args[0], syntax.Number, "0") {
		return isWholeWithin(e.Args[1], -high, -low)
	}
	number, err := strconv.Atoi(e.Text)
	return e.Kind == syntax.Number && err == nil && low <= number && number <= high
}

// IsTimestamp reports whether PostgreSQL gives e that type.
func IsTimestamp(e *syntax.Expr) bool {
	if bound, ok := e.Bound.(interface{ IsTimestamp() bool }); ok {
		return bound.IsTimestamp()
	}
	switch {
	case isForm(e, syntax.Operator, "+", "-"):
		return isInterval(e.Args[1]) || isMultipleOfInterval(e.Args[1])
	case isForm(e, syntax.Call, "date_trunc"):
		return !strings.HasPrefix(strings.ToLower(e.Args[0].Text), "epiweek") // which only Ration has
	case e.Kind == syntax.Case || isForm(e, syntax.Call, "coalesce", "nullif", "greatest", "least"):
		return slices.ContainsFunc(e.Args, IsTimestamp)
	}
	return isForm(e, syntax.Cast, "timestamp", "timestamptz")
}

const dateLength = len("2026-12-01")

// datePrefix matches a pattern of LIKE that tests nothing past a date's text.
var datePrefix = regexp.MustCompile(`^[\d_-]{0,10}%$`)

// textCutToDate returns the first argument of a call or a test that reads nothing past its tenth character, or nil.
// A timestamp's text starts with its date's, so LEFT(timestamp::text, 7) is right.
func textCutToDate(e *syntax.Expr) *syntax.Expr {
	switch {
	case isForm(e, syntax.Call, "left") && len(e.Args) == 2 && isWholeWithin(e.Args[1], 0, dateLength),
		isForm(e, syntax.Operator, "like", "ilike") && e.Args[1].Kind == syntax.String && datePrefix.MatchString(e.Args[1].Text):
		return e.Args[0]
	case isForm(e, syntax.Call, "substr", "substring") && len(e.Args) == 3:
		if start, err := strconv.Atoi(e.Args[1].Text); err == nil && isWholeWithin(e.Args[2], 0, dateLength+1-start) {
			return e.Args[0]
		}
	}
	return nil
}
