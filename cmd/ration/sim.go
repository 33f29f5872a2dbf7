package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"ration/internal/budget"
	"ration/internal/lab/policysim"
	"ration/internal/lab/workload"
)

func init() { register(groupMeasure, simCommand) }

// simReport is what `ration sim --json` prints.
type simReport struct {
	Trace    string            `json:"trace"`
	Jobs     int               `json:"jobs"`
	Analysts int               `json:"analysts"`
	Entries  []policysim.Entry `json:"policies"`
	// Hindsight bounds the average analyst's percentage for any schedule that
	// answers every modest job.
	Hindsight float64 `json:"hindsight_percent,omitempty"`
}

func simCommand() *cobra.Command {
	settings := budget.DefaultSettings()
	settings.Sharing = &budget.Sharing{}
	var outcomes, from string
	var compare, reuse bool
	var replacedDays, lateDays uint16
	command := &cobra.Command{
		Use:   "sim TRACE",
		Short: "Replay a trace through the scheduler in virtual time",
		Long: `Replay a trace in virtual time, through the budget and scheduler code that the
cluster runs. TRACE is a file, or - for standard input. If it has days_per_year,
each job's SQL is planned on the synthetic visits, for its true price and slice.

The policies are ` + strings.Join(budget.Policies, ", ") + `.`,
		Example: `  ration trace crowd | ration sim -
  ration sim crowd.jsonl --policy dpf-t --parameter 30 --outcomes outcomes.jsonl
  ration sim crowd.jsonl --compare`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if !reuse {
				settings.Reuse = budget.Reuse_REUSE_OFF
			}
			if err := settings.Validate(); err != nil {
				return err
			}
			workload, err := loadWorkload(command, args[0])
			if err != nil {
				return err
			}
			workload.AppendNightly(int(lateDays))
			if replacedDays > 0 {
				workload.ReplaceNightly(int(replacedDays))
			}
			report := simReport{Trace: workload.Header.Name, Jobs: len(workload.Jobs), Analysts: len(workload.Analysts)}
			switch {
			case compare:
				report.Entries, report.Hindsight = workload.Compare(runtime.GOMAXPROCS(0)), workload.Hindsight()
			case from != "":
				outcome, err := readOutcomes(workload, from)
				if err != nil {
					return err
				}
				report.Entries = []policysim.Entry{{Policy: from, Score: workload.Score(outcome, settings.Horizon())}}
			default:
				settings.Parameter = workload.Parameter(settings)
				outcome := policysim.Run(workload, settings)
				report.Entries = []policysim.Entry{{Policy: settings.PolicyName(), Parameter: settings.Parameter, Score: workload.Score(outcome, settings.Horizon())}}
				if err := writeOutcomes(outcomes, func(w io.Writer) error { return workload.WriteOutcome(w, outcome) }); err != nil {
					return err
				}
			}
			return printResult(command, report, report.print)
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Policy, "policy", settings.Policy, "the scheduling policy")
	flags.Uint32Var(&settings.Parameter, "parameter", 0, "N for dpf-n (default: the jobs per block), or days for dpf-t and dpack (default 365)")
	flags.Uint32Var(&settings.HorizonDays, "horizon", settings.HorizonDays, "the age in `days` up to which budget is paced")
	flags.BoolVar(&reuse, "reuse", false, "answer a repeated query from its earlier answer")
	flags.Uint32Var(&settings.Sharing.Percent, "shared-percent", budget.MaxSharedPercent, "with --reuse, the most of each day's cap that shared tables may spend")
	flags.Uint16Var(&replacedDays, "replace", 0, "have each night's load replace so many earlier `days`, which folds them")
	flags.Uint16Var(&lateDays, "append", 0, "have each night's load add late rows to so many earlier `days`, which ends their shared tables")
	flags.StringVar(&outcomes, "outcomes", "", "write when each job was granted to this `file`")
	flags.StringVar(&from, "score", "", "score the outcomes in this `file`, as ration bench writes them, and simulate nothing")
	flags.BoolVar(&compare, "compare", false, "run every policy at its best parameter, and bound what hindsight could do")
	for _, flag := range []string{"policy", "parameter", "reuse", "outcomes"} {
		command.MarkFlagsMutuallyExclusive("compare", "score", flag)
	}
	command.MarkFlagsMutuallyExclusive("compare", "horizon")
	return command
}

func loadWorkload(command *cobra.Command, path string) (*policysim.Workload, error) {
	source := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	header, jobs, err := workload.Read(source)
	if err != nil {
		return nil, err
	}
	return policysim.Load(header, jobs)
}

func readOutcomes(workload *policysim.Workload, path string) (policysim.Outcome, error) {
	file, err := os.Open(path)
	if err != nil {
		return policysim.Outcome{}, err
	}
	defer file.Close()
	return workload.ReadOutcome(file)
}

// writeOutcomes fills a new file at path, if that is not empty.
func writeOutcomes(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}

func (r simReport) print(w io.Writer) {
	fmt.Fprintf(w, "%s: %d jobs from %d analysts, asking for %.2f times the supply.\n\n", printable(r.Trace), r.Jobs, r.Analysts, r.Entries[0].Score.Load)
	header := []string{"PERCENT, UNLESS SAID"}
	var rows [][]string
	for _, entry := range r.Entries {
		name := entry.Policy
		if entry.Parameter > 0 {
			name += fmt.Sprintf(" %d", entry.Parameter)
		}
		header = append(header, name)
		for i, line := range scoreLines(entry.Score) {
			if i == len(rows) {
				rows = append(rows, []string{line[0]})
			}
			rows[i] = append(rows[i], line[1])
		}
	}
	printTable(w, header, rows)
	if r.Hindsight > 0 {
		fmt.Fprintf(w, "\nWith hindsight, at most %.2f%% of the average analyst's jobs can be answered along with every modest job.\n", r.Hindsight)
	}
}

// scoreLines returns a label and a value for each figure of a score.
func scoreLines(s policysim.Score) [][2]string {
	number := func(value float64) string { return fmt.Sprintf("%.2f", value) }
	percent := func(count policysim.Count) string {
		if count.Of == 0 {
			return "-"
		}
		return number(count.Percent())
	}
	lines := [][2]string{
		{"Average analyst's jobs answered", number(s.AverageAnalyst)},
		{"Modest jobs answered in 5 minutes", percent(s.ModestPrompt)},
		{"  those of a year or more", percent(s.ModestYearPrompt)},
		{"Modest three-year jobs answered", percent(s.ModestThreeYears)},
		{"Rare jobs above an equal share answered", percent(s.Large)},
		{"All jobs answered", percent(s.Answered)},
	}
	for class, limit := range policysim.WidthLimits {
		label := fmt.Sprintf("  up to %d days", limit)
		if class == len(policysim.WidthLimits)-1 {
			label = "  wider"
		}
		lines = append(lines, [2]string{label, percent(s.ByWidth[class])})
	}
	if s.Wide.Of > 0 {
		lines = append(lines, [2]string{"  with a wide charge", percent(s.Wide)}, [2]string{"  with a daily one", percent(s.Daily)})
	}
	return append(lines, [][2]string{
		{"Seconds that answered jobs waited: p50 p90 p99", fmt.Sprintf("%.0f %.0f %.0f", s.Waits[0], s.Waits[1], s.Waits[2])},
		{"Queued jobs that ran before the time named", percent(s.Sooner)},
		{"Budget unspent", number(s.Unspent)},
		{"  in blocks past their horizon", number(s.Stranded)},
		{"Most of a block's cap spent on time", number(s.Time)},
		{"Number of exhausted blocks", fmt.Sprint(s.Exhausted.Part)},
		{"Ranges that they make unaskable", percent(s.Unaskable)},
		{"Jobs answered by reuse", percent(s.Reused)},
		{"  from shared tables", percent(s.Shared)},
		{"Most of a block's cap spent on shared tables", number(s.SharedSpend)},
		{"Budget saved by reuse", number(s.Saved)},
	}...)
}
