package bounding

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Columns returns the domain of each column that a node yields. The caller must not change them.
func (a *Analysis) Columns(node *cohort.Node) []Domain {
	domains, known := a.domains[node]
	if !known {
		domains = a.columns(node)
		a.spend(1 + len(domains))
		a.domains[node] = domains
	}
	return domains
}

func (a *Analysis) columns(node *cohort.Node) []Domain {
	if node.Op == cohort.Read {
		return a.storedColumns(node)
	}
	input := a.Columns(node.Inputs[0])
	switch node.Op {
	case cohort.Filter, cohort.Join:
		if a.HasOpenEnds && node.Op == cohort.Filter && node.Inputs[0].Op == cohort.Group {
			return a.ofGroupsWithin(node.Inputs[0], a.matching(node))
		}
		return a.matching(node)
	case cohort.Project:
		return a.ofAll(node.Values, input)
	case cohort.Union:
		either := slices.Clone(input)
		for _, arm := range node.Inputs[1:] {
			for i, domain := range a.Columns(arm) {
				either[i] = either[i].union(domain)
			}
		}
		return either
	case cohort.Semi:
		return a.matching(node)[:len(input)]
	case cohort.Attach:
		return slices.Concat(input, a.ofAggregates(node, a.matching(node), a.MostMatches(node)))
	case cohort.LeftJoin:
		if a.matchesNothing(node) {
			return slices.Concat(input, padded(make([]Domain, len(a.Columns(node.Inputs[1])))))
		}
		return slices.Concat(input, padded(a.matching(node)[len(input):]))
	case cohort.FullJoin:
		return padded(slices.Concat(input, a.Columns(node.Inputs[1])))
	case cohort.Expand:
		return slices.Concat(input, a.publicColumns(node.Public))
	case cohort.LeftExpand:
		return slices.Concat(input, padded(a.publicColumns(node.Public)))
	case cohort.Group:
		return slices.Concat(a.ofAll(node.Values, input), a.ofAggregates(node, input, a.mostInPartition(node)))
	case cohort.Window:
		return slices.Concat(input, a.ofAggregates(node, input, a.mostInPartition(node)))
	}
	return input // Anti and Top
}

// matching returns the domains of the rows, or the pairs of rows, that pass a node's condition.
func (a *Analysis) matching(node *cohort.Node) (row []Domain) {
	row, _ = a.Given(node.Where, a.inputColumns(node))
	return row
}

func (a *Analysis) inputColumns(node *cohort.Node) (row []Domain) {
	for _, input := range node.Inputs {
		row = append(row, a.Columns(input)...)
	}
	return row
}

func padded(row []Domain) []Domain {
	row = slices.Clone(row)
	for i := range row {
		row[i].Null = DeclaredNull
	}
	return row
}

func (a *Analysis) storedColumns(read *cohort.Node) []Domain {
	row := make([]Domain, len(read.Columns))
	for i, position := range read.Columns {
		if position == scan.DayColumn {
			row[i] = Between(int64(read.Days.First), int64(read.Days.Last))
			row[i].KeptDay = true
		} else {
			row[i] = a.passing(read.Stored, position, &a.dataset.Tables[read.Table].Columns[position])
		}
	}
	return row
}

// passing returns the codes that a stored column can have in the rows that pass a filter.
func (a *Analysis) passing(f *scan.Filter, position int, declared *schema.Column) Domain {
	size := int64(declared.Size())
	codes := Between(0, size-1).orNull(UndeclaredNull)
	if declared.Type == schema.Category {
		codes.Spans[0].Last++ // for the values that a later revision of the schema adds
	}
	if declared.Nullable {
		codes.Null = DeclaredNull
	}
	if f == nil {
		return codes
	}
	a.spend(1 + len(f.Spans)/spansPerStep)
	switch {
	case f.Op == scan.OpIn && f.Column == position:
		listed := make([]cohort.Span, len(f.Spans))
		for i, span := range f.Spans {
			listed[i] = cohort.Span{First: int64(span.First), Last: int64(span.Last)}
		}
		allowed := Listing(listed)
		if allowed.Has(size) {
			allowed = allowed.Within(Between(0, size-1)).orNull(DeclaredNull)
		}
		return codes.Within(allowed)
	case f.Op == scan.OpAnd:
		for _, child := range f.Children {
			codes = codes.Within(a.passing(child, position, declared))
		}
	case f.Op == scan.OpOr:
		codes = Domain{}
		for _, child := range f.Children {
			codes = codes.union(a.passing(child, position, declared))
		}
	}
	return codes
}

func (a *Analysis) publicColumns(rows [][]int64) []Domain {
	domains := make([]Domain, len(rows[0]))
	for i := range domains {
		a.spend(len(rows))
		values, null := make([]cohort.Span, 0, len(rows)), NeverNull
		for _, row := range rows {
			if row[i] == cohort.Null {
				null = DeclaredNull
			} else {
				values = append(values, cohort.Span{First: row[i], Last: row[i]})
			}
		}
		domains[i] = Listing(values).orNull(null)
	}
	return domains
}

// ofAggregates bounds a node's aggregates, each of which sees at most so many rows.
func (a *Analysis) ofAggregates(node *cohort.Node, row []Domain, most float64) []Domain {
	rows := int64(min(max(1, most), beyond))
	domains := make([]Domain, len(node.Aggregates))
	for i, aggregate := range node.Aggregates {
		value := Between(1, 1)
		if aggregate.Value != nil {
			value = a.Of(aggregate.Value, row)
		}
		if a.FindsEmpty && !value.HasValues() || node.Op == cohort.Attach && a.matchesNothing(node) {
			domains[i] = ofNoValues(aggregate.Function)
			continue
		}
		if mayHaveNoRow := node.Op == cohort.Attach || node.Op == cohort.Window && (aggregate.Frame.From > 0 || aggregate.Frame.To < 0); mayHaveNoRow {
			value.Null = DeclaredNull
		}
		fewest := 1 - int64(min(value.Null, 1))
		switch aggregate.Function {
		case cohort.Exists:
			value = Between(0, 1)
		case cohort.Count:
			value = Between(fewest, rows)
		case cohort.CountDistinct:
			value = Between(fewest, int64(max(1, min(float64(rows), a.mostValues(value)))))
		case cohort.Sum:
			value = corners(value, Between(1, rows), limitedProduct).endless(value.Endless)
		case cohort.RowNumber, cohort.Rank, cohort.DenseRank:
			value = Between(1, rows)
		}
		domains[i] = value // the others give one row's value
	}
	return domains
}

// mostValues returns how many different values of a domain one patient can have, with NULL as one.
func (a *Analysis) mostValues(d Domain) float64 {
	if first, last := d.Ends(); d.KeptDay {
		return min(d.Size(), float64(a.dataset.Unit.MostDays(int(last-first)+1)+int(min(d.Null, 1))))
	}
	return d.Size()
}
