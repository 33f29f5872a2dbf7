package syntax

import "slices"

// A Statistic is a call such as table_one(cohort, by => arm). The statement's From is its first argument.
type Statistic struct {
	Name      string
	Offset    int
	Arguments []Argument
}

// An Argument is a name with an expression, or with a list of them in parentheses.
type Argument struct {
	Name   string
	Offset int
	Items  []Item
}

// IsSetting reports whether the argument is only numbers, and so reads no row.
func (a Argument) IsSetting() bool {
	return !slices.ContainsFunc(a.Items, func(item Item) bool { return item.Expr.Kind != Number })
}

// Covariates names the argument that is all the other columns if it is left out.
const Covariates = "covariates"

// LogOdds names the argument that takes the place of an effect's Covariates.
const LogOdds = "log_odds"

// takesCovariates has an entry for each statistic.
var takesCovariates = map[string]bool{
	"table_one": true, "incidence_rate": false, "kaplan_meier": false, "adjusted_effect": true,
	"logistic_regression": true, "poisson_regression": true, "linear_regression": true,
}

// TakesOtherColumns reports whether the call leaves its Covariates to be found.
func (s *Statistic) TakesOtherColumns() bool {
	return takesCovariates[s.Name] && !slices.ContainsFunc(s.Arguments, func(a Argument) bool { return a.Name == Covariates || a.Name == LogOdds })
}

func (p *parser) atStatistic() bool {
	_, isKnown := takesCovariates[p.peek().text]
	return isKnown && p.peek().kind == word && p.second().is("(")
}

// statisticCall reads a call into the parser, and returns the relation that it takes.
func (p *parser) statisticCall() *FromItem {
	name := p.take()
	if p.statistic != nil || p.depth > 0 {
		refuseNested(name.offset, name.text)
	}
	p.statistic, p.flat = &Statistic{Name: name.text, Offset: name.offset}, false
	p.expect("(")
	p.accept("table")
	relation := p.source()
	for p.accept(",") {
		t := p.take()
		if t.kind != word || !p.accept("=>") {
			Refuse(BadSyntax, t.offset, "after its rows, %s takes arguments by name, as in by => arm", name.text)
		}
		if slices.ContainsFunc(p.statistic.Arguments, func(a Argument) bool { return a.Name == t.text }) {
			Refuse(BadSyntax, t.offset, "this argument is given twice: put several values in one list, as in by => (arm, sex)")
		}
		p.statistic.Arguments = append(p.statistic.Arguments, Argument{t.text, t.offset, p.argumentItems()})
	}
	p.expect(")")
	p.alias(new(FromItem))
	return relation
}

func (p *parser) argumentItems() (items []Item) {
	if !p.atList() {
		return []Item{p.item()}
	}
	p.expect("(")
	p.terms(func() { items = append(items, p.item()) })
	p.expect(")")
	return items
}

// atList reports whether the next parenthesis holds a whole argument that is no subquery.
func (p *parser) atList() bool {
	if !p.peek().is("(") || p.atSubquery() {
		return false
	}
	depth := 0
	for at := p.next; p.tokens[at].kind != end; at++ {
		if p.tokens[at].is("(") {
			depth++
		} else if p.tokens[at].is(")") {
			depth--
		}
		if depth == 0 {
			return p.tokens[at+1].is(",") || p.tokens[at+1].is(")")
		}
	}
	return false
}

// checkAlone refuses a statement that does more than show its statistic.
func (s *Statistic) checkAlone(whole *Select, relation *FromItem) {
	showsAll := len(whole.Items) == 1 && whole.Items[0].Expr.Kind == Star && !whole.Distinct && whole.DistinctOn == nil
	if !showsAll || whole.From != relation || whole.Where != nil || whole.GroupBy != nil || whole.Having != nil || whole.OrderBy != nil || whole.Skip > 0 {
		refuseNested(s.Offset, s.Name)
	}
}

// RefuseAsSubquery refuses a statistic, unless it is nil.
func (s *Statistic) RefuseAsSubquery() {
	if s != nil {
		refuseNested(s.Offset, s.Name)
	}
}

func refuseNested(offset int, name string) {
	Refuse(Unsupported, offset, "a statistic is a whole query, after any WITH: write SELECT * FROM %s(...), and pick from its rows afterwards", name)
}
