package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"ration/internal/server/node"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("disk", "Tell a node that its disk is new", newNewDiskCommand())
	})
}

func newNewDiskCommand() *cobra.Command {
	var dir string
	var order node.Order
	command := &cobra.Command{
		Use:   "new --config DIR",
		Short: "Let a node use its empty data folder, or begin a missing mark",
		Long: `A node writes nothing into an empty data_dir, or in place of a missing mark_file, since
its disk may only be mounted late. This command says that whatever is missing is new.
It erases nothing. Run it on the node's machine as the node's user, after mounting every
disk that the node still has. A node that is waiting then starts by itself.

Don't run it at every boot: for disks that don't last, set "disks: temporary" in node.yaml.`,
		Example: "  sudo -u ration ration disk new --config /etc/ration",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var folder syscall.Stat_t
			if syscall.Stat(dir, &folder) == nil && os.Geteuid() == 0 && folder.Uid != 0 {
				return errors.New(`the node could not use files that root makes: run this as the folder's owner, as with "sudo -u ration"`)
			}
			missing, err := node.NewDisks(dir, order)
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"new": append([]string{}, missing...)}, func(w io.Writer) {
				for _, each := range missing {
					fmt.Fprintf(w, "The node's %s: it now counts as new.\n", each)
				}
				if len(missing) == 0 {
					fmt.Fprintln(w, "The node has all of its disks.")
				}
				if order.Found {
					fmt.Fprintln(w, "The cluster is founded once all of its first nodes run with this order.")
				}
			})
		},
	}
	command.Flags().StringVar(&dir, "config", "", "the node's configuration `folder`")
	command.Flags().BoolVar(&order.Found, "found", false, "also order the founding of a new cluster, with an empty ledger")
	command.MarkFlagRequired("config")
	return command
}
