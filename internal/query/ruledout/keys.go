package ruledout

import (
	"slices"

	"ration/internal/query/tree"
)

// chosenRow is a row's choice from one reading of a table.
type chosenRow struct {
	*row
	read *tree.Relation
}

// applyKeys says that two chosen rows with one key are one row. It reports whether the query compares any two by their key.
func (r *row) applyKeys() (found bool) {
	var earlier []chosenRow
	for _, held := range append([]*row{r}, r.others...) {
		for _, read := range held.tables {
			own := chosenRow{held, read}
			for _, other := range earlier {
				r.spend(len(read.Columns))
				found = read.Table == other.read.Table && own.requireSameIfKeyIs(other) || found
			}
			earlier = append(earlier, own)
		}
	}
	return found
}

func (a chosenRow) requireSameIfKeyIs(b chosenRow) bool {
	names := a.read.Table.KeyNames()
	var sameKey *tree.Expr
	var sameValues []*tree.Expr
	for i, column := range a.read.Columns {
		x, y := a.values[column], b.values[b.read.Columns[i]]
		switch isKey := slices.Contains(names, column.Name); {
		case column.Role == tree.Patient:
		case isKey && (x == nil || y == nil):
			return false
		case isKey:
			sameKey = both(sameKey, isSame(x, y)) // an empty one too, since a subquery that is grouped by an ID leaves those out
		case x != nil && y != nil:
			sameValues = append(sameValues, isSame(x, y))
		}
	}
	if sameKey == nil {
		return false
	}
	for _, same := range sameValues {
		a.require(nil, operator("or", isNotTrue(both(sameKey, both(a.exists[a.read], b.exists[b.read]))), same))
		a.relating[a.conditions[len(a.conditions)-1]] = true
	}
	return sameValues != nil
}
