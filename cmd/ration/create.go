package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

func newDatasetCreate() *cobra.Command {
	command := &cobra.Command{
		Use:   "create FILE",
		Short: "Create a dataset from a schema file",
		Long: "Create a dataset from a schema file, and say what its cap means and buys.\n" +
			"Its cap and its limits on a patient can never be changed, so try them with --dry-run first.",
		Args: cobra.ExactArgs(1),
	}
	dryRun := command.Flags().Bool("dry-run", false, "check the schema and say what its cap means and buys, without a cluster")
	analysts := command.Flags().Int("analysts", 0, "say what the cap buys for this `number` of analysts (default several numbers)")
	withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		declared, err := load.ReadSchema(args[0])
		if err != nil {
			return err
		}
		if err := load.SendVocabulary(command.Context(), cluster, declared); err != nil {
			return err
		}
		dataset, err := cluster.CreateDataset(command.Context(), declared)
		if err != nil {
			return err
		}
		return printResult(command, dataset, func(w io.Writer) {
			fmt.Fprintf(w, "Created %s.\n\n", dataset.Name)
			printMeaning(w, dataset.Schema, buysOf(dataset.Schema, *analysts))
			input, orFile := "FILE", ""
			if len(dataset.Schema.Tables) > 1 {
				input, orFile = "FOLDER", "\nThe folder has a file for each table. To load one table, give its file and --table NAME."
			}
			fmt.Fprintf(w, "\nNext: ration load %s %s --from DATE --to DATE%s\n", dataset.Name, input, orFile)
		})
	})
	create := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *analysts < 0 {
			return errors.New("--analysts takes a number from 1")
		}
		if !*dryRun {
			return create(command, args)
		}
		declared, err := load.ReadSchema(args[0])
		if err != nil {
			return err
		}
		if err := declared.ValidateNew(); err != nil {
			return err
		}
		if err := load.CheckVocabulary(command.Context(), declared); err != nil {
			return err
		}
		buys := buysOf(declared, *analysts)
		result := map[string]any{"dry_run": true, "schema": declared, "day_cap": declared.DayCap(), "buys": buys}
		return printResult(command, result, func(w io.Writer) {
			printMeaning(w, declared, buys)
			fmt.Fprintln(w, "\nThis was a dry run: nothing was created.")
		})
	}
	return command
}

// describeCap gives a cap, and says what it is the cap of.
func describeCap(declared *schema.Dataset) string {
	limit := declared.Cap
	text := "ρ = " + limit.Rho.String()
	if limit.Epsilon != 0 {
		text = fmt.Sprintf("ε = %g, δ = %g (%s)", limit.Epsilon, limit.Delta, text)
	}
	if !declared.Unit.ProtectsPatient() {
		return text + " on each day, for one patient-day"
	}
	return fmt.Sprintf("%s for a year of a patient's history, so ρ = %s on each day", text, declared.DayCap())
}

// describeWorstLoss says what a whole patient can lose once every day is spent. The longest period that it
// names is three years, or all of the loaded days if they span more. Those are calendar years, with their leap days.
func describeWorstLoss(declared *schema.Dataset, loaded []client.Span) string {
	unit := declared.Unit
	epsilon := func(days, years int) string {
		bound, _ := declared.Cap.Guarantee(declared.DayCap(), unit.Exposure(days, years))
		return roundedUpTo(bound, 1)
	}
	_, delta := declared.Cap.Guarantee(0, 1)
	if !unit.ProtectsPatient() {
		return fmt.Sprintf("ε = %s for a patient seen on 1 day, %s on 3 days and %s on 150, at δ = %g: a frequent patient is not protected",
			epsilon(1, 1), epsilon(3, 1), epsilon(150, 1), delta)
	}
	years := 3
	if len(loaded) > 0 {
		first, last := loaded[0].From, loaded[len(loaded)-1].To
		for !first.Time().AddDate(years, 0, 0).After(last.Time()) {
			years++
		}
	}
	days := years*schema.YearDays + (years+3)/4
	return fmt.Sprintf("ε = %s for a patient seen on 1 day, %s for any patient over 1 year and %s over %d years, at δ = %g",
		epsilon(1, 1), epsilon(unit.DaysPerYear, 1), epsilon(unit.MostDays(days), (days+schema.YearDays-1)/schema.YearDays), years, delta)
}

// purchase is how many counts of one kind an equal share of a day's cap pays for.
type purchase struct {
	Analysts int   `json:"analysts"`
	Days     int   `json:"days"` // that one count adds together
	Error    int   `json:"error"`
	Counts   int64 `json:"counts"`
}

// The counts that a cap is measured in: of a day, a week and a year, each at two errors.
var (
	exampleDays   = []int{1, 7, schema.YearDays}
	exampleErrors = []int{100, 1000}
)

// buysOf prices the example counts for so many analysts, or for several numbers if that is 0.
func buysOf(declared *schema.Dataset, analysts int) (buys []purchase) {
	numbers := []int{1, 10, 100, 1000}
	if analysts > 0 {
		numbers = []int{analysts}
	}
	for _, number := range numbers {
		for _, days := range exampleDays {
			for _, halfWidth := range exampleErrors {
				counts := declared.DayCap() / privacy.Rho(number) / countPrice(declared, "*", days, halfWidth).Cost
				buys = append(buys, purchase{number, days, halfWidth, int64(counts)})
			}
		}
	}
	return buys
}

// countPrice returns the price of COUNT(counted), which is more than any cap if it cannot be had.
func countPrice(declared *schema.Dataset, counted string, days, halfWidth int) budget.Claim {
	statement, err := query.Parse(`SELECT COUNT(` + counted + `) FROM "` + exampleTable(declared).Name + `"`)
	if err != nil {
		return budget.Claim{Cost: privacy.MaxRho + 1}
	}
	created := declared.Pack().Unpack()
	for _, table := range created.Tables {
		table.ReservesShapes = true // as on every new dataset
	}
	plan, err := query.Prepare(statement, created, day.Range{Last: day.Day(days - 1)}, privacy.Ask{Error: json.Number(strconv.Itoa(halfWidth))})
	if err != nil {
		return budget.Claim{Cost: privacy.MaxRho + 1}
	}
	return budget.Claim{Cost: plan.Cost, Wide: budget.Wide(plan.Wide)}
}

func printMeaning(w io.Writer, declared *schema.Dataset, buys []purchase) {
	printTable(w, []string{"Cap", describeCap(declared)}, [][]string{{"Protects", declared.Unit.String() + schema.DescribeRowLimits(declared.Tables...)}, {"At most", describeWorstLoss(declared, nil)}})
	if declared.Unit.PatientShare > 0 {
		fmt.Fprintf(w, "\nThe schema has a patient_share. %s\n", declared.DescribeShare(0))
	}
	printReachOfLanes(w, declared)
	counts := "counts"
	if len(declared.Tables) > 1 {
		counts += " of " + exampleTable(declared).Name
	}
	fmt.Fprintf(w, "\nWith an equal share, each analyst can ask for about so many %s that include any one day, ever:\n", counts)
	heading, perRow := []string{"ANALYSTS"}, len(exampleDays)*len(exampleErrors)
	var rows [][]string
	for i, buy := range buys {
		if i < perRow {
			heading = append(heading, fmt.Sprintf("%s ± %d", count(buy.Days, "day"), buy.Error))
		}
		if i%perRow == 0 {
			rows = append(rows, []string{strconv.Itoa(buy.Analysts)})
		}
		rows[i/perRow] = append(rows[i/perRow], strconv.FormatInt(buy.Counts, 10))
	}
	printTable(w, heading, rows)
	fmt.Fprintln(w, "A column gives the days that a count adds together, and its 95% error. GROUP BY gives all groups for about the price of one count.")
	patients := `DISTINCT "` + declared.Unit.Column + `"`
	fmt.Fprint(w, "\nOr all analysts together can count a year's patients")
	for i, halfWidth := range exampleErrors {
		if i > 0 {
			fmt.Fprint(w, ", or")
		}
		price := countPrice(declared, patients, schema.YearDays, halfWidth)
		times := declared.DayCap() / price.Cost
		if price.IsWide() {
			times = min(times, declared.DayCap()/100*privacy.Rho(declared.Unit.SharePercent())/price.Wide.Cost)
		}
		fmt.Fprintf(w, " %s within ± %d", count(int(times), "time"), halfWidth)
	}
	fmt.Fprintln(w, ".")
}

// exampleTable returns the first table of events, or else of spans, whose counts are priced otherwise.
func exampleTable(declared *schema.Dataset) *schema.Schema {
	if first := slices.IndexFunc(declared.Tables, (*schema.Schema).HasEvents); first >= 0 {
		return declared.Tables[first]
	}
	return declared.Tables[max(0, slices.IndexFunc(declared.Tables, (*schema.Schema).HasSpans))]
}
