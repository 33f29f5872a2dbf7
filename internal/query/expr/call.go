package expr

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/syntax"
)

// builtin binds calls of one function.
type builtin struct {
	fewest, most int // arguments
	bind         func(args []*Node) *Node
}

var builtins = map[string]builtin{
	"coalesce": {1, math.MaxInt, coalesce},
	"greatest": {1, math.MaxInt, func(args []*Node) *Node { return extreme(larger, args) }},
	"least":    {1, math.MaxInt, func(args []*Node) *Node { return extreme(smaller, args) }},
	"nullif":   {2, 2, nullIf},

	"abs":          {1, 1, absolute},
	"mod":          {2, 2, func(args []*Node) *Node { return arithmetic("%", args[0], args[1]) }},
	"power":        {2, 2, nil}, // see revisedCall
	"pow":          {2, 2, nil},
	"round":        {2, 2, func(args []*Node) *Node { return roundTo(roundAt, args[0], args[1]) }},
	"trunc":        {2, 2, func(args []*Node) *Node { return roundTo(truncateAt, args[0], args[1]) }},
	"width_bucket": {4, 4, widthBucket},

	"substr":    {2, 3, substring},
	"substring": {2, 3, substring},
	"left":      {2, 2, func(args []*Node) *Node { return apply(leading, Text, Coerce(args[0], Text), Coerce(args[1], Integer)) }},
	"right": {2, 2, func(args []*Node) *Node {
		return apply(trailing, Text, Coerce(args[0], Text), Coerce(args[1], Integer))
	}},
	"lower":  {1, 1, func(args []*Node) *Node { return apply(lowerCase, Text, Coerce(args[0], Text)) }},
	"upper":  {1, 1, func(args []*Node) *Node { return apply(upperCase, Text, Coerce(args[0], Text)) }},
	"length": {1, 1, func(args []*Node) *Node { return apply(length, Integer, Coerce(args[0], Text)) }},
	"concat": {1, syntax.MaxDepth, concat},

	"date":       {1, 1, func(args []*Node) *Node { return convert(args[0], Date) }},
	"date_trunc": {2, 2, func(args []*Node) *Node { return datePart(truncations, Date, args) }},
	"extract":    {2, 2, func(args []*Node) *Node { return datePart(fields, Numeric, args) }},
	"date_part":  {2, 2, func(args []*Node) *Node { return convert(datePart(fields, Numeric, args), Float) }},
	"epiweek":    {1, 1, func(args []*Node) *Node { return apply(fields["epiweek"], Integer, Coerce(args[0], Date)) }},
	"epiyear":    {1, 1, func(args []*Node) *Node { return apply(fields["epiyear"], Integer, Coerce(args[0], Date)) }},
	"to_char":    {2, 2, formatted},
}

// builtins040 are unknown to release 0.3.0.
var builtins040 = map[string]builtin{
	"starts_with": {2, 2, ofTexts(startsWith, Boolean)},
	"strpos":      {2, 2, ofTexts(position, Integer)},
	"trim":        {1, 1, ofTexts(trimmed, Text)},
	"split_part":  {3, 3, splitPart},
	"position":    {2, 2, ofTexts(position, Integer)},
	"char_length": {1, 1, ofTexts(length, Integer)},
	"replace":     {3, 3, replace},
	"make_date":   {3, 3, makeDate},
	"to_date":     {2, 2, toDate},
	"like_escape": {2, 2, likeEscape},
}

func (b Binder) call(e *syntax.Expr) *Node {
	if b.Rules.Has(Sampler040) && IsPartOfPeriod(e) {
		return b.partOfPeriod(e)
	}
	simple, isSimple := ofOneNumber[e.Text]
	f, known := builtins[e.Text]
	if !known && b.Rules.Has(Sampler040) {
		f, known = builtins040[e.Text]
	}
	switch {
	case e.Text == "age":
		refuseAge(e.Offset)
	case !known && !isSimple:
		names := slices.AppendSeq(slices.Collect(maps.Keys(builtins)), maps.Keys(ofOneNumber))
		names = slices.AppendSeq(names, maps.Keys(builtins040))
		slices.Sort(names)
		syntax.Refuse(syntax.UnknownFunction, e.Offset, "there is no function %s: the aggregates are count, sum, avg, min, max, variance, stddev, median, percentile_cont and percentile_disc, and the other functions are %s",
			e.Text, strings.Join(slices.Compact(names), ", "))
	case e.Clauses != nil:
		syntax.Refuse(syntax.Misplaced, e.Offset, "%s is not an aggregate: put *, DISTINCT, FILTER or WITHIN GROUP on the aggregate itself", e.Text)
	case isSimple && len(e.Args) == 1:
		n, function := Number(b.Bind(e.Args[0])), simple.Function
		if n.Type == Numeric && simple.places == unknownPlaces {
			b.Rules.ChangedIn(Sampler030)
			if b.Rules.Has(Sampler030) {
				return withPlaces(apply(shortened, Numeric, apply(function, Numeric, n)), unknownPlaces)
			}
		}
		if n.Type == Numeric {
			return withPlaces(apply(function, Numeric, n), simple.places)
		}
		if function == toWhole {
			function = roundToEven
		}
		return apply(ToFloat, Float, apply(function, Float, n))
	case !known || len(e.Args) < f.fewest || len(e.Args) > f.most:
		syntax.Refuse(syntax.WrongType, e.Offset, "%s does not take %d arguments: give it %s", e.Text, len(e.Args), f.arity())
	}
	args := b.all(e.Args)
	if n := b.revisedCall(e.Text, args); n != nil {
		return n
	}
	return f.bind(args)
}

func (f builtin) arity() string {
	switch {
	case f.most == math.MaxInt:
		return "at least one"
	case f.fewest < f.most:
		return strconv.Itoa(f.fewest) + " to " + strconv.Itoa(f.most)
	}
	return strconv.Itoa(max(f.fewest, 1))
}

func coalesce(args []*Node) *Node {
	var arms []*Node
	for _, arg := range args[:len(args)-1] {
		arms = append(arms, not(NullTest(arg)), arg)
	}
	return choose(append(arms, args[len(args)-1])...)
}

// extreme builds GREATEST or LEAST, which ignore NULL.
func extreme(f *Function, args []*Node) *Node {
	t, result := unify(args), args[0]
	for _, arg := range args[1:] {
		result = coalesce([]*Node{withPlaces(apply(f, t, result, arg), unknownPlaces), result, arg})
	}
	return result
}

func nullIf(args []*Node) *Node {
	// An integer is compared with another type of number, and returned, as that type.
	if args[0].Type.isWhole() && args[1].Type.isWhole() {
		return choose(equal(args[0], args[1]), NewConstant(Null, Untyped, args[0].Offset), args[0])
	}
	t := unify(args)
	return choose(equal(args[0], args[1]), NewConstant(Null, t, args[0].Offset), args[0])
}

func absolute(args []*Node) *Node {
	n := Number(args[0])
	return withPlaces(apply(larger, n.Type, n, arithmetic("-", integer(0, n.Offset), n)), n.places)
}

// roundTo rounds at a decimal place. Unlike PostgreSQL, it also takes a float.
func roundTo(f *Function, n, places *Node) *Node {
	rounded := apply(f, Numeric, Number(n), Coerce(places, Integer))
	if places = Coerce(places, Integer); places.Op != Constant || places.Value.IsNull() {
		return withPlaces(rounded, unknownPlaces)
	}
	return withPlaces(rounded, int(min(max(places.Value.Int(), 0), maxPlaces)))
}

func widthBucket(args []*Node) *Node {
	n, low, high, count := Number(args[0]), Number(args[1]), Number(args[2]), Coerce(args[3], Integer)
	for _, arg := range []*Node{low, high, count} {
		if arg.Op != Constant || arg.Value.IsNull() || Compare(low.Value, high.Value) == 0 || count.Value.Float() < 1 {
			syntax.Refuse(syntax.WrongType, arg.Offset, "width_bucket needs two different constant bounds and a positive count, as in width_bucket(age, 0, 100, 10)")
		}
	}
	scaled := apply(Over, Numeric, apply(Times, Numeric, apply(Minus, Numeric, n, low), count), apply(Minus, Numeric, high, low))
	bucket := apply(toWhole, Integer, apply(ofOneNumber["floor"].Function, Numeric, scaled))
	bucket = apply(smaller, Integer, apply(larger, Integer, bucket, integer(-1, n.Offset)), count)
	return apply(Plus, Integer, bucket, integer(1, n.Offset))
}

func substring(args []*Node) *Node {
	text, zero := Coerce(args[0], Text), integer(0, args[0].Offset)
	skipped := arithmetic("-", Coerce(args[1], Integer), integer(1, args[1].Offset))
	if len(args) == 3 {
		text = apply(leading, Text, text, apply(larger, Integer, arithmetic("+", skipped, Coerce(args[2], Integer)), zero))
	}
	return apply(after, Text, text, apply(larger, Integer, skipped, zero))
}

func concat(args []*Node) *Node {
	empty := NewConstant(String(""), Text, args[0].Offset)
	result := empty
	for _, arg := range args {
		text := convert(arg, Text)
		if arg.Type == Boolean {
			text = apply(leading, Text, text, integer(1, arg.Offset))
		}
		result = apply(concatenate, Text, result, coalesce([]*Node{text, empty}))
	}
	return result
}

func datePart(parts map[string]*Function, t Type, args []*Node) *Node {
	f := parts[strings.TrimSuffix(strings.ToLower(args[0].Value.text), "s")]
	if f == nil {
		syntax.Refuse(syntax.Unsupported, args[0].Offset, "name one of these parts of a date: '%s'", strings.Join(slices.Sorted(maps.Keys(parts)), "', '"))
	}
	return apply(f, t, Coerce(args[1], Date))
}

// makeDate gives NULL for a month or a day that the calendar lacks.
func makeDate(args []*Node) *Node {
	first := apply(firstOfMonth, Date, Coerce(args[0], Integer), Coerce(args[1], Integer))
	return apply(withinMonth, Date, first, Coerce(args[2], Integer))
}

var dateLayouts = map[string]string{"YYYYMMDD": "20060102", "YYYY-MM-DD": "2006-1-2", "MM/DD/YYYY": "1/2/2006", "DD/MM/YYYY": "2/1/2006"}

func toDate(args []*Node) *Node {
	text, layout := Coerce(args[0], Text), DateLayout(pattern(args[1]).Value.text)
	parsed, err := time.Parse(layout, text.Value.text)
	if text.Op != Constant || layout == "" || err != nil {
		syntax.Refuse(syntax.Unsupported, text.Offset, "to_date needs a quoted date in one of the formats %s: write it so, or use a cast", strings.Join(slices.Sorted(maps.Keys(dateLayouts)), ", "))
	}
	return NewConstant(date(int64(day.Of(parsed))), Date, text.Offset)
}

// DateLayout returns Go's layout for a format of to_date, or nothing if it is unknown.
func DateLayout(format string) string { return dateLayouts[strings.ToUpper(format)] }

func formatted(args []*Node) *Node {
	format := pattern(args[1])
	if formatDate(Whole(0), format.Value).IsNull() {
		syntax.Refuse(syntax.Unsupported, format.Offset, `to_char knows YYYY, IYYY, Q, MM, Month, Mon, IW, DDD, DD, Day and Dy: put other letters in double quotes, as in 'IYYY-"W"IW'`)
	}
	return apply(toChar, Text, Coerce(args[0], Date), format)
}
