package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A program sees one patient at a time, so it would take a join that pairs different patients for a join on the patient. That could not leak,
// but it would not be the query's result. This file refuses each query whose operators are not sure to stay within one patient.

// link is a set of columns whose rows are known to be one patient's. A relation's link has its own columns, and the outer columns that it equates with them.
type link []*tree.Column

func (k link) meets(other link) bool {
	return slices.ContainsFunc(k, func(column *tree.Column) bool { return slices.Contains(other, column) })
}

// checkPatients returns a relation's link, or nil if it reads no patient's rows.
func (l *lowering) checkPatients(relation *tree.Relation) link {
	k, known := l.links[relation]
	if known {
		return k
	}
	switch {
	case relation.Op == tree.Public:
		return nil
	case filtersAllInputs(relation):
		k = l.checkInnerJoins(relation, nil)
	case relation.Op == tree.Join:
		k = l.checkOuterJoin(relation)
	case relation.Op == tree.Union:
		k = l.checkUnion(relation)
	case relation.Op != tree.Table:
		if k = l.checkPatients(relation.Inputs[0]); k == nil {
			return nil
		}
	}
	identifiers := slices.DeleteFunc(slices.Clone(relation.Columns), func(column *tree.Column) bool {
		for i, arm := range relation.Arms {
			if column.Role.NamesPatient() && !l.identifies(arm[column.Position], l.checkPatients(relation.Inputs[i])) {
				return true
			}
		}
		return !column.Role.NamesPatient() || column.Value != nil && !l.identifies(column.Value, k)
	})
	l.links[relation] = append(append(link{}, k...), identifiers...)
	return l.links[relation]
}

func filtersAllInputs(r *tree.Relation) bool {
	return r.Op == tree.Filter || r.Op == tree.Join && (r.Kind == tree.Inner || r.Kind == tree.Semi)
}

// checkInnerJoins takes all adjacent operators of that kind together, since in FROM a, b, c both a and b may be linked only to c.
func (l *lowering) checkInnerJoins(relation *tree.Relation, conditions []*tree.Expr) link {
	var private []*tree.Relation
	var links []link
	if l.rules.Has(expr.Sampler050) {
		l.checkFromTheLeft(relation)
	}
	for queue := []*tree.Relation{relation}; len(queue) > 0; queue = queue[1:] {
		if r := queue[0]; filtersAllInputs(r) {
			queue, conditions = append(queue, r.Inputs...), slices.Concat(conditions, r.Conditions)
			if r.Op == tree.Join && (r.Lateral || r.Kind == tree.Semi) && r.Inputs[0].Op == tree.Public && r.Inputs[1].Op != tree.Public {
				refusePublicRows(r.Offset)
			}
		} else if k := l.checkPatients(r); k != nil {
			private, links = append(private, r), append(links, k)
		}
	}
	if private == nil {
		return nil
	}
	var equalities []*tree.Expr
	for _, condition := range conditions {
		if isOperator(condition, "=") && tree.RoleOf(condition.Args[0]).NamesPatient() && tree.RoleOf(condition.Args[0]) == tree.RoleOf(condition.Args[1]) {
			// A side such as COALESCE(a.patient_id, b.patient_id) links only what is linked already.
			first, second := identifiersOf(condition.Args[0]), identifiersOf(condition.Args[1])
			if l.areLinked(first) && l.areLinked(second) {
				links, equalities = append(links, slices.Concat(first, second)), append(equalities, condition)
			}
		}
	}
	l.noteTrustedJoins(equalities)
	whole := l.closure(links[0], links[1:])
	for i, r := range private[1:] {
		if !whole.meets(links[i+1]) {
			l.refusePairs(r.Offset)
		}
	}
	return whole
}

// checkFromTheLeft checks the inputs of some inner joins in their order, since a correlated one asks whether the columns to its left areLinked.
func (l *lowering) checkFromTheLeft(relation *tree.Relation) {
	if !filtersAllInputs(relation) {
		l.checkPatients(relation)
		return
	}
	for _, input := range relation.Inputs {
		l.checkFromTheLeft(input)
	}
}

func identifiersOf(e *tree.Expr) link {
	return slices.DeleteFunc(columnsOf(e), func(column *tree.Column) bool { return !column.Role.NamesPatient() })
}

// areLinked reports whether some columns are all of one relation that has been checked.
func (l *lowering) areLinked(columns link) bool {
	for relation := range l.links {
		if len(columns) == 1 || len(need{}.with(relation.Visible()...).among(columns)) == len(columns) {
			return true
		}
	}
	return false
}

// checkOuterJoin is for every join whose conditions do not filter its left rows. They must link the right side to the left, and link nothing else.
func (l *lowering) checkOuterJoin(join *tree.Relation) link {
	left, right := l.checkPatients(join.Inputs[0]), l.checkInnerJoins(join.Inputs[1], join.Conditions)
	if join.Kind == tree.Full && l.checkPatients(join.Inputs[1]) == nil || left == nil && right != nil {
		refusePublicRows(join.Offset)
	}
	if right != nil && !right.meets(left) {
		l.refusePairs(join.Inputs[1].Offset)
	}
	if left == nil {
		return nil
	}
	visible := need{}.with(join.Visible()...)
	if join.Kind == tree.Full { // whose right rows need not pass what links the left ones to an outer query
		left = visible.among(left)
	}
	return append(slices.Clone(left), visible.among(right)...)
}

// checkUnion returns the outer columns that all arms are linked to.
func (l *lowering) checkUnion(union *tree.Relation) (common link) {
	for i, input := range union.Inputs {
		k := l.checkPatients(input)
		if k == nil {
			refusePublicRows(input.Offset)
		}
		if i == 0 {
			common = k
		}
		common = need{}.with(k...).among(common)
	}
	return common
}

func (l *lowering) refusePairs(offset int) {
	syntax.Refuse(syntax.CrossesPatients, offset, "this pairs one patient's rows with another's: join on the patient too, as in a.%s = b.%[1]s", l.dataset.Unit.Column)
}

func refusePublicRows(offset int) {
	syntax.Refuse(syntax.CrossesPatients, offset, "this gives rows of a public table that belong to no patient: "+
		"start from a table of patients' rows, JOIN the public one to it, and GROUP BY its column, which lists empty groups too")
}

// isOfOnePatient reports whether a relation has rows of no patient, or only of the one that an outer row names.
func (l *lowering) isOfOnePatient(relation *tree.Relation) bool {
	k := l.checkPatients(relation)
	return k == nil || k.meets(outerColumns(relation))
}

// identifies reports whether an ID is that of the rows with some link. It could also repeat one of an outer query, which says nothing of them.
func (l *lowering) identifies(id *tree.Expr, k link) bool {
	isForeign := func(column *tree.Column) bool { return !slices.Contains(k, column) }
	return !slices.ContainsFunc(identifiersOf(id), isForeign) || !l.rules.Mends(expr.Sampler050)
}

// partitioned returns the rows that a GROUP BY, a window or a LIMIT divides by some keys.
// It refuses one that could take the rows of two patients together.
func (l *lowering) partitioned(relation *tree.Relation, input rows, keys []*tree.Expr) rows {
	below := relation.Inputs[0]
	if l.isOfOnePatient(below) {
		return input
	}
	// The rows of all patients that have NULL in a key would be one partition.
	var ids []*tree.Expr
	var hasID []*cohort.Expr
	for _, key := range keys {
		if !tree.RoleOf(key).NamesPatient() || !l.identifies(key, l.checkPatients(below)) {
			continue
		} else if l.hasValue(below, key) {
			return input
		}
		id := l.on(input).kept(key)
		switch null := l.on(input).domainOf(id).Null; {
		case null == bounding.DeclaredNull:
		case tree.RoleOf(key) == tree.Patient:
			return input
		case null == bounding.NeverNull:
			ids, hasID = append(ids, key), append(hasID, always)
		default:
			ids, hasID = append(ids, key), append(hasID, not(isNull(id.number)))
		}
	}
	if ids != nil {
		l.noteTrustedID(ids[0])
		if test := either(hasID...); asWhere(test) != nil && l.rules.Mends(expr.Sampler070) {
			return filtered(input, test) // rows with no ID are in no group
		}
		return input
	}
	patient := l.dataset.Unit.Column
	switch relation.Op {
	case tree.Window:
		syntax.Refuse(syntax.CrossesPatients, relation.Offset, "this window compares one patient with another: write PARTITION BY %s, or aggregate first and put the window over the result", patient)
	case tree.Top:
		syntax.Refuse(syntax.CrossesPatients, relation.Offset, "this picks some patients' rows over others': keep a row of each with DISTINCT ON (%s), or test a fixed threshold in WHERE", patient)
	}
	syntax.Refuse(syntax.CrossesPatients, relation.Offset, "the ID in this GROUP BY can be NULL, which would put many patients in one group: group by a %s that is never NULL, or leave those rows out with IS NOT NULL", patient)
	return input
}

// hasValue reports whether each row of a relation is sure to have a value in at least one of some expressions.
func (l *lowering) hasValue(relation *tree.Relation, exprs ...*tree.Expr) bool {
	var passed []*tree.Expr // to the inputs
	var own []*tree.Column
	met := map[*tree.Column]bool{}
	for exprs = slices.Clone(exprs); len(exprs) > 0; exprs = exprs[1:] {
		l.spend(1)
		e, column := exprs[0], tree.ColumnOf(exprs[0])
		isRepeat := column != nil && met[column]
		switch met[column] = true; {
		case isRepeat:
		case e.Kind == syntax.Call && e.Text == "coalesce":
			exprs = append(exprs, e.Args...)
		case slices.Contains(relation.Columns, column):
			own = append(own, column)
		case column != nil:
			passed = append(passed, e)
		}
	}
	switch {
	case own == nil && passed == nil || relation.Op == tree.Public:
		return false
	case relation.Op == tree.Table:
		return slices.ContainsFunc(own, func(column *tree.Column) bool { return column.Position < tree.FirstDeclared })
	case relation.Op == tree.Union:
		for i, input := range relation.Inputs {
			if !slices.ContainsFunc(own, func(column *tree.Column) bool { return l.hasValue(input, relation.Arms[i][column.Position]) }) {
				return false
			}
		}
		return true
	case relation.Op == tree.Join && relation.Kind == tree.Full:
		return l.hasValue(relation.Inputs[0], passed...) && l.hasValue(relation.Inputs[1], passed...)
	case relation.Op == tree.Join:
		return l.hasValue(relation.Inputs[0], passed...) || relation.Kind == tree.Inner && l.hasValue(relation.Inputs[1], passed...)
	}
	return l.hasValue(relation.Inputs[0], append(passed, definitions(own)...)...)
}
