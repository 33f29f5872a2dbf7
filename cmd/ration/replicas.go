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
		Short: "Raise the number of replicas of every shard, row and answer, for good",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		replicas, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a number of replicas", args[0])
		}
		if err := cluster.RaiseReplicas(command.Context(), replicas); err != nil {
			return err
		}
		return printResult(command, map[string]int{"replicas": replicas}, func(w io.Writer) {
			fmt.Fprintf(w, "The cluster is copying its data to %d replicas. It is safer once this returns:\n\n  ration status --wait 1h\n", replicas)
		})
	})
}
