package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"ration/internal/server/node"
)

// catalogRestartWait allows for a copy of a long history.
const catalogRestartWait = 10 * time.Minute

const catalogRestartCost = `The cluster then takes no new day, for good. The tokens of operators, stewards and sources are
revoked, and sign-on is turned off. That cancels its users' waiting jobs. Other analysts keep their
tokens and jobs, and no answer is lost.`

func newRestartCatalogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart-catalog --config DIR",
		Short: "Without a vault, start a frozen catalog again, to revoke and erase",
		Long: `Starts a catalog again that has lost most of its disks, from the nodes' copies. Run it on the machine
of the first node, while every node runs. The copies may lack the last changes.

` + catalogRestartCost,
		Args: cobra.NoArgs,
	}
	dir := command.Flags().String("config", "", "the node's configuration `folder`")
	_ = command.MarkFlagRequired("config") // it exists
	yes := command.Flags().Bool("yes", false, "carry the restart out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), catalogRestartWait)
		defer cancel()
		if err := node.OrderCatalogRestart(ctx, *dir, !*yes); err != nil {
			return err
		}
		if !*yes {
			fmt.Fprintln(command.OutOrStdout(), "The catalog can be restarted.", catalogRestartCost)
			return errors.New("nothing was changed: repeat this command with --yes to restart the catalog")
		}
		fmt.Fprintf(command.OutOrStdout(), "The catalog is restarted. For a token, run: ration user recover --config %s\n", *dir)
		return nil
	}
	return command
}
