package syntax

import (
	"slices"
	"strings"
	"unicode"
)

// A Definition is a CREATE VIEW, which has one name and a Query, or a DROP VIEW.
type Definition struct {
	Names []ViewName
	// Offsets has the place of each name.
	Offsets []int
	// Query is the view's own, with its list of columns applied. Located is the query in its place in the
	// statement, with spaces for the words before it, so that a refusal points at the right character.
	Query, Located string
	// Replace, IfExists and Cascade say whether the statement has those words.
	Replace, IfExists, Cascade bool
}

// A ViewName has an empty Dataset if the statement gives none.
type ViewName struct{ Dataset, Name string }

// IsDefinition reports whether a statement is one for ParseDefinition. It reads only the first word.
func IsDefinition(sql string) (is bool) {
	defer Catch(sql, new(error)) // Parse will report the fault
	rest := sql[skipSpace(sql, 0):]
	first := lowerASCII(rest[:min(len(rest), len("create")+1)])
	if end := strings.IndexFunc(first, func(c rune) bool { return c < 'a' || c > 'z' }); end >= 0 {
		first = first[:end]
	}
	return first == "create" || first == "drop"
}

// ParseDefinition reads all of a statement but its query. Its error is an *Error.
func ParseDefinition(sql string) (d *Definition, err error) {
	defer Catch(sql, &err)
	p, d := parser{input: input{tokens: lex(sql)}}, new(Definition)
	if p.accept("drop") {
		p.dropView(d)
	} else {
		p.createView(d, sql)
	}
	for p.accept(";") {
	}
	if p.peek().kind != end {
		p.expected("the end of the statement: send one at a time")
	}
	return d, nil
}

func (p *parser) expectView() {
	if !p.accept("view") {
		Refuse(Unsupported, p.peek().offset, "only a plain view can be created or dropped, since an analyst holds no rows: write CREATE VIEW name AS SELECT ...")
	}
}

func (p *parser) viewName(d *Definition) {
	var name ViewName
	offset := p.peek().offset
	if name.Name = p.name("the name of a view"); p.accept(".") {
		name.Dataset, name.Name = name.Name, p.name("the name of a view")
	}
	if name.Dataset == publicSchema {
		name.Dataset = ""
	}
	if !slices.Contains(d.Names, name) { // as in PostgreSQL, DROP VIEW may repeat one
		d.Names, d.Offsets = append(d.Names, name), append(d.Offsets, offset)
	}
}

func (p *parser) dropView(d *Definition) {
	p.expectView()
	if d.IfExists = p.second().is("exists") && p.accept("if"); d.IfExists {
		p.take()
	}
	p.terms(func() { p.viewName(d) })
	d.Cascade = !p.accept("restrict") && p.accept("cascade")
}

func (p *parser) createView(d *Definition, sql string) {
	p.expect("create")
	if d.Replace = p.accept("or"); d.Replace {
		p.expect("replace")
	}
	p.expectView()
	p.viewName(d)
	columns := p.names()
	p.expect("as")

	start := p.peek().offset
	for p.peek().kind != end && !p.peek().is(";") {
		p.take()
	}
	d.Query = strings.TrimSpace(sql[start:p.peek().offset])
	d.Located = strings.Map(blank, sql[:start]) + d.Query
	if columns != nil {
		for i, column := range columns {
			columns[i] = Token{Kind: QuotedNameToken, Text: column}.String()
		}
		d.Query = "SELECT * FROM (\n" + d.Query + "\n) AS named (" + strings.Join(columns, ", ") + ")"
	}
}

func blank(c rune) rune {
	if c <= unicode.MaxASCII && unicode.IsSpace(c) {
		return c
	}
	return ' '
}
