package account

import (
	"strings"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/slicing"
)

// Price describes a claim's cost to its analyst, beside the share that the ledger says its days can give them.
// If the ledger has not said, or the days have nothing left, the share is 0, and the dataset's settings stand in.
func (s *Service) Price(dataset *catalog.Dataset, claim budget.Claim, share privacy.Rho) apitypes.Price {
	price := apitypes.Price{Cost: claim.Cost, Cap: dataset.Schema.DayCap(), Share: share}
	wideLimit := patientShareOf(dataset.Schema)
	if project := s.catalog.View().ProjectByID(claim.Project); project != nil {
		price.Project, price.Share, wideLimit = project.Name, project.Reserve.Cost, project.Reserve.Wide.Cost
	} else if share <= 0 {
		price.Share = client.EqualShare(s.catalog.View(), dataset, claim)
	}
	price.PartOfCap = float64(price.Cost) / float64(max(1, price.Cap))
	price.PartOfShare = float64(price.Cost) / float64(max(1, price.Share))
	if slice := claim.Sliced.Slice; slice != "" {
		table, column := dataset.Schema.ColumnByNumber(slice.Column())
		price.Slice = &apitypes.Slice{Column: dataset.Schema.NameOf(table, column), Values: valuesInWords(column, slice.Ranges()), Cost: claim.Sliced.Cost}
	}
	if claim.IsWide() {
		price.Wide = describeWide(claim.Wide, wideLimit)
	}
	return price
}

// describeWide leaves out the days beyond the calendar's ends, which no client could read and no load can fill.
func describeWide(wide budget.Wide, limit privacy.Rho) *apitypes.WideCharge {
	days := wide.Days.Intersect(day.All)
	return &apitypes.WideCharge{From: days.First, To: days.Last, Cost: wide.Cost, Limit: limit}
}

// patientShareOf returns the most that wide charges may spend on one day of a dataset.
func patientShareOf(declared *schema.Dataset) privacy.Rho {
	return (&budget.Settings{PatientPercent: uint32(declared.Unit.SharePercent())}).WideLimit(declared.DayCap())
}

// valuesInWords spells ascending ranges of a slice's values, as in "F001, F003 to F007, NULL".
func valuesInWords(column *schema.Column, ranges []slicing.Range) string {
	var words, null []string
	for _, r := range ranges {
		if r.First == 0 {
			r.First, null = 1, []string{"NULL"}
		}
		if r.Last > r.First+1 {
			words = append(words, column.ValueInWords(r.First-1)+" to "+column.ValueInWords(r.Last-1))
			continue
		}
		for value := r.First; value <= r.Last; value++ {
			words = append(words, column.ValueInWords(value-1))
		}
	}
	return strings.Join(append(words, null...), ", ")
}
