package receipt

import (
	"errors"

	"ration/internal/budget"
	"ration/internal/canonical"
	"ration/internal/privacy"
)

// AppendWide appends the wide part of a job's cost, as receipts and exports show it.
func AppendWide(json []byte, wide budget.Wide) []byte {
	json = wide.Cost.Append(append(json, `{"cost":"`...))
	json = wide.Days.First.Append(append(json, `","from":"`...))
	json = wide.Days.Last.Append(append(json, `","to":"`...))
	return append(json, `"}`...)
}

// ReadWide reads what AppendWide wrote for a job of this cost.
func ReadWide(value canonical.Value, cost privacy.Rho) (budget.Wide, error) {
	wide := budget.Wide{Days: value.Days(), Cost: value.Get("cost").Rho()}
	if wide.Cost < 1 || wide.Cost >= cost {
		return budget.Wide{}, errors.New("its wide part is nothing, or is all of its cost")
	}
	return wide, nil
}
