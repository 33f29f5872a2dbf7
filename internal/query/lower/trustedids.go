package lower

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// A load stops if patients share the values of an id that is not declared as shared. But it sees only its own rows, and release 0.6.0
// did not look. So an answer says when it rests on an ID's belonging to one patient, unless it is its own table's key.
// A key is unique only within each source, unless it is global. So the plan names it, and is refused while its table has several senders and it is not.

const trustedNote = "Each %s is taken to belong to one patient, as the schema says. One that several patients have counts as several."

// noteTrustedID notes each stored column that gives an ID its values. It refuses one whose table's key has the patient too.
// It reports whether one of them refers to another table's key.
func (l *lowering) noteTrustedID(id *tree.Expr) (refers bool) {
	for _, column := range identifiersOf(id) {
		l.spend(1)
		switch {
		case column.Role != tree.ID:
		case column.Value != nil:
			refers = l.noteTrustedID(column.Value) || refers
		case column.Of.Op == tree.Union:
			for _, arm := range column.Of.Arms {
				refers = l.noteTrustedID(arm[column.Position]) || refers
			}
		case column.Of.Table.NumbersRowsOfEachPatient(column.Name) && l.rules.Mends(expr.Sampler070):
			syntax.Refuse(syntax.CrossesPatients, id.Offset, "the key of %s says that patients can share a value of %s: join, group or count by %s too",
				column.Of.Table.Name, column.Name, l.dataset.Unit.Column)
		case slices.ContainsFunc(l.dataset.Tables, hasKey(column.Name)):
			for _, table := range l.dataset.Tables {
				if hasKey(column.Name)(table) && l.rules.Has(expr.Sampler070) && !slices.Contains(l.trustedKeys, table) {
					l.trustedKeys = append(l.trustedKeys, table)
				}
			}
			if !hasKey(column.Name)(column.Of.Table) && l.rules.Has(expr.Sampler070) { // no load compares it with that key
				l.note(trustedNote, column.Name)
				refers = true
			}
		case l.rules.Mends(expr.Sampler070):
			l.note(trustedNote, column.Name)
		}
	}
	return refers
}

func hasKey(name string) func(*schema.Schema) bool {
	return func(table *schema.Schema) bool { return slices.Equal(table.KeyNames(), []string{name}) }
}

// noteTrustedJoins takes the equalities of IDs in some joins. It notes those between rows that are not known to be one patient's without them.
func (l *lowering) noteTrustedJoins(equalities []*tree.Expr) {
	isOfPatients := func(e *tree.Expr) bool { return tree.RoleOf(e.Args[0]) == tree.Patient }
	for _, equality := range equalities {
		if isOfPatients(equality) {
			continue
		}
		var known []link
		for relation := range l.aggregate.Input.Walk {
			known = append(known, l.links[relation])
		}
		for _, other := range equalities {
			if isOfPatients(other) {
				known = append(known, identifiersOf(other))
			}
		}
		if before := l.trustedKeys; !l.closure(identifiersOf(equality.Args[0]), known).meets(identifiersOf(equality.Args[1])) && l.noteTrustedID(equality) {
			l.trustedKeys = before // a row that refers to a key means its own patient's, whoever else has that value
		}
	}
}

// closure returns a link with all those that it meets, directly or through others.
func (l *lowering) closure(whole link, others []link) link {
	whole, others = slices.Clone(whole), slices.Clone(others)
	for i := slices.IndexFunc(others, whole.meets); i >= 0; i = slices.IndexFunc(others, whole.meets) {
		l.spend(len(whole) * len(others) / 8)
		whole = inOrder(append(whole, others[i]...))
		others = slices.Delete(others, i, i+1)
	}
	return whole
}
