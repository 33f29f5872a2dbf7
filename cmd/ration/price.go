package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"ration/client"
	"ration/internal/apitypes"
)

// pricePatience is how long an answer that has arrived waits for the description of its price.
const pricePatience = 2 * time.Second

// priceOf returns the price of a job that has paid. It returns nil for any other job, and if the cluster does not tell in time.
func priceOf(ctx context.Context, cluster *client.Client, job *client.Job) *client.Price {
	if job.Charged == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pricePatience)
	defer cancel()
	price, err := cluster.Price(ctx, job.ID)
	if err != nil {
		return nil
	}
	return &price
}

// printSlices writes the base and each column's largest counter, with the column's fullest values under it.
func printSlices(w io.Writer, budget client.SliceBudget) {
	if len(budget.Columns) == 0 {
		fmt.Fprintln(w, "\nNo slice has a counter on these days, so whatever they have spent is on the base.")
		return
	}
	amount := func(rho client.Rho) string {
		return fmt.Sprintf("%s (%s)", rho, apitypes.Percent(float64(rho)/float64(budget.Cap)))
	}
	rows := [][]string{{amount(budget.Base.OnFullestDay), amount(budget.Base.Largest), "the base: all rows"}}
	for _, column := range budget.Columns {
		rows = append(rows, []string{amount(column.Counter.OnFullestDay), amount(column.Counter.Largest), column.Column + ": its largest counter"})
		for _, fullest := range column.Fullest {
			rows = append(rows, []string{"", amount(fullest.Largest), "  " + fullest.Values})
		}
		if column.More {
			rows = append(rows, []string{"", "", "  … the list is cut here, and other values may be as full as the last"})
		}
	}
	fmt.Fprintln(w)
	printTable(w, []string{"ON " + budget.FullestDay.String(), "MOST ON A DAY", "SLICE"}, rows)
	fmt.Fprintf(w, "\nIn ρ, and as a part of the cap. A day has held and spent its base plus each column's largest counter. The fullest day is %s.\n", budget.FullestDay)
}
