// Command ration runs and uses a Ration cluster: noisy statistics over sensitive
// records, with the privacy loss of every day metered in a replicated ledger.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ration/internal/server/node"
)

// The headings under which `ration help` lists commands.
const (
	groupStart    = "start"
	groupAnalyst  = "analyst"
	groupSteward  = "steward"
	groupOperator = "operator"
	groupMeasure  = "measure"
)

type registration struct {
	group string
	build func() *cobra.Command
}

var registrations []registration

// register adds a top-level command. Each command's file calls it from init.
func register(group string, build func() *cobra.Command) {
	registrations = append(registrations, registration{group, build})
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "ration",
		Short: "Private statistics over daily records, with a replicated privacy budget",
		Long: `Ration answers SQL statistics over sensitive records, with noise that hides each
patient. Every day of records has a privacy budget, which answers use up.

New here? Run "ration demo".`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().Bool("json", false, "print JSON, for programs")
	root.AddGroup(
		&cobra.Group{ID: groupStart, Title: "Getting started:"},
		&cobra.Group{ID: groupAnalyst, Title: "For analysts:"},
		&cobra.Group{ID: groupSteward, Title: "For stewards and auditors:"},
		&cobra.Group{ID: groupOperator, Title: "For operators:"},
		&cobra.Group{ID: groupMeasure, Title: "For measuring:"},
	)
	for _, r := range registrations {
		command := r.build()
		command.GroupID = r.group
		root.AddCommand(command)
		showUsageOnBadArguments(command)
		takeEachFileOnce(command)
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	return root
}

// showUsageOnBadArguments adds to cobra's count of arguments what they should be.
func showUsageOnBadArguments(command *cobra.Command) {
	if check := command.Args; check != nil {
		command.Args = func(command *cobra.Command, args []string) error {
			if err := check(command, args); err != nil {
				return fmt.Errorf("%w\nUsage: %s (quote an argument that has spaces; see --help)", err, command.UseLine())
			}
			return nil
		}
	}
	for _, child := range command.Commands() {
		showUsageOnBadArguments(child)
	}
}

// parent returns a command that only holds others. Without its RunE, cobra
// would take a mistyped subcommand for a success.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(children...)
	return command
}

// run executes root and returns the exit code.
func run(ctx context.Context, root *cobra.Command) int {
	command, err := root.ExecuteContextC(ctx)
	if err != nil {
		printError(command, err)
		return node.ExitStatus(err) // 1, unless it is a node that has stopped on purpose
	}
	return 0
}

func main() {
	// The first signal cancels the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, newRoot()))
}
