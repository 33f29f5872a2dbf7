package expr

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/syntax"
)

// Binder gives parsed expressions their types. Like the rest of the package,
// it reports faults through syntax.Refuse.
type Binder struct {
	// Resolve is asked about every column and call. For a call it may return
	// nil, which leaves it to the built-in functions.
	Resolve func(*syntax.Expr) *Node
	// Steps counts down the work that binding may still take. An expression takes
	// at least its Size, so this also bounds any later walk over all of them:
	// COALESCE and CASE share subexpressions, and nesting them grows exponentially.
	Steps *int
	// Spent, unless it is nil, is told of each such work.
	Spent func(steps int)
	// Rules decide the meaning of each form whose first meaning was not PostgreSQL's.
	Rules *Rules
	// OfQuery are the query's own rules, if Rules are not.
	OfQuery *Rules
	// CheckCast is set for a new query, which is refused wherever its result might not be PostgreSQL's.
	// It is given each cast that must still be checked against the values that it can meet.
	CheckCast func(TextCast)
	// Declared, unless it is nil, returns the ranges of the first variables.
	Declared func() []Range

	cutToDate *syntax.Expr // see textCutToDate
}

// Bind returns the meaning of e.
func (b Binder) Bind(e *syntax.Expr) *Node {
	before := *b.Steps
	b.spend(e, 1)
	if e.LacksTime && cmp.Or(b.OfQuery, b.Rules).Mends(Sampler070) {
		refuseMoment(e.Offset)
	}
	inner := b
	inner.cutToDate = textCutToDate(e)
	n := inner.bind(e)
	b.spend(e, n.folding+max(0, n.Size-(before-*b.Steps)))
	n.folding = 0
	b.noteFloats(n)
	b.noteTwins(n)
	if b.CheckCast != nil {
		b.refuseUnfaithful(e)
	}
	return n
}

func (b Binder) spend(e *syntax.Expr, steps int) {
	*b.Steps -= steps
	if *b.Steps < 0 {
		syntax.Refuse(syntax.TooComplex, e.Offset, "the query has too many terms: simplify it, or split it in two")
	}
	if b.Spent != nil {
		b.Spent(steps)
	}
}

func (b Binder) bind(e *syntax.Expr) *Node {
	switch e.Kind {
	case syntax.Number:
		n := number(e)
		if n.places == unknownPlaces {
			b.spend(e, floatSteps)
		}
		b.spend(e, len(e.Text)/8)
		return n
	case syntax.String:
		return NewConstant(String(e.Text), Untyped, e.Offset)
	case syntax.Boolean:
		return NewConstant(Bool(e.Text == "true"), Boolean, e.Offset)
	case syntax.Null:
		return NewConstant(Null, Untyped, e.Offset)
	case syntax.Operator:
		return b.operator(e)
	case syntax.Cast:
		return b.cast(e)
	case syntax.Case:
		return choose(b.all(e.Args)...)
	case syntax.Computed:
		return b.computed(e)
	}
	if n := b.Resolve(e); n != nil {
		return n
	}
	return b.call(e)
}

// Condition binds an expression that must be a boolean. Nil stays nil.
func (b Binder) Condition(e *syntax.Expr) *Node {
	if e == nil {
		return nil
	}
	return Coerce(b.Bind(e), Boolean)
}

func (b Binder) all(exprs []*syntax.Expr) []*Node {
	nodes := make([]*Node, len(exprs))
	for i, e := range exprs {
		nodes[i] = b.Bind(e)
	}
	return nodes
}

func number(e *syntax.Expr) *Node {
	v, places := parseNumber(e.Text)
	n := NewConstant(v, Numeric, e.Offset)
	if v.denominator == formFloat {
		n.truth, n.Rounds = new(Only(n.Folded.read(e.Text, v))), true
		whole, err := strconv.ParseUint(e.Text, 10, 64)
		n.Folded.Long, n.Folded.wide = true, err == nil && whole <= 1<<63
	}
	switch n.places = places; {
	case v.IsNull():
		syntax.Refuse(syntax.WrongType, e.Offset, "this number is too large: stay below 1e308")
	case v.denominator != 1 || strings.ContainsAny(e.Text, ".eE"):
	case v.numerator <= math.MaxInt32:
		n.Type = Integer
	default:
		n.Type = Bigint
	}
	return n
}

func integer(n int64, offset int) *Node { return NewConstant(Whole(n), Integer, offset) }

func not(n *Node) *Node { return apply(Not, Boolean, n) }

func (b Binder) operator(e *syntax.Expr) *Node {
	if e.Text == "+" || e.Text == "-" {
		if interval := e.Args[1]; interval.Kind == syntax.Cast && interval.Text == "interval" {
			b.spend(interval, len(interval.Args[0].Text)/8)
			return shift(b.Bind(e.Args[0]), interval.Args[0], nil, e.Text == "-")
		}
		if isMultipleOfInterval(e.Args[1]) && b.Rules.Has(Sampler040) {
			return b.shiftByMultiple(e)
		}
	}
	if e.Text == "in" {
		return b.in(e.Args[0], e.Args[1:])
	}
	args := b.all(e.Args)
	if slices.Contains(comparisons, e.Text) {
		args[0], args[1] = b.besideDate(args[0], e.Args[1], args[1]), b.besideDate(args[1], e.Args[0], args[0])
	}
	switch e.Text {
	case "and", "or":
		for i := range args {
			args[i] = Coerce(args[i], Boolean)
		}
		if e.Text == "and" {
			return logic(And, args...)
		}
		return logic(Or, args...)
	case "row":
		syntax.Refuse(syntax.Unsupported, e.Offset, "a list in parentheses can only be compared with = or IN: write a condition for each of its parts")
	case "not":
		return not(Coerce(args[0], Boolean))
	case "is null":
		return NullTest(args[0])
	case "is distinct from":
		firstNull, secondNull := NullTest(args[0]), NullTest(args[1])
		return choose(firstNull, not(secondNull), secondNull, not(firstNull), not(equal(args[0], args[1])))
	case "=":
		return equal(args[0], args[1])
	case "<>":
		return not(equal(args[0], args[1]))
	case "<":
		return compare(Less, args...)
	case "<=":
		return compare(AtMost, args...)
	case ">", ">=":
		unify(args)
		if e.Text == ">" {
			return compare(Less, args[1], args[0])
		}
		return compare(AtMost, args[1], args[0])
	case "like":
		return apply(Like, Boolean, Coerce(args[0], Text), pattern(args[1]))
	case "ilike":
		return apply(Like, Boolean, apply(lowerCase, Text, Coerce(args[0], Text)), apply(lowerCase, Text, pattern(args[1])))
	case "~", "~*":
		return matchesPattern(args[0], args[1], e.Text == "~*")
	case "^":
		return b.raised(args[0], args[1])
	case "||":
		b.asText(args)
		return apply(concatenate, Text, convert(args[0], Text), convert(args[1], Text))
	}
	return arithmetic(e.Text, args[0], args[1])
}

var comparisons = []string{"=", "<>", "<", "<=", ">", ">=", "is distinct from"}

// besideDate drops the time of day from a quoted text that is compared with a date, as PostgreSQL does.
// If the other side may be a timestamp, the text stays as it is, and is refused.
func (b Binder) besideDate(n *Node, other *syntax.Expr, bound *Node) *Node {
	if n.Type != Untyped || bound.Type != Date || len(n.Value.text) <= dateLength || !cmp.Or(b.OfQuery, b.Rules).Has(Sampler060) {
		return n
	}
	_, _, hasTime := syntax.ParseTime(n.Value.text)
	if !hasTime || !isForm(other, syntax.Cast, "date") && other.Find(IsTimestamp) != nil {
		return n
	}
	return NewConstant(String(n.Value.text[:dateLength]), Untyped, n.Offset)
}

// maxPatternBytes bounds the work of one match or format.
const maxPatternBytes = 256

func pattern(n *Node) *Node {
	if n = Coerce(n, Text); n.Op != Constant || len(n.Value.text) > maxPatternBytes {
		syntax.Refuse(syntax.Unsupported, n.Offset, "a pattern must be quoted text of at most %d bytes, as in 'J1%%'", maxPatternBytes)
	}
	return n
}

func compare(f *Function, args ...*Node) *Node {
	unify(args)
	return apply(f, Boolean, args...)
}

func equal(a, b *Node) *Node {
	args := []*Node{a, b}
	unify(args)
	if a, b = args[0], args[1]; a.Op == Constant {
		a, b = b, a
	}
	if b.Op == Constant && !b.Value.IsNull() {
		return member(a, []*Node{b}, b.Value)
	}
	return logic(And, apply(AtMost, Boolean, a, b), apply(AtMost, Boolean, b, a))
}

// member tests n against a set. If that has numbers, constants are their nodes.
func member(n *Node, constants []*Node, set ...Value) *Node {
	slices.SortFunc(set, Compare)
	in := Node{Op: In, Type: Boolean, Args: []*Node{n}, Set: set, setDigest: digestOf(set), Offset: n.Offset}
	in.keepPrecise(constants)
	return build(in)
}

func (b Binder) in(tested *syntax.Expr, list []*syntax.Expr) *Node {
	subject, set := b.Bind(tested), make([]Value, 0, len(list))
	var constants, others []*Node
	for _, e := range list {
		if e.Kind == syntax.String && subject.Type == Text {
			b.spend(e, 1+len(e.Text)/bytesPerStep)
			set = append(set, String(e.Text))
		} else if item := b.besideDate(b.Bind(e), tested, subject); item.Op == Constant && !item.Value.IsNull() && subject.Type != Untyped && (!subject.Type.IsNumber() || item.Type <= subject.Type) {
			item = Coerce(item, subject.Type)
			set, constants = append(set, item.Value), append(constants, item)
		} else {
			others = append(others, equal(subject, item))
		}
	}
	if len(others) == 0 {
		return member(subject, constants, set...)
	}
	return logic(Or, append(others, member(subject, constants, set...))...)
}

// choose builds a CASE from its arms.
func choose(arms ...*Node) *Node {
	var results []*Node
	for i := 0; i+1 < len(arms); i += 2 {
		arms[i] = Coerce(arms[i], Boolean)
		results = append(results, arms[i+1])
	}
	results = append(results, arms[len(arms)-1])
	n := Node{Op: Case, Type: unify(results), Args: arms, Offset: arms[0].Offset, places: results[0].places}
	for i, result := range results {
		arms[min(2*i+1, len(arms)-1)] = result
		if result.places != n.places && (result.Op != Constant || !result.Value.IsNull()) {
			n.places = unknownPlaces
		}
	}
	return build(n)
}

func arithmetic(operator string, a, b *Node) *Node {
	switch {
	case operator == "-" && a.Type == Date && (b.Type == Date || b.Type == Untyped):
		return apply(Minus, Integer, a, Coerce(b, Date))
	case operator == "-" && a.Type == Date:
		return apply(addDays, Date, a, arithmetic("-", integer(0, b.Offset), Coerce(b, Integer)))
	case operator == "+" && a.Type == Date:
		return apply(addDays, Date, a, Coerce(b, Integer))
	case operator == "+" && b.Type == Date:
		return arithmetic("+", b, a)
	}
	args := []*Node{a, b}
	for _, arg := range args {
		if arg.Type != Untyped || a.Type == b.Type {
			Coerce(arg, Float) // only to refuse what is no number
		}
	}
	t := unify(args)
	f, places := Plus, max(args[0].places, args[1].places)
	switch operator {
	case "-":
		f = Minus
	case "*":
		f, places = Times, args[0].places+args[1].places
	case "%":
		f = remainder
	case "/":
		if f = quotient; !t.isWhole() {
			f, places = Over, unknownPlaces
		}
	case "^":
		if f, places = power, unknownPlaces; t != Numeric {
			t, args[0], args[1] = Float, Coerce(args[0], Float), Coerce(args[1], Float)
		}
	}
	if !t.IsNumber() {
		syntax.Refuse(syntax.WrongType, a.Offset, "arithmetic needs numbers: write them without quotes")
	}
	if args[0].places < 0 || args[1].places < 0 {
		places = unknownPlaces
	}
	result := withPlaces(apply(f, t, args...), places)
	if f == Over && t == Numeric && result.Folded.wide { // PostgreSQL may divide it as an integer
		result.Folded.Wrong = true
	}
	return result
}

// shiftByMultiple binds such as fill_date + days_supply * INTERVAL '1 day'.
func (b Binder) shiftByMultiple(e *syntax.Expr) *Node {
	times, interval := e.Args[1].Args[0], e.Args[1].Args[1]
	if isInterval(times) {
		times, interval = interval, times
	}
	b.spend(interval, len(interval.Args[0].Text)/8)
	count := b.Bind(times)
	if count.Type != Bigint {
		count = Coerce(count, Integer)
	}
	return shift(b.Bind(e.Args[0]), interval.Args[0], count, e.Text == "-")
}

// shift adds an interval to a date, or subtracts it. It does so several times, unless times is nil.
func shift(n *Node, interval *syntax.Expr, times *Node, backwards bool) *Node {
	months, days, ok := ParseInterval(interval.Text)
	if !ok || interval.Kind != syntax.String {
		syntax.Refuse(syntax.WrongType, interval.Offset, "write an interval in whole days, weeks, months or years, as INTERVAL '3 months'")
	}
	if backwards {
		months, days = -months, -days
	}
	if times != nil {
		if n = Coerce(n, Date); months != 0 {
			n = apply(addMonths, Date, n, arithmetic("*", times, integer(months, n.Offset)))
		}
		return apply(addDays, Date, n, arithmetic("*", times, integer(days, n.Offset)))
	}
	return apply(addDays, Date, apply(addMonths, Date, Coerce(n, Date), integer(months, n.Offset)), integer(days, n.Offset))
}

// NullTest returns n IS NULL.
func NullTest(n *Node) *Node { return logic(IsNull, n) }
