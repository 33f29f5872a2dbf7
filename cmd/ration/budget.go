package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupAnalyst, newBudget)
	register(groupSteward, newUsage)
}

// addRangeFlags adds --from and --to, which default to all loaded days.
func addRangeFlags(command *cobra.Command) func() client.Range {
	all := client.AllDays()
	from, to := dayFlag{day: all.First}, dayFlag{day: all.Last}
	command.Flags().Var(&from, "from", "first day (default the oldest loaded)")
	command.Flags().Var(&to, "to", "last day (default the newest loaded)")
	return func() client.Range { return client.Range{First: from.day, Last: to.day} }
}

func newBudget() *cobra.Command {
	command := &cobra.Command{Use: "budget DATASET", Short: "Show each day's budget, and your own spend", Args: cobra.ExactArgs(1)}
	command.Long = command.Short + ". Stewards and auditors also see the budget by slice."
	days := addRangeFlags(command)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		balances, err := cluster.Budget(command.Context(), args[0], days())
		if err != nil {
			return err
		}
		sliced, err := slicesIfShown(command.Context(), cluster, args[0], days())
		if err != nil {
			return err
		}
		both := struct {
			client.Budget
			Slices *client.SliceBudget `json:"slices,omitempty"`
		}{balances, sliced}
		return printResult(command, both, func(w io.Writer) {
			printBudget(w, balances)
			if sliced != nil && sliced.FullestDay != nil {
				printSlices(w, *sliced)
			}
		})
	})
}

// slicesIfShown returns nil if the caller may not see the budget by slice, or if the cluster's release has no slices yet.
func slicesIfShown(ctx context.Context, cluster *client.Client, dataset string, days client.Range) (*client.SliceBudget, error) {
	sliced, err := cluster.Slices(ctx, dataset, days)
	if refusal, ok := errors.AsType[*client.Error](err); ok && !refusal.Retryable() {
		return nil, nil
	}
	return &sliced, err
}

// printBudget gives one line to each run of days with the same balance.
func printBudget(w io.Writer, balances client.Budget) {
	blocks := balances.Blocks
	if len(blocks) == 0 {
		fmt.Fprintln(w, "No day in that range is loaded.")
		printNeighbours(w, balances)
		return
	}
	var rows [][]string
	var writtenOff client.Rho
	hasReserves := slices.ContainsFunc(blocks, func(block client.Block) bool { return block.Reserved > 0 })
	headers := []string{"DAYS", "OPEN TO YOU", "FREE", "SPENT", "HELD", "LOCKED", "YOURS"}
	if balances.PatientShare > 0 {
		headers = append(headers, "WIDE")
	}
	if hasReserves {
		headers = append(headers, "RESERVED FOR PROJECTS")
	}
	for first, end := 0, 0; first < len(blocks); first = end {
		block := blocks[first]
		for next := block; end < len(blocks) && blocks[end] == next; next.Day++ {
			end++
		}
		writtenOff = max(writtenOff, block.WrittenOff)
		row := []string{
			client.Range{First: block.Day, Last: blocks[end-1].Day}.String(),
			block.Available.String(), max(0, block.Unlocked-block.Held-block.Spent).String(),
			block.Spent.String(), block.Held.String(), (block.Cap - block.Reserved - block.Unlocked).String(), block.Mine.String(),
		}
		if balances.PatientShare > 0 {
			row = append(row, block.Wide.String())
		}
		rows = append(rows, append(row, block.Reserved.String())[:len(headers)])
	}
	printTable(w, headers, rows)
	most := slices.MaxFunc(blocks, func(a, b client.Block) int { return cmp.Or(cmp.Compare(a.Mine, b.Mine), cmp.Compare(a.Share, b.Share)) })
	fmt.Fprintf(w, "\nIn ρ, of a cap of %s on each day. You have spent at most %s on any of these days, as on %s, where an equal share is %s.\n",
		most.Cap, most.Mine, most.Day, max(most.Share, balances.EqualShare))
	if balances.PatientShare > 0 {
		fmt.Fprintf(w, "WIDE is the part of SPENT that went on questions about whole patients. They may spend up to %s of each day.\n", balances.PatientShare)
		printNeighbours(w, balances)
	}
	if writtenOff > 0 {
		fmt.Fprintf(w, "Up to %s of a day's spend was written off, to pay for lanes or by a restore. A restore's part counts against every analyst's limit.\n", writtenOff)
	}
	fmt.Fprintln(w, `A job on these days runs now if it costs no more than is open to you on each. That includes what you may draw ahead on locked budget.
A job about some values of a column can have more room, which "ration quote" shows.`)
}

// printNeighbours sums up the days that have been charged before they are loaded.
func printNeighbours(w io.Writer, balances client.Budget) {
	var most client.Rho
	for _, days := range balances.Neighbours {
		most = max(most, days.Spent)
	}
	if most > 0 {
		fmt.Fprintf(w, "Wide charges have also spent up to %s on days that are not loaded, between %s and %s. Each such day starts with that spent.\n",
			most, balances.Neighbours[0].From, balances.Neighbours[len(balances.Neighbours)-1].To)
	}
}

func newUsage() *cobra.Command {
	command := &cobra.Command{Use: "usage DATASET", Short: "Show who is using a dataset's budget", Args: cobra.ExactArgs(1)}
	days := addRangeFlags(command)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		usage, err := cluster.Usage(command.Context(), args[0], days())
		if err != nil {
			return err
		}
		return printResult(command, usage, func(w io.Writer) {
			var rows [][]string
			for _, analyst := range slices.Concat(usage.Analysts, usage.Others) {
				rows = append(rows, []string{analyst.Name, analyst.Largest.String(), fmt.Sprintf("%.6g", analyst.Total), strconv.Itoa(analyst.Blocks)})
			}
			printTable(w, []string{"ANALYST", "MOST ρ ON A DAY", "ρ OVER ALL DAYS", "DAYS"}, rows)
		})
	})
}
