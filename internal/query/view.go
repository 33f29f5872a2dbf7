package query

import (
	"slices"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// NamedViews returns the views that the statement's own text names.
func (s *Statement) NamedViews() []string { return s.tree.NamedViews }

// DescribeRows returns the columns of a statement that another will read as a subquery. So its rows may be patients' own.
func (s *Statement) DescribeRows(dataset *schema.Dataset) (columns []Column, err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	s.tree.Statistic.RefuseAsSubquery()
	for _, c := range tree.Describe(s.tree, dataset, s.audience, (&pauser{sharer: s.sharer}).count) {
		if slices.ContainsFunc(columns, func(earlier Column) bool { return earlier.Name == c.Name }) {
			syntax.Refuse(syntax.AmbiguousName, syntax.Nowhere, "two of the view's columns are named %.80q: rename one with AS", c.Name)
		}
		columns = append(columns, describe(c.Name, c.Value, false))
	}
	return columns, nil
}

// DescribeView returns the columns of a view, which takes the place of any of its name among some others.
func DescribeView(view syntax.View, others syntax.Views, dataset *schema.Dataset, sharer Sharer) ([]Column, error) {
	statement, err := readingOf("*", view, others, sharer)
	if err != nil {
		return nil, err
	}
	return statement.DescribeRows(dataset)
}

// readingOf returns a statement that selects some items from a view.
func readingOf(items string, view syntax.View, others syntax.Views, sharer Sharer) (*Statement, error) {
	name := syntax.Token{Kind: syntax.QuotedNameToken, Text: view.Name}
	return ParseSharing("SELECT "+items+" FROM "+name.String(), others.Within(view.Dataset).With(view), sharer)
}
