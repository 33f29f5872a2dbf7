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
	"ration/internal/apitypes"
	"ration/internal/privacy"
)

func newSharedTables() *cobra.Command {
	var change client.SharingChange
	var declare []string
	var rho string
	var days uint32
	command := &cobra.Command{
		Use:   "shared-tables DATASET",
		Short: "Show, declare, forbid or bound a dataset's shared tables",
		Long: `Show a dataset's shared tables, or change what the flags name. A shared table is bought
once for each day, and answers free every job that can be added up from it.

Name a shared table as count, sum(COLUMN) or variance(COLUMN), and then its columns.
A number takes the values at which its bands begin.`,
		Example: `  ration dataset shared-tables visits --declare "count by facility, age(18,65)" --rho 0.002
  ration dataset shared-tables visits --declare "sum(cost) by left(diagnosis,1)" --rho 0.002 --days 90
  ration dataset shared-tables visits --forbid diagnosis --percent 50`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringArrayVar(&declare, "declare", nil, "buy this shared table, given by its `NAME`, for every day")
	flags.StringVar(&rho, "rho", "", "what each day spends on each shared table that is declared")
	flags.Uint32Var(&days, "days", 0, "of the days that are loaded, buy it only for the newest so many (default: all)")
	flags.StringArrayVar(&change.Drop, "drop", nil, "buy this declared shared table, given by its `NAME`, no more")
	flags.StringSliceVar(&change.Forbid, "forbid", nil, "let demand choose no shared table with this `COLUMN`")
	flags.StringSliceVar(&change.Allow, "allow", nil, "forbid this `COLUMN` no longer")
	flags.Uint32("percent", 0, "the most of each day's cap that shared tables may spend; 0 stops all buying")
	flags.StringVar(&change.AfterErasure, "after-erasure", "", "keep or end: whether shared tables and reusable answers stay in use once a few patients are erased or merged")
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
			change.Declare = append(change.Declare, client.Declaration{Name: table, Rho: cost, Days: days})
		}
		var list client.SharedTables
		if reflect.ValueOf(change).IsZero() {
			list, err = cluster.SharedTables(command.Context(), args[0])
		} else {
			list, err = cluster.ChangeSharing(command.Context(), args[0], change)
		}
		if err != nil {
			return err
		}
		return printResult(command, list, func(w io.Writer) { printSharedTables(w, list) })
	})
}

func printSharedTables(w io.Writer, list client.SharedTables) {
	var rows [][]string
	for _, t := range list.SharedTables {
		days, jobs := strconv.Itoa(t.Days), "-"
		if t.From != nil {
			days += fmt.Sprintf(" (%s to %s)", t.From, t.To)
		}
		if t.Jobs > 0 {
			jobs = fmt.Sprint(t.Jobs)
		}
		rows = append(rows, []string{t.Name, t.Source, t.Rho.String(), days, fmt.Sprintf("%.4g", t.Spent), jobs})
	}
	if rows == nil {
		fmt.Fprintln(w, "No shared table is declared, and demand has chosen none.")
	} else {
		printTable(w, []string{"Shared table", "Origin", "Rho a day", "Days", "Spent in all", "Jobs answered"}, rows)
	}
	fmt.Fprintf(w, "Shared tables may spend %d%% of each day's cap.\n", list.Percent)
	switch list.AfterErasure {
	case apitypes.EndTotals:
		fmt.Fprintln(w, "Every erasure or merge ends them. To change that, give --after-erasure keep.")
	case apitypes.SuspendTotals:
		fmt.Fprintln(w, "An erasure or merge suspends them, until you give --after-erasure keep or end.")
	}
	if len(list.Forbidden) > 0 {
		fmt.Fprintf(w, "Demand may choose none with %s.\n", strings.Join(list.Forbidden, ", "))
	}
}
