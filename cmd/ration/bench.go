package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/lab/bench"
)

func init() { register(groupMeasure, benchCommand) }

func benchCommand() *cobra.Command {
	var options bench.Options
	var answers, outcomes, sample string
	var startAt int64
	var timeline bool
	command := &cobra.Command{
		Use:   "bench TRACE",
		Short: "Replay a trace against a running cluster, and check the answers",
		Long: `Replay a trace open-loop against a running cluster, and check the answers.

The trace's newest block is the dataset's newest day. Each job is timed from when
it was due, and one that is refused or times out has an infinite wait. The jobs
spend real budget, as users named bench-NAME, so use a cluster made for testing
and an operator's token.

Every answer's charge is checked against the ledger, and retries against each
other. With --rows, every value is also checked against the exact one.`,
		Example: `  ration trace mix --rate 2000 --seconds 30 --out mix.jsonl
  ration bench mix.jsonl --rows 60000000 --seed 1`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&options.Dataset, "dataset", "", "the dataset that the trace's queries name (default: the trace's own, or visits)")
	flags.IntVar(&options.Rows, "rows", 0, "the --rows given to ration synth for the loaded days")
	flags.Uint64Var(&options.Seed, "seed", 1, "the --seed given to ration synth")
	flags.BoolVar(&options.Reuse, "reuse", false, "accept earlier answers")
	flags.DurationVar(&options.Timeout, "timeout", 5*time.Minute, "give a job up after this long")
	flags.StringVar(&answers, "answers", "", "write the answers to this `file`, for ration audit verify")
	flags.StringVar(&sample, "sample", "", "write 100 of the jobs with their answers to this `file`, for ration bench exact")
	flags.StringVar(&outcomes, "outcomes", "", "write when each job was answered to this `file`, for ration sim --score")
	flags.BoolVar(&options.Grow, "grow", false, "load an empty day for each block that appears during the trace, and shorten the scheduler's day to the trace's")
	flags.Int64Var(&startAt, "start-at", 0, "start at this Unix `time`, to replay from several machines at once")
	flags.IntVar(&options.Parts, "parts", 1, "share the trace's jobs among this many replays, which should have one --start-at")
	flags.IntVar(&options.Part, "part", 0, "which of the --parts to replay, counted from 0")
	flags.DurationVar(&options.Wait, "wait", 0, "offer this wait with each job, and never retry, as a dashboard does")
	flags.IntVar(&options.Clients, "clients", 0, "find the peak rate: keep this many requests open for as long as the trace lasts, which needs more jobs than are answered")
	flags.BoolVar(&timeline, "timeline", false, "also print the waits of each second")
	command.AddCommand(benchExactCommand())
	return withClient(command, func(command *cobra.Command, admin *client.Client, args []string) (err error) {
		// Answers are kept until the run ends, and a pause here would be blamed on the cluster.
		debug.SetGCPercent(400)
		config, err := clientConfig(command)
		if err != nil {
			return err
		}
		config.RetryFor, options.Secret = -1, config.Token
		direct, err := client.New(config)
		if err != nil {
			return err
		}
		source, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer source.Close()
		for destination, path := range map[*io.Writer]string{&options.Answers: answers, &options.Outcomes: outcomes, &options.Sample: sample} {
			if path == "" {
				continue
			}
			file, createErr := os.Create(path)
			if createErr != nil {
				return createErr
			}
			buffered := bufio.NewWriter(file)
			defer func() { err = errors.Join(err, buffered.Flush(), file.Close()) }()
			*destination = buffered
		}
		if startAt != 0 {
			options.StartAt = time.Unix(startAt, 0)
		}
		report, err := bench.Run(command.Context(), admin, direct, source, options)
		if err != nil {
			return err
		}
		return cmp.Or(printResult(command, report, func(w io.Writer) { printBenchReport(w, report, timeline) }), report.Checks.Err())
	})
}

func benchExactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exact SAMPLE --from DATE --days N --patients N",
		Short: "Compare a sample of answers with the exact ones for the synthetic health dataset",
		Long: `Compare the answers that "ration bench --sample" wrote with the exact ones. The dataset must have
had all parts of "ration synth health --within-limits", with the flags that are given here.
The command generates those rows again, in 0.5 GB of memory for each core, and needs no cluster.
Several samples can be joined into one file.`,
		Example: "  ration bench exact sample.jsonl --from 2017-01-01 --days 3652 --patients 240000",
		Args:    cobra.ExactArgs(1),
	}
	givenSpec := addHealthFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		sample, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer sample.Close()
		checks, err := bench.CheckSample(command.Context(), sample, givenSpec())
		if err != nil {
			return err
		}
		return cmp.Or(printResult(command, checks, func(w io.Writer) {
			fmt.Fprintf(w, "Checked %d answers", checks.Answers)
			printExactChecks(w, checks)
		}), checks.Err())
	}
	return command
}

func printBenchReport(w io.Writer, report *bench.Report, timeline bool) {
	lines := slices.Concat(report.ByWidth, []bench.Waits{report.Narrow, report.Others, report.All})
	if timeline {
		lines = slices.Concat(report.BySecond, lines)
	}
	var rows [][]string
	for _, waits := range lines {
		rows = append(rows, []string{waits.Name, strconv.Itoa(waits.Jobs), strconv.Itoa(waits.Answered),
			waits.P50.String(), waits.P99.String(), waits.P999.String(), waits.Slowest.String()})
	}
	printTable(w, []string{"JOBS", "SENT", "ANSWERED", "P50 MS", "P99 MS", "P99.9 MS", "SLOWEST MS"}, rows)

	fmt.Fprint(w, "\nFinal statuses (0 is no reply):")
	for _, status := range slices.Sorted(maps.Keys(report.Statuses)) {
		fmt.Fprintf(w, " %s: %d;", status, report.Statuses[status])
	}
	checks := report.Checks
	fmt.Fprintf(w, " queued on the way: %d.\nChecked %d answers, %d retries and the spend of %d blocks", report.Queued, checks.Answers, checks.Retries, checks.Blocks)
	printExactChecks(w, checks)
	fmt.Fprintf(w, "%s: offered %.0f jobs/s, answered %.0f jobs/s (%.0f while sending), p99 %s ms\n",
		printable(report.Trace), report.Offered, report.Answered, report.Delivered, report.All.P99)
}

// printExactChecks ends a sentence about what was checked.
func printExactChecks(w io.Writer, checks bench.Checks) {
	if checks.Cells > 0 {
		fmt.Fprintf(w, "; %.1f%% of %d intervals hold the exact value", 100*float64(checks.Covered)/float64(checks.Cells), checks.Cells)
	}
	fmt.Fprintf(w, ". Wrong: %d.\n", checks.Wrong)
	for _, problem := range checks.Problems {
		fmt.Fprintln(w, " ", printable(problem))
	}
}
