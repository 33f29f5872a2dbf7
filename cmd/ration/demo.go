package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/deploy"
	"ration/internal/ingest"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

func init() { register(groupStart, newDemoCommand) }

const (
	demoNodes = 3
	demoDays  = 90
	demoRows  = 1_000_000
	demoSQL   = "SELECT visit_type, COUNT(*), AVG(wait_minutes) FROM visits GROUP BY visit_type"
	demoRho   = "0.003"
)

func newDemoCommand() *cobra.Command {
	options := deploy.Options{Nodes: demoNodes}
	var stay bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, load synthetic visits and run a query",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := chooseDemoPlace(&options); err != nil {
				return err
			}
			progress := command.ErrOrStderr()
			fmt.Fprintf(progress, "Starting %d nodes in %s\n", demoNodes, options.Dir)
			local, err := startLocal(command, options)
			if err != nil {
				return err
			}
			defer local.Stop()
			cluster, err := client.New(client.Config{URLs: local.URLs(), Token: local.AdminToken})
			if err != nil {
				return err
			}
			defer cluster.Close()

			fmt.Fprintf(progress, "Loading a million synthetic hospital visits over %d days\n", demoDays)
			days, err := loadDemoVisits(command.Context(), cluster, options.Dir)
			if err != nil {
				return err
			}
			days.First = days.Last - 29
			flags := fmt.Sprintf("--from %s --to %s", days.First, days.Last)
			fmt.Fprintf(progress, "\n$ ration query %q %s --rho %s\n\n", demoSQL, flags, demoRho)
			answer, err := cluster.Query(command.Context(), client.JobRequest{SQL: demoSQL, From: days.First, To: days.Last, Rho: demoRho})
			if err != nil {
				return err
			}
			if err := printJob(command, cluster, answer); err != nil {
				return err
			}
			advice := command.OutOrStdout()
			if wantsJSON(command) {
				advice = progress
			}
			printNextSteps(advice, local, options.Dir, flags, stay)
			if stay {
				supervise(command, local)
			}
			return nil
		},
	}
	command.Flags().StringVar(&options.Dir, "dir", "", "a new `folder` for the cluster (default a temporary one)")
	command.Flags().IntVar(&options.Port, "port", 0, fmt.Sprintf("the first node's port (default the first free one from %d)", deploy.DefaultPort))
	command.Flags().BoolVar(&stay, "stay", term.IsTerminal(int(os.Stdout.Fd())), "keep the cluster running until Ctrl-C; on by default in a terminal")
	return command
}

func chooseDemoPlace(options *deploy.Options) (err error) {
	if options.Port == 0 {
		if options.Port, err = deploy.FreePort(demoNodes, deploy.DefaultPort); err != nil {
			return err
		}
	}
	if options.Dir == "" {
		options.Dir, err = os.MkdirTemp("", "ration-demo-")
	} else if _, err := deploy.Open(options.Dir); err == nil {
		return errors.New(`that folder already holds a cluster: start it with "ration up", or choose another`)
	} else if files, _ := os.ReadDir(options.Dir); len(files) > 0 {
		return errors.New("that folder has files, which the demo could overwrite: choose a new or empty one")
	}
	return err
}

// loadDemoVisits does what a steward would, and leaves the files for a look.
func loadDemoVisits(ctx context.Context, cluster *client.Client, dir string) (day.Range, error) {
	generator, err := synth.New(synth.Spec{From: day.Of(time.Now()) - demoDays, Days: demoDays, Rows: demoRows, Seed: 1})
	if err != nil {
		return day.Range{}, err
	}
	days, rows := generator.Days(), filepath.Join(dir, "visits.csv")
	declared := filepath.Join(dir, "visits.yaml")
	if err := errors.Join(generator.WriteFile(rows, nil), os.WriteFile(declared, synth.SchemaFile(synth.DaysPerYear), 0o600)); err != nil {
		return days, err
	}
	visits, err := schema.ReadFile(declared, ingest.ReadLookup)
	if err != nil {
		return days, err
	}
	if _, err := cluster.CreateDataset(ctx, visits); err != nil {
		return days, err
	}
	_, err = load.File(ctx, cluster, "visits", rows, load.Options{From: days.First, To: days.Last})
	return days, err
}

func printNextSteps(w io.Writer, local *deploy.Cluster, dir, days string, running bool) {
	if running {
		fmt.Fprint(w, "\nThe cluster runs until Ctrl-C. In another terminal, try:\n\n")
	} else {
		fmt.Fprintf(w, "\nTo go on, start the cluster again with\n\n  %s up --dir %s\n\nand in another terminal try:\n\n", shellWord(os.Args[0]), shellWord(dir))
	}
	fmt.Fprintf(w, `%s
  # Buy an accuracy instead of naming a cost.
  ration query "SELECT region, COUNT(*) FROM visits WHERE age >= 65 GROUP BY region" %s --error 50
  # See what each day has spent.
  ration budget visits %[2]s
  # See the nodes. Kill any one, and queries still run.
  ration status

The web console is at %s and takes the same token.
The rows and their schema are visits.csv and visits.yaml in %s. Delete that folder when you are done.
`, exports(local, filepath.Join(dir, deploy.ManifestFile)), days, local.Nodes[0].URL, dir)
}
