package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"ration/internal/deploy"
)

func init() { register(groupStart, newUpCommand) }

func newUpCommand() *cobra.Command {
	var options deploy.Options
	var vault vaultFlags
	var restoring bool
	var withoutStore *int
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start or restart a cluster on this machine",
		Long: `Starts a process for each node, on loopback, and stays in the foreground until Ctrl-C.
Once the cluster serves, DIR/cluster.json has the admin's token and each node's
URL, process ID, data folder and command. A node that dies is not restarted.

N nodes serve clients on the N ports from --port up, and each other on the next N.
Up to 16 nodes speak PostgreSQL's protocol on the N after those; cluster.json says where.
With an existing DIR, the cluster comes back as it was.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := vault.read(&options.Shape); err != nil {
				return err
			}
			options.Prepare = func(cluster *deploy.Cluster) error { return vault.apply(command, cluster, options) }
			if restoring {
				options.Restore = func(cluster *deploy.Cluster, emptied bool) error {
					return restoreLocal(command, cluster, emptied, *withoutStore)
				}
			}
			cluster, err := startLocal(command, options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			manifest := filepath.Join(options.Dir, deploy.ManifestFile)
			// The token stays out of the output, which is often kept as a log.
			err = printResult(command, map[string]any{"urls": cluster.URLs(), "manifest": manifest}, func(w io.Writer) {
				state := "serving"
				if cluster.Degraded != nil {
					state = "running, but needs repair"
				}
				fmt.Fprintf(w, "The cluster is %s. Ctrl-C stops it. In another terminal:\n\n%s  ration status\n", state, exports(cluster, manifest))
			})
			if err == nil {
				supervise(command, cluster)
			}
			return err
		},
	}
	command.Flags().StringVar(&options.Dir, "dir", "", "the `folder` for the cluster's configuration, data and logs")
	command.Flags().IntVar(&options.Nodes, "nodes", 0, "how many nodes (default 3)")
	command.Flags().IntVar(&options.Port, "port", 0, fmt.Sprintf("the first node's port (default %d)", deploy.DefaultPort))
	addShapeFlags(command, &options.Shape)
	vault.add(command)
	command.Flags().BoolVar(&restoring, "restore", false, `restore the cluster from its vault, after nodes' data was lost: see "ration restore --help"`)
	withoutStore = addWithoutStoreFlag(command)
	command.MarkFlagRequired("dir")
	return command
}

func addShapeFlags(command *cobra.Command, shape *deploy.Shape) {
	command.Flags().IntVar(&shape.Shards, "shards", 0, "how many ledger shards, for good (default 1)")
	command.Flags().IntVar(&shape.Replicas, "replicas", 0, "how many replicas of each shard to begin with (default 3, or 5 from five nodes up)")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		for _, name := range []string{"nodes", "port", "shards", "replicas"} {
			if value, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && value < 1 {
				return fmt.Errorf("--%s must be at least 1", name)
			}
		}
		return nil
	}
}

// startLocal starts a cluster of this very executable.
func startLocal(command *cobra.Command, options deploy.Options) (cluster *deploy.Cluster, err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if cluster, err = deploy.Up(command.Context(), options); err == nil && cluster.Degraded != nil {
		fmt.Fprintf(command.ErrOrStderr(), "ration: the cluster serves only in part: %v\n", cluster.Degraded)
	}
	return cluster, err
}

// exports returns the shell lines that make "ration" this executable, and point
// it at a cluster, as its admin.
func exports(cluster *deploy.Cluster, manifest string) string {
	urls, binary := cluster.URLs(), cluster.Nodes[0].Command[0]
	return fmt.Sprintf("  export PATH=%s:$PATH\n  export RATION_URL=%s\n  export RATION_TOKEN=$(grep admin_token %s | cut -d'\"' -f4)\n",
		shellWord(filepath.Dir(binary)), strings.Join(urls[:min(3, len(urls))], ","), shellWord(manifest))
}

// shellWord quotes text for a POSIX shell, if it needs that.
func shellWord(text string) string {
	if strings.Trim(text, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789/._-") == "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// supervise reports nodes that end, until the command is interrupted.
func supervise(command *cobra.Command, cluster *deploy.Cluster) {
	for {
		select {
		case exit := <-cluster.Exits:
			fmt.Fprintln(command.ErrOrStderr(), "ration:", exit)
		case <-command.Context().Done():
			return
		}
	}
}
