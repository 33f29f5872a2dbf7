package syntax

import "slices"

// from reads the list after FROM.
func (p *parser) from() *FromItem {
	source := p.joins()
	for p.peek().is(",") {
		source = &FromItem{Offset: p.take().offset, Join: "inner", Left: source, Right: p.joins()}
	}
	return source
}

var joinWords = []string{"join", "inner", "left", "right", "full", "cross", "natural"}

// joins reads a source, and all that are joined to it.
func (p *parser) joins() *FromItem {
	source := p.source()
	for slices.ContainsFunc(joinWords, p.peek().is) {
		source = &FromItem{Offset: p.peek().offset, Join: "inner", Left: source}
		cross := p.accept("cross")
		source.Natural = !cross && p.accept("natural")
		if t := p.peek(); !cross && !p.accept("inner") && (p.accept("left") || p.accept("right") || p.accept("full")) {
			source.Join = t.text
			p.accept("outer")
		}
		p.expect("join")
		switch source.Right = p.source(); {
		case cross || source.Natural:
		case p.accept("on"):
			source.On = p.expr(lowest)
		case p.second().is("(") && p.accept("using"):
			source.Using = p.names()
		default:
			p.expected("ON or USING, as in USING (patient_id)")
		}
	}
	return source
}

func (p *parser) source() *FromItem {
	source := &FromItem{Lateral: p.accept("lateral"), Offset: p.peek().offset}
	switch {
	case p.atSubquery():
		source.Query = p.subquery()
	case p.accept("("):
		p.deepen()
		if source = p.joins(); source.Join == "" {
			Refuse(BadSyntax, source.Offset, "name the table without parentheses")
		}
		p.expect(")")
		p.depth--
	case p.atStatistic():
		p.described = p.statisticCall()
		return p.described
	case p.atUnnest():
		return p.unnest()
	case p.peek().isName() && p.second().is("("):
		source.Call, p.flat = p.call(), false
		if source.Alias = source.Call.Text; p.ofCatalog && p.second().is("ordinality") && p.accept("with") {
			source.Ordinality = p.accept("ordinality")
		}
	default:
		p.table(source)
	}
	p.alias(source)
	return source
}

func (p *parser) alias(source *FromItem) {
	if p.accept("as") || p.peek().isName() {
		source.Alias, source.Columns = p.name("an alias for the table"), p.names()
	}
}

// Database is the name of the only one that PostgreSQL's tools see.
const Database = "ration"

// publicSchema is where PostgreSQL's tools see the tables of all datasets.
const publicSchema = "public"

// table reads the name of a table, a lookup, a view or a WITH query.
func (p *parser) table(source *FromItem) {
	if source.Alias = p.name("the name of a table"); p.accept(".") {
		source.Dataset, source.Alias = source.Alias, p.name("the name of a table")
	}
	if source.Dataset == Database && p.accept(".") {
		p.isNew = true
		source.Dataset, source.Alias = source.Alias, p.name("the name of a table")
	}
	for _, common := range slices.Backward(p.commons) {
		if common.Name == source.Alias && source.Dataset == "" {
			source.Common = common
			return
		}
	}
	if path := p.expansion.path; path != nil && source.Dataset == "" && p.dataset == "" {
		source.Dataset = path(source.Alias, source.Offset)
	}
	if source.Dataset == publicSchema || source.Dataset == "" {
		source.Dataset = p.dataset
	}
	if source.Common = p.view(source); source.Common != nil {
		return
	}
	source.Table, p.tables = source.Alias, append(p.tables, source)
}
