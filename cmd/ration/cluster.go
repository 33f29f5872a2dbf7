package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/cluster/transport"
	"ration/internal/deploy"
	"ration/internal/server/repair"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("cluster", "Add, drain, replace and remove nodes, raise the replicas, and renew keys",
			newAddNodeCommand(), newDrainCommand(), newResumeCommand(), newRemoveNodeCommand(), newReplicasCommand(),
			newRotateKeyCommand(), newRenewCommand(), newAcknowledgeCommand(), newRestartShardCommand(), newRestartCatalogCommand())
	})
}

func newAddNodeCommand() *cobra.Command {
	var dir string
	var replaces uint32
	command := &cobra.Command{
		Use:   "add --dir DIR [HOST[:PORT][@ZONE]]",
		Short: "Add a node, and write its configuration",
		Long: `Enters a node in the cluster, and writes its configuration folder under DIR, the folder
of "ration init". Once started, the node takes on its part of the replicas and rows.
For a cluster of "ration up", leave the host out.`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&dir, "dir", "", "the cluster's `folder`")
	command.Flags().Uint32Var(&replaces, "replace", 0, "the `ID` of a node, dead or alive, to drain in the same step")
	command.MarkFlagRequired("dir")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		folder, err := deploy.Open(dir)
		if err != nil {
			return err
		}
		site, err := siteOfNewNode(folder, args)
		if err != nil {
			return err
		}
		status, err := cluster.Status(command.Context())
		if err != nil {
			return err
		}
		if status.Cluster != folder.ClusterID() {
			return fmt.Errorf("%s is the folder of another cluster than the one at RATION_URL", dir)
		}
		id, err := enterNode(command.Context(), cluster, folder, &site, replaces)
		if err != nil {
			return err
		}
		isRepeat, peers := folder.HasNode(id), map[transport.NodeID]string{}
		for _, node := range status.Nodes {
			peers[transport.NodeID(node.ID)] = node.PeerAddress
			if transport.NodeID(node.ID) == id && node.Up && !isRepeat {
				return fmt.Errorf("node %d already runs there, and %s lacks its folder: copy that from its machine to %s", id, dir, folder.ConfigDir(id))
			}
		}
		if err := folder.AddNode(id, site, peers); err != nil {
			return err
		}
		return printResult(command, plannedNode{id, folder.URL(site), folder.ConfigDir(id)}, func(w io.Writer) {
			done := "Added node %d. Start it"
			if isRepeat {
				done = "Node %d was added before, and its folder is unchanged. Unless it is running, start it"
			}
			fmt.Fprintf(w, done+" on %s with its folder:\n\n", id, site.Host)
			if !site.IsThisMachine() {
				fmt.Fprintf(w, "  ration disk new --config %s\n", shellWord(folder.ConfigDir(id)))
			}
			fmt.Fprintf(w, "  ration node --config %s\n", shellWord(folder.ConfigDir(id)))
			if replaces != 0 {
				fmt.Fprintf(w, "\nNode %d is draining. Finish with:\n\n  ration cluster remove %[1]d\n", replaces)
			}
		})
	})
}

// enterNode moves a local node's site past the ports that nodes had before "ration up" moved them.
func enterNode(ctx context.Context, cluster *client.Client, folder *deploy.Folder, site *deploy.Site, replaces uint32) (transport.NodeID, error) {
	for {
		added, err := cluster.AddNode(ctx, client.NewNode{URL: folder.URL(*site), PeerAddress: site.PeerAddress(), Zone: site.Zone, Replaces: replaces})
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != repair.CodeAddressKept || !folder.Local() {
			return transport.NodeID(added.ID), err
		}
		site.Port, site.PeerPort = site.Port+2, site.PeerPort+2
	}
}

func siteOfNewNode(folder *deploy.Folder, args []string) (deploy.Site, error) {
	switch {
	case folder.Local() && len(args) == 0:
		return folder.NextLocalSite()
	case folder.Local():
		return deploy.Site{}, errors.New("this cluster runs on one machine: leave the host out")
	case len(args) == 0:
		return deploy.Site{}, errors.New("name the new node's machine, as HOST, HOST:PORT or HOST:PORT@ZONE")
	}
	return deploy.ParseSite(args[0])
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain ID",
		Short: "Start moving a node's replicas and rows to the others",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		return setNodeState(command, cluster, args[0], "draining", `Node %d is draining. "ration cluster remove %[1]d" waits for that, and removes it.`)
	})
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume ID",
		Short: "Put a draining node back in service",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		return setNodeState(command, cluster, args[0], "active", "Node %d is in service.")
	})
}

func removedMessage(lose []string) string {
	advice := "Erase its data and its configuration."
	if len(lose) > 0 && !slices.Equal(lose, []string{"secrecy"}) {
		advice = "It may have the only copies of some data, so keep its disk safe."
	}
	return "Node %d is removed, and stops by itself. " + advice + `
The key that signs receipts is replaced, as the node had it. "ration cluster rotate-key" makes another, and prints it for your auditors.`
}

func newRemoveNodeCommand() *cobra.Command {
	var wait time.Duration
	var lose []string
	command := &cobra.Command{
		Use:   "remove ID",
		Short: "Wait until a draining or lost node is not needed, and remove it for good",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().DurationVar(&wait, "wait", time.Hour, "how long to wait for its replicas and rows to move")
	command.Flags().StringSliceVar(&lose, "lose", nil,
		"remove it even if it may have the only copies of these `kinds` of data: answers, blocks (the rows), replicas; or secrecy, if an upgrade leaves it the vault's key")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		var last string
		for deadline := time.Now().Add(wait); ; {
			err := setNodeState(command, cluster, args[0], "removed", removedMessage(lose), lose...)
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "not_drained" || time.Now().After(deadline) {
				return err
			}
			if err.Error() != last {
				last = err.Error()
				fmt.Fprintln(command.ErrOrStderr(), "waiting:", last)
			}
			time.Sleep(pauseAfter(last))
		}
	})
}

// setNodeState prints done, a format of the node's ID, if it succeeds.
func setNodeState(command *cobra.Command, cluster *client.Client, idText, state, done string, lose ...string) error {
	id, err := strconv.ParseUint(idText, 10, 32)
	if err != nil {
		return fmt.Errorf(`%q is not a node's ID; "ration status" lists them`, idText)
	}
	var node client.NodeState
	if state == "removed" {
		node, err = cluster.RemoveNode(command.Context(), uint32(id), lose...)
	} else {
		node, err = cluster.SetNodeState(command.Context(), uint32(id), state)
	}
	if err != nil {
		return err
	}
	return printResult(command, node, func(w io.Writer) { fmt.Fprintf(w, done+"\n", id) })
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge",
		Short: "As a steward, end the reports of losses, and of charges that were recovered after a rollback",
		Args:  cobra.NoArgs,
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		done, err := cluster.AcknowledgeRollbacks(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, done, func(w io.Writer) {
			for _, loss := range done.Losses {
				fmt.Fprintf(w, "Acknowledged that %s.\n", printable(loss))
			}
		})
	})
}
