package query

import (
	"errors"
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// AccessDenied is the code of CheckAccess's refusals.
const AccessDenied = "access_denied"

// CheckAccess refuses a statement unless it means the same in a dataset with its hidden parts and without them, and the
// views that it names may be shown, as its receipt will do. Any other fault that it reports names only what is visible.
// journal/access.md has the argument.
func (s *Statement) CheckAccess(dataset *schema.Dataset, hidden schema.Hidden) (err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	hasHiddenColumns := false
	for _, source := range s.tree.Tables {
		if hidden.Covers(source.Table, "") {
			syntax.Refuse(AccessDenied, source.Offset, "you may not query %.80q: ask a steward for access", source.Table)
		}
		if table := dataset.Table(source.Table); table != nil && !hasHiddenColumns {
			hasHiddenColumns = slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return hidden.Covers(table.Name, c.Name) })
		}
	}
	switch {
	case !hasHiddenColumns:
	case s.tree.Views == nil && s.asValueList(dataset.Without(hidden)) != nil: // which reads one visible column
	case s.tree.Flat:
		s.refuseHiddenNames(hidden)
	default:
		// The stand-ins come first, so that the outcome does not depend on the declared values of a hidden column.
		visible, blinded := dataset.Without(hidden), dataset.WithStandIns(hidden)
		if s.tree.Views != nil {
			s.refuseHiddenInViews(visible, blinded)
		}
		if s.asValueList(visible) == nil {
			return s.compareMeanings(visible, blinded, dataset)
		}
	}
	return nil
}

// refuseHiddenInViews refuses the statement unless each name in its views stands for the same column with the hidden ones
// and without them. That includes the parts that no answer depends on. A fault could hide later names, so it is refused too.
func (s *Statement) refuseHiddenInViews(visible, blinded *schema.Dataset) {
	resolve := func(dataset *schema.Dataset) (found []tree.Reference, err error) {
		defer syntax.Catch(s.tree.SQL, &err)
		return tree.ReferencesIn(s.tree.Views, dataset, s.newRules(), (&pauser{sharer: s.sharer}).count), nil
	}
	without, first := resolve(visible)
	with, second := resolve(blinded)
	for _, err := range []error{first, second} {
		if _, isFault := errors.AsType[*Error](err); !isFault {
			syntax.Abandon(err)
		}
	}
	if first != nil || second != nil || !slices.Equal(without, with) {
		syntax.Refuse(AccessDenied, syntax.Nowhere, "you may not query a column that one of this query's views uses, "+
			"or that view has a fault: read other views, or ask a steward for access")
	}
}

// MayShow reports whether a view's definition may be shown, which is so only if access would not be denied to a job on it.
func MayShow(view syntax.View, others syntax.Views, dataset *schema.Dataset, hidden schema.Hidden, sharer Sharer) (bool, error) {
	statement, err := readingOf("COUNT(*)", view, others, sharer)
	if err == nil {
		err = statement.CheckAccess(dataset, hidden)
	}
	if fault, ok := errors.AsType[*Error](err); ok {
		return statement != nil && fault.Code != AccessDenied, nil
	}
	return err == nil, err
}

// refuseHiddenNames checks a flat statement. That is planned without a tree, and can reach a column only by its name.
func (s *Statement) refuseHiddenNames(hidden schema.Hidden) {
	var terms []*syntax.Expr
	for _, item := range s.tree.Items {
		terms = append(terms, item.Expr)
	}
	terms = append(append(terms, s.tree.Where, s.tree.Having), s.tree.GroupBy...)
	for _, order := range s.tree.OrderBy {
		if itemNamed(s.tree, order.Expr) == nil {
			terms = append(terms, order.Expr)
		}
	}
	met, pauser := map[*syntax.Expr]bool{nil: true}, pauser{sharer: s.sharer}
	for i := 0; i < len(terms); i++ {
		e := terms[i]
		if met[e] { // the parser shares parts, as of x BETWEEN 1 AND 2
			continue
		}
		if e.Kind == syntax.Column && hidden.Covers(s.tree.From.Table, strings.ToLower(e.Text)) {
			syntax.Refuse(AccessDenied, e.Offset, "you may not query the column %.80q: ask a steward for access", e.Text)
		}
		if parts := e.Parts(); parts != nil {
			met[e], terms = true, append(terms, parts...)
		}
		pauser.count(1 + len(hidden)/8)
	}
}

// A meaning is the normal form of a statement in some schema, or else why it has none.
type meaning struct {
	form  string
	fault Error
}

// MeanTheSame reports whether two queries have one normal form. A query with a fault has none.
func MeanTheSame(first, second string, dataset *schema.Dataset, sharer Sharer) (isSame bool, err error) {
	defer syntax.Catch(first, &err)
	formOf := func(sql string) string {
		s, err := ParseSharing(sql, nil, sharer)
		if _, refused := errors.AsType[*Error](err); refused {
			return ""
		}
		syntax.Abandon(err)
		return s.meaningIn(dataset).form
	}
	form := formOf(first)
	return form != "" && form == formOf(second), nil
}

func (s *Statement) meaningIn(dataset *schema.Dataset) (m meaning) {
	var err error
	func() {
		defer syntax.Catch(s.tree.SQL, &err)
		m.form = tree.Bind(s.tree, dataset, s.newRules(), (&pauser{sharer: s.sharer}).count).String()
	}()
	if fault, ok := errors.AsType[*Error](err); ok {
		return meaning{fault: *fault}
	}
	syntax.Abandon(err)
	return m
}

func (s *Statement) compareMeanings(visible *schema.Dataset, others ...*schema.Dataset) error {
	want := s.meaningIn(visible)
	for _, other := range others {
		if got := s.meaningIn(other); got.form != want.form || got.fault.Code != want.fault.Code || got.fault.Position != want.fault.Position {
			return &Error{Code: AccessDenied, Position: want.fault.Position, Message: "you may not query a column that this uses, by its name, " +
				"by its position, or through * or NATURAL: name only the columns that are listed for you, or ask a steward for access"}
		}
		if want.fault.Code != "" {
			return &want.fault
		}
	}
	return nil
}
