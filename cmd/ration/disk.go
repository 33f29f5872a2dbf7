package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"ration/internal/cluster/transport"
	"ration/internal/server/node"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("disk", "Tell a node that its disk is new, or was not rolled back", newNewDiskCommand(), newVouchCommand())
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

func newVouchCommand() *cobra.Command {
	var dir string
	var forAll bool
	command := &cobra.Command{
		Use:   "vouch --config DIR [--all]",
		Short: "Let a node that has booted vote without waiting for its peers",
		Long: `A node cannot tell a boot from the restore of a snapshot, so after a boot it does not vote
until its peers or the vault show that it has forgotten nothing. This command gives your
word instead: the machine's disks were not put back from a snapshot or a backup.
If they were, budget can be spent twice. So first try to start the nodes that are down.

Run it on the node's machine while the node runs. After a power cut, --all gives the same word
for every machine of the cluster that waits now. The word holds until the next boot.
Don't run it at every boot: set "never_rolled_back: true" in node.yaml.`,
		Example: "  sudo -u ration ration disk vouch --config /etc/ration",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			outcome, err := node.Vouch(command.Context(), dir, forAll)
			if err != nil {
				return err
			}
			result := map[string]any{"vouched": true, "nodes": append([]transport.NodeID{}, outcome.Taken...), "missed": append([]transport.NodeID{}, outcome.Missed...)}
			return printResult(command, result, func(w io.Writer) {
				for _, id := range outcome.Taken {
					fmt.Fprintf(w, "Node %d has taken your word.\n", id)
				}
				if len(outcome.Taken) == 0 {
					fmt.Fprintln(w, "No node that was asked waits for your word, so none has taken it.")
				}
				for _, id := range outcome.Missed {
					fmt.Fprintf(w, "Node %d was not asked: it is down, waits for its disk, or is of an earlier release.\n", id)
				}
				fmt.Fprintf(w, "\"ration status --config %s\" shows whether any other still waits.\n", shellWord(dir))
			})
		},
	}
	command.Flags().BoolVar(&forAll, "all", false, "vouch for every machine that waits, and not only for this one")
	command.Flags().StringVar(&dir, "config", "", "the node's configuration `folder`")
	command.MarkFlagRequired("config")
	return command
}
