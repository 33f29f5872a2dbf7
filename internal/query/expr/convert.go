package expr

import "ration/internal/query/syntax"

// Coerce converts n to a type as PostgreSQL does unasked, or refuses.
func Coerce(n *Node, to Type) *Node {
	switch {
	case n.Type == to:
		return n
	case n.Type == Untyped || n.Type.IsNumber() && n.Type < to:
		return convert(n, to)
	}
	syntax.Refuse(syntax.WrongType, n.Offset, "this is %v where %v is needed: %s", n.Type, to, advice(n.Type, to))
	return nil
}

func advice(from, to Type) string {
	switch {
	case to == Boolean:
		return "compare it with something, as in age > 0"
	case from == Boolean && to.IsNumber():
		return "cast it, as in readmitted::int"
	case to == Text:
		return "put text and codes in single quotes, or cast with ::text"
	case to == Date:
		return "write a date in quotes, as '2026-12-01'"
	}
	return "cast it with ::" + to.String()
}

// unify converts the nodes, in place, to the one type that fits them all.
func unify(nodes []*Node) Type {
	common := Untyped
	for _, n := range nodes {
		if common == Untyped || common.IsNumber() && n.Type > common {
			common = n.Type
		}
	}
	if common == Untyped {
		common = Text
	}
	for i, n := range nodes {
		nodes[i] = Coerce(n, common)
	}
	return common
}

// Number refuses anything but a number.
func Number(n *Node) *Node {
	if n.Type.IsNumber() {
		return n
	}
	return Coerce(n, Numeric)
}

// convert makes an explicit cast.
func convert(n *Node, to Type) *Node {
	from := n.Type
	switch {
	case from == to || from == Untyped && to == Text:
		return n.retyped(to)
	case from == Untyped || from == Text:
		return fromText(n, to)
	case to == Text:
		return toText(n)
	case from.IsNumber() && to == Float:
		return asFloat(n)
	case from == Float && to == Numeric:
		return withPlaces(n.retyped(to), unknownPlaces)
	case from == Float && to.isWhole():
		return apply(toWhole, to, apply(roundToEven, Float, n))
	case from == Numeric && to.isWhole():
		return apply(toWhole, to, n)
	case from == Boolean && to == Integer && n.Reads == ManyVariables: // planners split on a CASE
		return choose(n, integer(1, n.Offset), not(n), integer(0, n.Offset), NewConstant(Null, to, n.Offset))
	case from.isWhole() && to.IsNumber() || from == Boolean && to == Integer:
		return withPlaces(n.retyped(to), 0)
	case from == Integer && to == Boolean:
		return not(member(n, nil, Whole(0)))
	}
	syntax.Refuse(syntax.WrongType, n.Offset, "%v cannot be cast to %v: cast a boolean to int first, or take a part of a date with EXTRACT", from, to)
	return nil
}

func fromText(n *Node, to Type) *Node {
	parse, example := textToNumber, "12.5"
	switch to {
	case Boolean:
		parse, example = textToBoolean, "TRUE or FALSE"
	case Date:
		parse, example = textToDate, "'2026-12-01', or cast it to date or timestamp if it has a time of day"
	case Integer, Bigint:
		parse, example = textToWhole, "12"
	}
	parsed := apply(parse, to, n)
	if parsed.Op == Constant && parsed.Value.IsNull() && !n.Value.IsNull() {
		syntax.Refuse(syntax.WrongType, n.Offset, "%.40q is not a valid %v: write one like %s", n.Value.text, to, example)
	}
	switch to {
	case Numeric:
		return withPlaces(parsed, unknownPlaces)
	case Float:
		return asFloat(parsed)
	}
	return parsed
}

func toText(n *Node) *Node {
	places := 0
	switch n.Type {
	case Boolean:
		return apply(booleanToText, Text, n)
	case Date:
		return apply(dateToText, Text, n)
	case Numeric:
		if places = n.places; places < 0 || places > 9 {
			syntax.Refuse(syntax.Unsupported, n.Offset, "the decimal places of this number are not fixed: ROUND it to nine or fewer before making it text")
		}
	}
	return apply(numberToText, Text, n, integer(int64(places), n.Offset))
}

func withPlaces(n *Node, places int) *Node {
	if n.places == places {
		return n
	}
	changed := *n
	changed.places = places
	return &changed
}

func (b Binder) cast(e *syntax.Expr) *Node {
	var to Type
	switch e.Text {
	case "int2", "int4":
		to = Integer
	case "int8":
		to = Bigint
	case "numeric":
		to = Numeric
	case "float8":
		to = Float
	case "text", "varchar":
		to = Text
	case "bool":
		to = Boolean
	case "date", "timestamp", "timestamptz":
		to = Date
	case "interval":
		syntax.Refuse(syntax.Unsupported, e.Offset, "an interval can only be added to a date or taken from one, as in visit_date - INTERVAL '1 month'")
	case syntax.Moment:
		refuseMoment(e.Offset)
	default:
		syntax.Refuse(syntax.Unsupported, e.Offset, "casts go to int, bigint, numeric, float, text, boolean or date, not to %s", e.Text)
	}
	n, modifiers := b.convert(b.Bind(e.Args[0]), to), e.Args[1:]
	switch {
	case len(modifiers) == 0:
		return n
	case to == Numeric && len(modifiers) == 1:
		return apply(toWhole, to, n)
	case to == Numeric && len(modifiers) == 2:
		return roundTo(roundAt, n, b.Bind(modifiers[1]))
	case e.Text == "varchar" && len(modifiers) == 1:
		return apply(leading, to, n, Coerce(b.Bind(modifiers[0]), Integer))
	}
	syntax.Refuse(syntax.Unsupported, e.Offset, "only numeric and varchar take a size: leave it out")
	return nil
}

func refuseMoment(offset int) {
	syntax.Refuse(syntax.Unsupported, offset, "rows have no time of day, so this can only be compared with a day, or be moved by whole days: cast it to date")
}
