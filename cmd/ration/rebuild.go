package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/server/node"
)

// rebuildWait allows for two probes of a busy store, and for the outage to end.
const rebuildWait = 2 * time.Minute

func newRebuildCommand() *cobra.Command {
	var order apitypes.Rebuild
	command := &cobra.Command{
		Use:   "rebuild --lost",
		Short: "Fill a vault that has lost files, from the running cluster",
		Long: `Makes the vault anew at its URL, and copies everything to it. Use it only if the vault's files are
gone or damaged for good, and never if it is only unmounted or out of reach. The new vault takes the
nodes' ledger on trust, so if they were rolled back too, budget can be spent twice.`,
		Args: cobra.NoArgs,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if lost, _ := command.Flags().GetBool("lost"); !lost {
				return errors.New(`read "ration vault rebuild --help", and then confirm with --lost`)
			}
			return nil
		},
	}
	command.Flags().Bool("lost", false, "confirm that the vault's files are gone for good, and that the nodes were not rolled back")
	command.Flags().BoolVar(&order.OnOwnDisk, "on-own-disk", false, "confirm that the vault's folder always was on a node's own disk, and is no mount point")
	dir := command.Flags().String("config", "", "with no token, give the order on the machine of the running node that has this configuration `folder`")
	withToken := withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		rebuild := cluster.RebuildVault
		if order.OnOwnDisk {
			rebuild = cluster.RebuildVaultOnOwnDisk
		}
		rebuilt, err := rebuild(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, rebuilt, func(w io.Writer) { fmt.Fprintln(w, awaitCopyAdvice) })
	}).RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *dir == "" {
			return withToken(command, args)
		}
		ctx, cancel := context.WithTimeout(command.Context(), rebuildWait)
		defer cancel()
		if err := node.OrderRebuild(ctx, *dir, order); err != nil {
			return err
		}
		return printResult(command, struct{}{}, func(w io.Writer) { fmt.Fprintln(w, awaitCopyAdvice) })
	}
	return command
}
