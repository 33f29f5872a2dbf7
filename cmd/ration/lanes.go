package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
)

func newDatasetLanes() *cobra.Command {
	command := &cobra.Command{
		Use:   "lanes DATASET",
		Short: "Have a dataset from before release 0.6.0 pay once, so that its cohort queries need no delay",
		Long: "Each day writes off about 2% of what it has spent, and later jobs leave 2% of their charge unused.\n" +
			"If some day has too little left, no day pays. It can't be undone, so see the price with --dry-run.\n" +
			"No job is charged while it runs. Afterwards earlier answers are not reused, and waiting jobs must be sent again.",
		Args: cobra.ExactArgs(1),
	}
	dryRun := command.Flags().Bool("dry-run", false, "only show the price")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		price, err := cluster.PayForLanes(command.Context(), args[0], *dryRun)
		if err != nil {
			return err
		}
		return printResult(command, price, func(w io.Writer) { printLanesPrice(w, args[0], price, *dryRun) })
	})
}

func printLanesPrice(w io.Writer, dataset string, price client.LanesPrice, isDryRun bool) {
	if price.HadShapes {
		fmt.Fprintf(w, "%s has nothing to pay: it is new, or has paid before.\n", dataset)
		return
	}
	if price.Days == 0 {
		fmt.Fprintln(w, "No day has any spend, so the price is nothing.")
	} else {
		fmt.Fprintf(w, "The price is %.2f%% of the spend on each of %s: at most %s of a day's cap of %s.\n", 100*price.Share, count(price.Days, "day"), price.MostOfADay, price.DayCap)
	}
	switch {
	case len(price.FullDays) > 0:
		fmt.Fprintf(w, "%s can't pay, since too little is left on %s.\n", dataset, price.DescribeFullDays())
	case isDryRun:
		fmt.Fprintln(w, "Every day can pay. Nothing was changed.")
	default:
		fmt.Fprintf(w, "%s has paid, and its cohort queries now run in lanes.\n", dataset)
	}
}

func describeEngine(dataset client.Dataset) string {
	switch {
	case dataset.Engine == apitypes.EngineLanes:
		return "in lanes"
	case !dataset.HasShapes:
		return `row by row, with a delay: see "ration dataset lanes --help"`
	case len(dataset.Loaded) == 0:
		return "in lanes, if the loaded days keep its slabs small enough"
	}
	const slowly = "row by row, with a delay, since its slabs would be too large"
	loaded := day.Range{First: dataset.Loaded[0].From, Last: dataset.Loaded[len(dataset.Loaded)-1].To}
	if obstacle := shape.NewLadder(dataset.Schema).Obstacle(loaded); obstacle != "" {
		return slowly + ": " + obstacle + ", in a new dataset"
	}
	return slowly // because of tables that the user can't see
}

// printReachOfLanes says from how many loaded years a new dataset would have no lanes, if that is within a lifetime.
func printReachOfLanes(w io.Writer, declared *schema.Dataset) {
	const lifetime = 100
	ladder, first := shape.NewLadder(declared), day.Date(2000, 1, 1)
	for years := 1; years <= lifetime; years++ {
		obstacle := ladder.Obstacle(day.Range{First: first, Last: day.Date(1999+years, 12, 31)})
		if obstacle != "" {
			fmt.Fprintf(w, "\nWith %s loaded, cohort queries would have no lanes, so they would be slower and large ones would be refused: %s.\n", count(years, "year"), obstacle)
			return
		}
	}
}
