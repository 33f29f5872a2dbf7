package syntax

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The parser rewrites the forms in this file into simpler ones, so that no later step needs to know them.

// similarPattern matches the parts of a pattern of SIMILAR TO that a regular expression writes otherwise, and lists in brackets.
var similarPattern = regexp.MustCompile(`\[[^]]*]|[%_.^$\\]`)

// similar reads the rest of text SIMILAR TO 'pattern', as a regular expression.
func (p *parser) similar(subject *Expr, offset int) *Expr {
	p.expect("to")
	pattern := p.expr(membership + 1)
	parts, escape := similarPattern, token{kind: text}
	if p.accept("escape") {
		escape, p.isNew = p.take(), true
	}
	if pattern.Kind != String || escape.kind != text || len(escape.text) > 1 || escape.text != "" && inBrackets(pattern.Text, escape.text) {
		Refuse(Unsupported, pattern.Offset, "write this pattern as one quoted text, with no escape inside brackets, as in SIMILAR TO '(E10|E11)%%'")
	}
	if escape.text != "" {
		parts = regexp.MustCompile(regexp.QuoteMeta(escape.text) + `.?|` + parts.String())
	}
	pattern.Text = "^(" + parts.ReplaceAllStringFunc(pattern.Text, func(part string) string {
		if plain, isEscaped := strings.CutPrefix(part, escape.text); isEscaped && escape.text != "" {
			if plain == "_" || plain == "%" {
				return plain
			}
			return `\` + cmp.Or(plain, `\`) // as in PostgreSQL; the planner refuses any that may mean something else to it
		}
		switch part {
		case "%":
			return ".*"
		case "_":
			return "."
		case ".", "^", "$", `\`:
			return `\` + part
		}
		return part
	}) + ")$"
	return p.node(Operator, offset, "~", subject, pattern)
}

func inBrackets(pattern, text string) bool {
	return slices.ContainsFunc(similarPattern.FindAllString(pattern, -1), func(part string) bool { return part[0] == '[' && strings.Contains(part, text) })
}

// overlaps reads the rest of (start, end) OVERLAPS (start, end). A period lacks its last day unless that is also its first,
// and its ends may come in either order.
func (p *parser) overlaps(first *Expr) *Expr {
	at := p.take().offset
	operator := func(text string, args ...*Expr) *Expr { return p.node(Operator, at, text, args...) }
	periods, starts, known := []*Expr{first, p.expr(sign)}, []*Expr{}, operator("and")
	var ends []*Expr
	for _, period := range periods {
		if period.Kind != Operator || period.Text != "row" || len(period.Args) != 2 {
			Refuse(BadSyntax, period.Offset, "give each period as two dates, as in (day, end_day) OVERLAPS (start_date, end_date)")
		}
		ends = append(ends, period.Args...)
		for i, end := range period.Args {
			period.Args[i] = p.node(Cast, end.Offset, "date", end)
			known.Args = append(known.Args, operator("not", operator("is null", period.Args[i])))
		}
		starts = append(starts, p.node(Call, at, "least", period.Args...))
	}
	startsInside := operator("or")
	for i, start := range starts {
		end := p.node(Call, at, "greatest", periods[1-i].Args...)
		startsInside.Args = append(startsInside.Args, operator("and", operator(">", start, starts[1-i]), operator("<", start, end)))
	}
	spelled := p.node(Case, at, "", startsInside, p.node(Boolean, at, "true"), known, operator("=", starts...), p.node(Null, at, ""))
	if p.periodEnds == nil {
		p.periodEnds = map[*Expr][]*Expr{}
	}
	p.periodEnds[spelled] = ends
	return spelled
}

// multiple returns count * INTERVAL '1 unit'.
func (p *parser) multiple(count *Expr, unit string) *Expr {
	return p.node(Operator, count.Offset, "*", count, p.node(Cast, count.Offset, "interval", p.node(String, count.Offset, "1 "+unit)))
}

// noTime matches the end of an interval of whole days, as Python's drivers write it.
var noTime = regexp.MustCompile(` (0\.0+ seconds|0?0:00:00)$`)

// interval respells such casts as (days_supply || ' days')::interval and '30 days 0:00:00'::interval.
func (p *parser) interval(cast *Expr) *Expr {
	value := cast.Args[0]
	if value.Kind == Operator && value.Text == "||" && value.Args[1].Kind == String && len(strings.Fields(value.Args[1].Text)) == 1 {
		return p.multiple(value.Args[0], value.Args[1].Text)
	}
	if value.Kind == String && noTime.MatchString(value.Text) {
		value.Text = noTime.ReplaceAllString(value.Text, "")
	}
	return cast
}

// makeInterval reads the rest of make_interval(days => 30). SQLAlchemy gives days as seconds.
func (p *parser) makeInterval() *Expr {
	const secondsPerDay = 24 * 60 * 60
	unit := p.take()
	if p.accept("=>") {
		count := p.expr(lowest)
		if seconds, _ := strconv.ParseFloat(count.Text, 64); unit.is("secs") && count.Kind == Number && math.Mod(seconds, secondsPerDay) == 0 {
			unit.text, count.Text = "days", strconv.FormatFloat(seconds/secondsPerDay, 'f', -1, 64)
		}
		if p.accept(")") {
			return p.multiple(count, unit.text)
		}
	}
	Refuse(Unsupported, unit.offset, "give make_interval one named argument, as in make_interval(days => 30)")
	return nil
}

// array reads ARRAY[...], and returns its elements. A cast such as ::text[] is applied to each.
func (p *parser) array() []*Expr {
	if !p.accept("array") || !p.accept("[") {
		Refuse(Unsupported, p.peek().offset, "list the values here, as in ARRAY['J10', 'J11'], or use IN (...)")
	}
	elements := p.list(nil)
	if p.expect("]"); p.accept("::") {
		start := p.next
		for i, element := range elements {
			if p.next = start; !p.second().is("[") {
				p.expected("a type such as text[]")
			}
			elements[i] = p.castTo(element)
		}
		p.expect("[")
		p.expect("]")
	}
	return elements
}

func (p *parser) atUnnest() bool { return !p.ofCatalog && p.peek().is("unnest") && p.second().is("(") }

// unnest reads unnest(ARRAY[...]) and its alias, as VALUES.
func (p *parser) unnest() *FromItem {
	source := &FromItem{Offset: p.take().offset, Alias: "unnest", Query: &Select{Limit: NoLimit}}
	p.expect("(")
	for _, element := range p.array() {
		source.Query.Values = append(source.Query.Values, []*Expr{element})
	}
	p.expect(")")
	if p.alias(source); source.Columns == nil {
		source.Columns = []string{source.Alias}
	}
	p.flat = false
	return source
}

// firstOfGroup reads (array_agg(value ORDER BY ...))[1], as the greatest of a group's values of first_value(value).
func (p *parser) firstOfGroup() *Expr {
	p.expect("(")
	at := p.take().offset
	p.expect("(")
	first := p.node(Call, at, "first_value", p.expr(lowest))
	if !p.accept("order") {
		refuseList(at)
	}
	first.Clauses, p.flat = &Clauses{Over: &Window{Order: p.orderBy(), From: -Unbounded, OfGroup: true}}, false
	for _, text := range []string{")", ")", "[", "1", "]"} {
		if t := p.take(); t.text != text || t.kind != symbol && t.kind != number {
			refuseList(at)
		}
	}
	return p.node(Call, at, "max", first)
}

func refuseList(offset int) {
	Refuse(RawRows, offset, "a list of rows' values cannot be made: for a patient's last value, write (array_agg(value ORDER BY day DESC))[1], "+
		"or SELECT DISTINCT ON (patient_id) ... ORDER BY patient_id, day DESC")
}
