package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"ration/client"
)

func newReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replicas N",
		Short: "Raise or lower the number of replicas of every shard, row and answer",
		Long: `Sets the number of replicas, from 3 to 9. That takes as many active nodes that are ready.
A lower number marks the others as lost, so five nodes of which two are dead become
a cluster of three that survives another failure.`,
		Args: cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		replicas, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a number of replicas", args[0])
		}
		status, err := cluster.Status(command.Context())
		if err != nil {
			return err
		}
		change := cluster.RaiseReplicas // which nodes that are yet to be upgraded know too
		if replicas < status.Replicas {
			change = cluster.SetReplicas
		}
		if err := change(command.Context(), replicas); err != nil {
			return err
		}
		return printResult(command, map[string]int{"replicas": replicas}, func(w io.Writer) {
			fmt.Fprintf(w, "The cluster is moving to %d replicas. It has them once this returns:\n\n  ration status --wait 1h\n", replicas)
		})
	})
}
