package apitypes

import (
	"encoding/json"
	"fmt"
	"strconv"

	"ration/internal/day"
	"ration/internal/privacy"
)

// This file puts prices into words, for the command and for psql alike.

// Percent writes a fraction to three digits, with no exponent.
func Percent(fraction float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(100*fraction, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64) + "%"
}

// DescribeCharge says what some days pay.
func DescribeCharge(cost privacy.Rho, from, to day.Day) string {
	days := day.Range{First: from, Last: to}
	if from == to {
		return fmt.Sprintf("ρ = %s on %s", cost, days)
	}
	return fmt.Sprintf("ρ = %s on each of %d days, %s", cost, days.Len(), days)
}

// Sentence follows the line that gives a charge.
func (p Price) Sentence() string {
	sentence := fmt.Sprintf("That is %s, charged on %s.", p.parts(), p.rows())
	if p.Wide != nil {
		sentence += " Of that, a wide charge is " + p.describeWide() + "."
	}
	return sentence
}

func (p Price) describeWide() string {
	charge, whole := DescribeCharge(p.Wide.Cost, p.Wide.From, p.Wide.To), "the patient share"
	if p.Wide.Limit == 0 {
		return charge
	} else if p.Project != "" {
		whole = "the reserve's wide part"
	}
	return fmt.Sprintf("%s, which is %s of %s", charge, Percent(float64(p.Wide.Cost)/float64(p.Wide.Limit)), whole)
}

func (p Price) parts() string {
	whole := "your share"
	if p.Project != "" {
		whole = "the reserve of " + p.Project
	}
	return fmt.Sprintf("%s of %s and %s of a day's cap", Percent(p.PartOfShare), whole, Percent(p.PartOfCap))
}

func (p Price) rows() string {
	if p.Slice == nil {
		return "all rows"
	}
	return p.Slice.Column + " " + p.Slice.Values
}

// Facts returns a quote as rows of a label and a text, without its offer.
func (q Quote) Facts() [][]string {
	cost := DescribeCharge(q.Cost, q.From, q.To)
	if q.FromSharedTables {
		cost = "free, as shared tables answer it. With --reuse=false: " + cost
	} else if q.Reused {
		cost = "free, as an earlier answer will do. With --reuse=false: " + cost
	}
	rows := [][]string{{"Cost", cost}}
	add := func(label, text string) {
		if text != "" {
			rows = append(rows, []string{label, text})
		}
	}
	if q.Price.Cap > 0 { // a node of release 0.3.0 gives none
		add("", q.Price.parts())
		if q.Price.Wide != nil {
			add("Wide", q.Price.describeWide())
			add("", fmt.Sprintf("One patient adds little to this answer, however many days they have. So every day within a year of yours pays a little, "+
				"where the daily price would take ρ = %s from each of yours.", q.DailyCost))
		}
		add("Slice", q.Price.rows())
		add("Open", fmt.Sprintf("up to ρ = %s for you now, on these days and rows", q.Available))
	}
	for _, column := range q.Errors {
		accuracy := "depends on the size of each group"
		if column.Error != nil {
			accuracy = "± " + strconv.FormatFloat(*column.Error, 'f', -1, 64) + " (95%)"
		}
		add("Error", column.Column+": "+accuracy)
	}
	if q.RunsNow {
		add("Wait", "none: it would run now")
	} else {
		add("Wait", "it would not run now")
	}
	if q.RunsNow && !q.Reused {
		add("Left", describeLeft(q.MoreLikeThis))
	}
	if q.Reason != nil {
		add("Why", q.Reason.Message)
	}
	add("Not free", q.NotFree)
	add("Hint", q.Hint)
	for _, note := range q.Notes {
		add("Note", note)
	}
	return rows
}

func describeLeft(jobs int64) string {
	if jobs == 0 {
		return "no more like this one: it takes most or all of what is open to you on these days now"
	}
	return fmt.Sprintf("about %d more like this one are open to you on these days now", jobs)
}

// Sentences says what an offer, which may be nil, would run. setting writes a field of a request with its value, as the caller would give it.
func (o *Offer) Sentences(setting func(field, value string) string) (sentences []string) {
	switch {
	case o == nil:
		return nil
	case o.Error != "":
		sentences = append(sentences, "These days can pay for "+setting("error", o.Error.String())+" now.")
	case o.Epsilon != "":
		sentences = append(sentences, "These days can pay up to "+setting("epsilon", o.Epsilon.String())+" now.")
	case o.Rho > 0:
		sentences = append(sentences, "These days can pay up to "+setting("rho", o.Rho.String())+" now.")
	}
	if o.Daily > 0 {
		sentences = append(sentences, "It would run now with "+setting("daily", "true")+", for ρ = "+o.Daily.String()+" on each day that it reads.")
	}
	if free := o.Free; free != nil {
		for field, amount := range map[string]json.Number{"error": free.Error, "epsilon": free.Epsilon, "rho": free.Rho} {
			if amount != "" {
				sentences = append(sentences, "It is free with "+setting(field, amount.String())+".")
			}
		}
	}
	if o.From != nil && o.To != nil {
		sentences = append(sentences, "This cost would run now with "+setting("from", o.From.String())+" "+setting("to", o.To.String())+".")
	}
	return sentences
}
