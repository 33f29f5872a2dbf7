package tree

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// Loading respells a row's code as its category declares it: 9201.0 becomes 9201, a curly apostrophe a straight one, and under ignore_case e11 becomes E11.
// A lookup's text stays as it is written, so two files that agree may no longer match. This file refuses a comparison that would miss rows for that reason.

// maxSpellingSteps is the checks' own allowance, so that they leave a job of an earlier sampler all of its steps.
const maxSpellingSteps = 10 * maxSteps

// throughNumber matches a whole number as data frames write it, such as 9201.0 or 1e+05.
var throughNumber = regexp.MustCompile(`^(?:(-?\d+)(?:\.0*|,0)|\d(?:\.\d+)?e\+?\d\d?|\d\.\d+E\+?\d\d?)$`)

func isUnusual(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

// hasPoint reports whether a code is a number with a point, such as 250.1. Beside that, 250.0 is another code than 250.
func hasPoint(code string) bool {
	return strings.Contains(code, ".") && !strings.ContainsFunc(code, unicode.IsLetter)
}

// looseKey is the same for the texts that loading takes for one value.
func looseKey(text string, how reading) string {
	if isUnusual(text) {
		text = schema.LooseKey(schema.PlainText([]byte(text)), false)
	}
	if how.ignoresCase {
		text = strings.ToLower(text)
	}
	if how.hasPoints || text == "" || text[0] > '9' || !strings.ContainsAny(text, ".,eE") {
		return text
	}
	if match := throughNumber.FindStringSubmatch(text); match == nil {
		return text
	} else if match[1] != "" {
		return match[1]
	}
	number, _ := strconv.ParseFloat(text, 64) // the pattern has matched it
	if full := strconv.FormatFloat(number, 'f', -1, 64); len(full) > len(text) || strings.Contains(text, ".") {
		return full
	}
	return text // no program writes 300 as 3e2
}

// reading says how loading reads a category.
type reading struct{ ignoresCase, hasPoints bool }

// spelling describes a category's declared values.
type spelling struct {
	hasPoints, hasUnusual bool
	// twins are undeclared texts that a load would map to a declared one, or stop at as its damaged form.
	twins []twin
}

type twin struct{ text, declared string }

var (
	plainNumber = regexp.MustCompile(`^\d{1,15}(\.\d+)?$`)
	spellingOf  = memo.Of(func(c *schema.Column) spelling {
		s, codeOf := spelling{hasPoints: slices.ContainsFunc(c.Values, hasPoint), hasUnusual: slices.ContainsFunc(c.Values, isUnusual)}, sync.OnceValue(c.Coder)
		add := func(text, declared string) {
			if _, isDeclared := codeOf()(text); !isDeclared && declared != "" {
				s.twins = append(s.twins, twin{text, declared})
			}
		}
		for _, code := range c.Values {
			if code < ":" && plainNumber.MatchString(code) { // most codes start with a letter
				number, _ := strconv.ParseFloat(code, 64)
				add(strconv.FormatFloat(number, 'f', -1, 64), code) // as a spreadsheet saves 02155 and 250.00
			}
		}
		for _, text := range slices.Sorted(maps.Keys(c.Map)) {
			add(text, c.Map[text])
		}
		return s
	})
)

// respeltAmong returns those of some values that loading would respell, by their looseKey.
func respeltAmong(values []expr.Value, how reading) map[string]string {
	texts := map[string]string{}
	// The lookup's 250.0 is a code of its own beside its 250.1, or if most of its numbers with a point are not whole.
	hasFraction, surplus := map[string]bool{}, 0
	for _, value := range values {
		if whole, _, _ := strings.Cut(value.Text(), "."); whole == "" || !hasPoint(value.Text()) {
			continue
		} else if throughNumber.MatchString(value.Text()) {
			surplus--
		} else {
			hasFraction[whole], surplus = true, surplus+1
		}
	}
	for _, value := range values {
		whole, _, _ := strings.Cut(value.Text(), ".")
		if key := looseKey(value.Text(), reading{how.ignoresCase, how.hasPoints || surplus > 0 || hasFraction[whole]}); key != value.Text() {
			texts[key] = value.Text()
		}
	}
	return texts
}

// codes are what an expression makes of the declared values of one category.
type codes struct {
	reading
	category   string
	hasUnusual bool
	values     func() []string
	twins      []twin // only of a category as it is stored
}

// spellingCheck has a compiler of its own, so that it takes no steps from planning.
type spellingCheck struct{ compiler }

// checkingSpelling runs a check and passes its refusal on unless the sampler is an earlier one.
func (sim *simplifier) checkingSpelling(check func(*spellingCheck)) {
	checker := spellingCheck{sim.compiler}
	checker.steps = maxSpellingSteps - sim.spellingSteps
	syntax.RefuseOnlyIf(func() bool { return sim.rules.Mends(expr.Sampler050) }, func() { check(&checker) })
	sim.spellingSteps = maxSpellingSteps - checker.steps
}

// checkSpelling checks each test in some conditions that equates a public text with a category.
func (sim *simplifier) checkSpelling(conditions []*Expr) {
	sim.checkingSpelling(func(cc *spellingCheck) {
		for _, condition := range conditions {
			condition.Find(func(test *Expr) bool {
				for side := 0; side < 2 && isOperator(test, "=", "<>", "is distinct from", "in"); side++ {
					for _, other := range test.Args[1:] {
						pair := []*Expr{test.Args[0], other}
						if public := onlyPublicOf(pair[side]); public != nil {
							cc.refuseRespelt(pair[1-side], func() *index { return cc.indexBy(public, pair[side]) })
						}
					}
				}
				return false
			})
		}
	})
}

// onlyPublicOf returns the Public relation that has all columns of an expression, or nil.
func onlyPublicOf(e *Expr) *Relation {
	first := e.Find(func(part *Expr) bool { return ColumnOf(part) != nil })
	if first == nil {
		return nil
	}
	r := ColumnOf(first).Of
	if r.Op != Public || e.Find(func(part *Expr) bool { return ColumnOf(part) != nil && ColumnOf(part).Of != r }) != nil {
		return nil
	}
	return r
}

// refuseRespelt refuses to look an expression up among public values that have one of its codes only in another spelling.
func (cc *spellingCheck) refuseRespelt(sought *Expr, among func() *index) {
	for _, source := range cc.codesOf(sought) {
		x := among()
		isListed := func(code string) bool { return x.rows()[expr.String(code)] != nil }
		cc.spent(len(source.twins))
		for _, t := range source.twins {
			if isListed(t.text) && !isListed(t.declared) && cc.rules.Mends(expr.Sampler070) {
				refuseTwin(sought.Offset, source.category, t.declared, t.text)
			}
		}
		respelt := x.respelt[source.reading]()
		if len(respelt) == 0 && !source.ignoresCase && !source.hasUnusual {
			continue
		}
		values := source.values()
		cc.spend(sought.Offset, 2*len(values))
		for _, code := range values {
			if isListed(code) {
				continue
			}
			key := looseKey(code, reading{source.ignoresCase, true})
			// Two declared values can differ only in spelling, and loading then keeps them apart.
			if twin := cmp.Or(respelt[key], key); isListed(twin) {
				if cc.spend(sought.Offset, len(values)/8); !slices.Contains(values, twin) {
					refuseTwin(sought.Offset, source.category, code, twin)
				}
			}
		}
	}
}

func refuseTwin(offset int, category, code, twin string) {
	advice := "ask a steward to spell the lookup's codes as they are declared"
	if strings.EqualFold(code, twin) {
		advice = "put both sides in LOWER"
	}
	syntax.Refuse(syntax.Unsupported, offset, "the lookup has %+.40q, which %s stores as %+.40q, so those rows would not match: %s", twin, category, code, advice)
}

// codesOf follows an expression of text back to the stored categories that it is made from.
func (cc *spellingCheck) codesOf(e *Expr) (sources []codes) {
	if column := ColumnOf(e); column != nil {
		return cc.codesOfColumn(column)
	} else if cc.typeOf(e).Type != expr.Text {
		return nil
	} else if IsAggregate(e) || isWindow(e) {
		return cc.codesOf(subjectOf(e))
	}
	var read []*Column
	e.Find(func(part *Expr) bool {
		if column := ColumnOf(part); column != nil && !slices.Contains(read, column) {
			read = append(read, column)
		}
		return false
	})
	for position, column := range read {
		for _, source := range cc.codesOfColumn(column) {
			sources = append(sources, codes{source.reading, source.category, source.hasUnusual, func() (results []string) {
				node, row := cc.compile(layoutOf(read), e)[0], slices.Repeat([]expr.Value{expr.Null}, len(read))
				for _, code := range source.values() {
					cc.spend(e.Offset, stepsOf(node))
					row[position] = expr.String(code)
					if result := node.on(row); !result.IsNull() {
						results = append(results, result.Text())
					}
				}
				return results
			}, nil})
		}
	}
	return sources
}

func (cc *spellingCheck) codesOfColumn(c *Column) (sources []codes) {
	switch cc.spend(c.Of.Offset, 1); {
	case c.Role != Plain || c.Variable.Type != expr.Text:
	case c.Of.Op == Table:
		declared := &c.Of.Table.Columns[c.Position-FirstDeclared]
		spelt := spellingOf(declared)
		return []codes{{reading{declared.IgnoresCase(c.Of.Table.Unit.IDRules), spelt.hasPoints}, c.Name, spelt.hasUnusual, func() []string { return declared.Values }, spelt.twins}}
	case c.Of.Op == Noisy:
		return cc.codesOf(c.Of.Aggregate.Select.Items[c.Position].Expr)
	case c.Value != nil:
		return cc.codesOf(c.Value)
	default:
		for _, arm := range c.Of.Arms {
			sources = append(sources, cc.codesOf(arm[c.Position])...)
		}
	}
	return sources
}
