// Command faults checks Ration's promises on real processes. See docs/promises.md.
package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"ration/test/faults"
	"ration/test/faults/check"
	"ration/test/faults/traffic"
)

// settings are the flags that every subcommand has.
type settings struct {
	dir, binary string
	load        faults.Load
}

func main() {
	s := &settings{}
	root := newRun(s)
	root.SilenceUsage = true
	flags := root.PersistentFlags()
	flags.StringVar(&s.dir, "dir", "", "the `folder` for records (default: a new temporary one)")
	flags.StringVar(&s.binary, "binary", "", "the ration executable (default: built from this checkout)")
	flags.DurationVar(&s.load.Duration, "duration", time.Minute, "how long each cluster gets traffic")
	flags.Float64Var(&s.load.JobsPerSecond, "rate", 300, "jobs a second for each cluster, on average")
	root.PersistentPreRunE = func(*cobra.Command, []string) error { return s.prepare() }
	root.AddCommand(newOutside(s), &cobra.Command{
		Use: "check FOLDER", Short: "Check a record again", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return conclude(check.Folder(args[0], s.binary)) },
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so that a second signal ends it at once
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func (s *settings) prepare() (err error) {
	if s.dir == "" {
		if s.dir, err = os.MkdirTemp("", "ration-faults-"); err != nil {
			return err
		}
	}
	if s.binary != "" {
		return nil
	}
	s.binary = filepath.Join(s.dir, "ration")
	build := exec.Command("go", "build", "-o", s.binary, "ration/cmd/ration")
	build.Stderr = os.Stderr
	return build.Run()
}

func newOutside(s *settings) *cobra.Command {
	return &cobra.Command{
		Use: "outside", Short: "Send traffic to a running cluster, and check the record", Args: cobra.NoArgs,
		Long: "Send traffic to the cluster that RATION_URL, RATION_TOKEN and RATION_CA name, and check the record.\n" +
			"It adds users and datasets for good, so use a test cluster. Inject faults yourself, and end them within --duration.",
		RunE: func(command *cobra.Command, _ []string) error {
			target := traffic.Target{URLs: strings.Split(os.Getenv("RATION_URL"), ","), Token: os.Getenv("RATION_TOKEN")}
			if path := os.Getenv("RATION_CA"); path != "" {
				authority, err := os.ReadFile(path)
				if target.RootCAs = x509.NewCertPool(); !target.RootCAs.AppendCertsFromPEM(authority) {
					return cmp.Or(err, fmt.Errorf("%s holds no certificate", path))
				}
			}
			started := func() { fmt.Printf("Traffic has started, for %v. The record is in %s.\n", s.load.Duration, s.dir) }
			if err := faults.Outside(command.Context(), target, s.dir, s.load, started); err != nil {
				return err
			}
			return conclude(check.Folder(s.dir, s.binary))
		},
	}
}

func conclude(report check.Report, err error) error {
	fmt.Println(report)
	if err == nil && len(report.Violations) > 0 {
		return errors.New("a promise was broken")
	}
	return err
}
