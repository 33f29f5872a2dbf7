package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/cluster/transport"
	"ration/internal/deploy"
	"ration/internal/server/repair"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("cluster", "Add, drain, replace and remove nodes, set the replicas, and renew keys",
			newAddNodeCommand(), newReplaceCommand(), newDrainCommand(), newResumeCommand(), newSpareCommand(), newRemoveNodeCommand(), newReplicasCommand(),
			newRotateKeyCommand(), newRenewCommand(), newAcknowledgeCommand(), newRestartShardCommand(), newRestartCatalogCommand())
	})
}

func newAddNodeCommand() *cobra.Command {
	var dir string
	var replaces uint32
	var isSpare bool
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
	command.Flags().BoolVar(&isSpare, "spare", false, "keep it empty until another node is lost, whose place it then takes")
	command.MarkFlagRequired("dir")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		joining, err := openForJoining(command.Context(), cluster, dir)
		if err != nil {
			return err
		}
		site, err := siteOfNewNode(joining.folder, args)
		if err != nil {
			return err
		}
		var steps strings.Builder
		site.Spare = isSpare
		planned, err := joining.add(command.Context(), site, replaces, &steps)
		if err != nil {
			return err
		}
		return printResult(command, planned, func(w io.Writer) {
			fmt.Fprint(w, steps.String())
			if replaces != 0 {
				fmt.Fprintf(w, "Node %d is draining. Finish with:\n\n  ration cluster remove %[1]d\n", replaces)
			}
		})
	})
}

// joining adds nodes to a cluster and to its folder.
type joining struct {
	cluster *client.Client
	folder  *deploy.Folder
	status  client.Status // from before the first was added
}

func openForJoining(ctx context.Context, cluster *client.Client, dir string) (*joining, error) {
	folder, err := deploy.Open(dir)
	if err != nil {
		return nil, err
	}
	status, err := cluster.Status(ctx)
	if err == nil && status.Cluster != folder.ClusterID() {
		err = fmt.Errorf("%s is the folder of another cluster than the one at RATION_URL", dir)
	}
	return &joining{cluster, folder, status}, err
}

// add writes how to start the node to steps.
func (j *joining) add(ctx context.Context, site deploy.Site, replaces uint32, steps io.Writer) (plannedNode, error) {
	id, err := enterNode(ctx, j.cluster, j.folder, &site, replaces)
	if err != nil {
		return plannedNode{}, err
	}
	config, isRepeat, peers := j.folder.ConfigDir(id), j.folder.HasNode(id), map[transport.NodeID]string{}
	for _, node := range j.status.Nodes {
		peers[transport.NodeID(node.ID)] = node.PeerAddress
		if transport.NodeID(node.ID) == id && node.Up && !isRepeat {
			return plannedNode{}, fmt.Errorf("node %d already runs there, and %s lacks its folder: copy that from its machine to %s", id, j.folder.Dir, config)
		}
	}
	if err := j.folder.AddNode(id, site, peers); err != nil {
		return plannedNode{}, err
	}
	done := "Added node %d. Start it"
	if isRepeat {
		done = "Node %d was added before, and its folder is unchanged. Unless it is running, start it"
	}
	fmt.Fprintf(steps, done+" on %s with its folder:\n\n", id, site.Host)
	if !site.IsThisMachine() {
		fmt.Fprintf(steps, "  ration disk new --config %s\n", shellWord(config))
	}
	fmt.Fprintf(steps, "  ration node --config %s\n\n", shellWord(config))
	return plannedNode{id, j.folder.URL(site), config}, nil
}

// enterNode moves a local node's site past the ports that nodes had before "ration up" moved them.
func enterNode(ctx context.Context, cluster *client.Client, folder *deploy.Folder, site *deploy.Site, replaces uint32) (transport.NodeID, error) {
	for {
		added, err := cluster.AddNode(ctx, client.NewNode{URL: folder.URL(*site), PeerAddress: site.PeerAddress(), Zone: site.Zone, Replaces: replaces, Spare: site.Spare})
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

func newSpareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "spare ID",
		Short: "Drain a node, and keep it to take the place of any that is lost",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		return setNodeState(command, cluster, args[0], "spare", "Node %d is a spare. Keep it running.")
	})
}

func printRemoved(w io.Writer, ids []uint32, lose []string) {
	advice := "Keep the security log in its data_dir, which no other node has, and erase the rest and its configuration."
	if len(lose) > 0 && !slices.Equal(lose, []string{"secrecy"}) {
		advice = "It may have the only copies of some data, so keep its disk safe."
	}
	for _, id := range ids {
		fmt.Fprintf(w, "Node %d is removed, and stops by itself. %s\n", id, advice)
	}
	fmt.Fprintln(w, `The key that signs receipts is replaced, as a removed node has it. "ration cluster rotate-key" makes another, and prints it for your auditors.`)
}

func newRemoveNodeCommand() *cobra.Command {
	var wait time.Duration
	var lose []string
	command := &cobra.Command{
		Use:   "remove ID...",
		Short: "Wait until draining, spare or lost nodes are not needed, and remove them for good",
		Args:  cobra.MinimumNArgs(1),
	}
	command.Flags().DurationVar(&wait, "wait", time.Hour, "how long to wait for its replicas and rows to move")
	command.Flags().StringSliceVar(&lose, "lose", nil,
		"remove it even if it may have the only copies of these `kinds` of data: answers, blocks (the rows), replicas; or secrecy, if an upgrade leaves it the vault's key")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		var ids []uint32
		var removed []client.NodeState
		for _, arg := range args {
			id, err := parseNodeID(arg)
			if err != nil {
				return err
			}
			ids, removed = append(ids, id), append(removed, client.NodeState{ID: id, State: "removed"})
		}
		if err := removeNodes(command, cluster, ids, time.Now().Add(wait), lose...); err != nil {
			return err
		}
		var result any = removed
		if len(removed) == 1 {
			result = removed[0]
		}
		return printResult(command, result, func(w io.Writer) { printRemoved(w, ids, lose) })
	})
}

// removeNodes tries each in turn, since one that runs may be needed until a dead one has gone.
func removeNodes(command *cobra.Command, cluster *client.Client, ids []uint32, deadline time.Time, lose ...string) error {
	said := map[string]bool{}
	say := func(obstacle string) {
		if command.Flag("lose") == nil { // so its advice on that doesn't apply
			obstacle, _, _ = strings.Cut(obstacle, ". Try again once")
		}
		if !said[obstacle] {
			said[obstacle] = true
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", obstacle)
		}
	}
	for len(ids) > 0 {
		var left []uint32
		var obstacle error
		for _, id := range ids {
			_, err := cluster.RemoveNode(command.Context(), id, lose...)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "not_drained" {
				left, obstacle = append(left, id), err
			} else if err != nil {
				return err
			}
			if err != nil && time.Now().Before(deadline) {
				say(err.Error())
			}
		}
		if len(left) == len(ids) {
			if time.Now().After(deadline) {
				return obstacle
			}
			time.Sleep(pauseAfter(obstacle.Error()))
		}
		ids = left
	}
	return nil
}

func parseNodeID(text string) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf(`%q is not a node's ID; "ration status" lists them`, text)
	}
	return uint32(id), nil
}

// setNodeState prints done, a format of the node's ID, if it succeeds.
func setNodeState(command *cobra.Command, cluster *client.Client, idText, state, done string) error {
	id, err := parseNodeID(idText)
	if err != nil {
		return err
	}
	node, err := cluster.SetNodeState(command.Context(), id, state)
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
