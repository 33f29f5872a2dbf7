package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/internal/server/node"
)

func newDrillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill --config DIR",
		Short: "Check that the cluster could be restored from the vault, and change nothing",
		Long: `Replays the catalog and every shard from the vault, and reads every row and answer
that they name. It needs no running node, and fails if any is missing or damaged,
or if a node that it reaches knows the vault to be an old copy. Of three stores, it reads each.
A large ledger is replayed in a folder under TMPDIR, or else /var/tmp.`,
		Args: cobra.NoArgs,
	}
	dir := addNodeConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		restorer, err := node.OpenRestorer(*dir)
		if err != nil {
			return err
		}
		drill, err := restorer.DrillEachStore(command.Context())
		if err == nil {
			err = node.CheckVaultIsCurrent(command.Context(), *dir, restorer, drill.Catalog)
		}
		if err != nil {
			return err
		}
		return printResult(command, drill, func(w io.Writer) {
			printPlans(w, drill.Groups)
			if drill.WithTwoCopies > 0 {
				fmt.Fprintf(w, "%d files are in only two of the three stores, which is enough. The scrub gives the third its copies.\n", drill.WithTwoCopies)
			}
			fmt.Fprintf(w, "The cluster can be restored, with %d files of rows and %d answers. Nothing was changed.\n", drill.Blocks, drill.Answers)
		})
	}
	return command
}
