package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ration/internal/lab/workload"
)

func init() { register(groupMeasure, traceCommand) }

func traceCommand() *cobra.Command {
	var options workload.Options
	var out string
	lists := map[bool]string{}
	for _, workload := range workload.Workloads() {
		lists[workload.Contended] += fmt.Sprintf("  %-11s %s\n", workload.Name, workload.Summary)
	}
	command := &cobra.Command{
		Use:   "trace WORKLOAD",
		Short: "Write a trace of jobs for sim or bench",
		Long:  "Write a trace of jobs for sim or bench.\n\nSpeed workloads, with plenty of budget:\n" + lists[false] + "\nContended workloads, with too little:\n" + lists[true],
		Example: `  ration trace mix --rate 2000 --seconds 60 --out mix.jsonl
  ration trace crowd --seed 7 --out crowd.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			header, jobs, err := workload.Generate(args[0], options)
			if err != nil {
				return err
			}
			if out == "" {
				return workload.Write(command.OutOrStdout(), header, jobs)
			}
			file, err := os.Create(out)
			if err != nil {
				return err
			}
			return errors.Join(workload.Write(file, header, jobs), file.Close())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&out, "out", "", "the file to write (default: standard output)")
	flags.Uint64Var(&options.Seed, "seed", 1, "the same seed gives the same trace")
	flags.IntVar(&options.Blocks, "blocks", 0, "blocks at the start (default: the workload's, mostly 1100)")
	flags.IntVar(&options.Analysts, "analysts", 0, "number of analysts (default: the workload's)")
	flags.Float64Var(&options.Rate, "rate", 0, "speed: jobs a second (default 200, or 50 for cohorts)")
	flags.Float64Var(&options.Seconds, "seconds", 0, "speed: length after the warm-up (default 60)")
	flags.Float64Var(&options.Warmup, "warmup", 0, "speed: seconds that are not scored")
	flags.Float64Var(&options.Rho, "rho", 0, "speed: each job's cost (default 0.001)")
	flags.StringVar(&options.Shape, "shape", "", "cohorts: ask only one of "+strings.Join(workload.CohortShapes(), ", "))
	flags.IntVar(&options.Days, "days", 0, "contended: length in days (default 1100, or 56 from reporting on)")
	flags.Float64Var(&options.JobsPerDay, "jobs-per-day", 0, "contended: jobs a day (default 1200, or 30000 from reporting on)")
	flags.Float64Var(&options.Load, "load", 0, "contended: demand over supply (default: the workload's)")
	flags.Float64Var(&options.DaySeconds, "day-seconds", 0, "contended: shorten the days, for a live replay")
	flags.BoolVar(&options.SQL, "sql", false, "contended: give each job a query, for a live replay")
	flags.BoolVar(&options.Calm, "calm", false, "contended: leave the flooder or splitter out")
	flags.Float64Var(&options.Reserve, "reserve", 0, "research: give the studies a project with this `fraction` of the cap")
	flags.StringVar(&options.Intruder, "intruder", "", "from reporting on: add an analyst who will flood, split, or fill one value of each column")
	return command
}
