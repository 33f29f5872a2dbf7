package main

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/privacy"
)

func newDatasetTables() *cobra.Command {
	var change client.TablesChange
	var declare []string
	var rho string
	var days uint32
	command := &cobra.Command{
		Use:   "tables DATASET",
		Short: "Show, declare, forbid or bound a dataset's shared tables",
		Long: `Show a dataset's shared tables, or change what the flags name. A table is bought
once for each day, and answers free every job that can be added up from it.

Name a table as count, sum(COLUMN) or variance(COLUMN), and then its columns.
A number takes the values at which its bands begin.`,
		Example: `  ration dataset tables visits --declare "count by facility, age(18,65)" --rho 0.002
  ration dataset tables visits --declare "sum(cost) by left(diagnosis,1)" --rho 0.002 --days 90
  ration dataset tables visits --forbid diagnosis --percent 50`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringArrayVar(&declare, "declare", nil, "buy this `TABLE` for every day")
	flags.StringVar(&rho, "rho", "", "what each day spends on each table that is declared")
	flags.Uint32Var(&days, "days", 0, "of the days that are loaded, buy it only for the newest so many (default: all)")
	flags.StringArrayVar(&change.Drop, "drop", nil, "buy this declared `TABLE` no more")
	flags.StringSliceVar(&change.Forbid, "forbid", nil, "let demand choose no table with this `COLUMN`")
	flags.StringSliceVar(&change.Allow, "allow", nil, "forbid this `COLUMN` no longer")
	flags.Uint32("percent", 0, "the most of each day's cap that tables may spend; 0 stops all buying")
	command.MarkFlagsRequiredTogether("declare", "rho")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) (err error) {
		if flags.Changed("days") && declare == nil {
			return errors.New("--days goes with --declare")
		}
		change.Percent = ifGiven(flags, "percent", flags.GetUint32)
		for _, table := range declare {
			cost, err := privacy.ParseRho(rho)
			if err != nil {
				return fmt.Errorf("--rho: %w", err)
			}
			change.Declare = append(change.Declare, client.TableDeclaration{Table: table, Rho: cost, Days: days})
		}
		var tables client.Tables
		if reflect.ValueOf(change).IsZero() {
			tables, err = cluster.Tables(command.Context(), args[0])
		} else {
			tables, err = cluster.ChangeTables(command.Context(), args[0], change)
		}
		if err != nil {
			return err
		}
		return printResult(command, tables, func(w io.Writer) { printTables(w, tables) })
	})
}

func printTables(w io.Writer, tables client.Tables) {
	var rows [][]string
	for _, t := range tables.Tables {
		rows = append(rows, []string{
			t.Table, t.Source, t.Rho.String(), strconv.Itoa(t.Cells), strconv.Itoa(t.Days), fmt.Sprintf("%.4g", t.Spent), fmt.Sprint(t.Jobs),
		})
	}
	if rows == nil {
		fmt.Fprintln(w, "No table is declared, and demand has chosen none.")
	} else {
		printTable(w, []string{"Table", "Source", "Rho a day", "Cells", "Days", "Spent in all", "Jobs answered"}, rows)
	}
	fmt.Fprintf(w, "Tables may spend %d%% of each day's cap.\n", tables.Percent)
	if len(tables.Forbidden) > 0 {
		fmt.Fprintf(w, "Demand may choose none with %s.\n", strings.Join(tables.Forbidden, ", "))
	}
}
