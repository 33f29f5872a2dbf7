package main

import (
	"cmp"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"ration/internal/server/node"
)

func init() { register(groupOperator, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var dir string
	var cores, scanCores uint16
	command := &cobra.Command{
		Use:   "node --config DIR",
		Short: "Run one node",
		Long: `Runs one node, from a configuration folder that "ration init" or "ration cluster add" wrote.
It logs JSON lines to standard error. On SIGTERM or SIGINT it finishes its
requests and hands over its leaderships, which takes a few seconds.
It exits with 3 if it was removed from the cluster, and with 4 if its data or its
cluster is of a later release. After any other failure, start it again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// Ctrl-C on "ration up" signals a node twice: by the terminal, and by up.
			signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
			// Neither a closed terminal nor a log collector that restarts is a reason to stop.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			threads, scans := threadsFor(int(cores), int(scanCores), runtime.GOMAXPROCS(0), runtime.NumCPU())
			runtime.GOMAXPROCS(threads)
			node.ShortenQuantum()
			ballast := make([]byte, node.Ballast(dir, cores != 0))
			defer runtime.KeepAlive(ballast)
			return node.Run(command.Context(), dir, scans)
		},
	}
	command.Flags().StringVar(&dir, "config", "", "the node's configuration `folder`")
	command.Flags().Uint16Var(&cores, "cores", 0, "how many cores to use (default all)")
	command.Flags().Uint16Var(&scanCores, "scan-cores", 0, "how many of them may scan at once (default all of a small machine, or else all but one)")
	command.MarkFlagRequired("config")
	return command
}

// smallMachineCores is the most at which a core that is kept from scans would be idle for too much of the machine's time.
const smallMachineCores = 7

// threadsFor returns how many threads may run Go code, and how many of those may scan. The flags may be 0. allowed is Go's
// own choice, which is below the machine's cores under a container's quota.
//
// One thread never scans, or a long scan would keep Raft from hearing the network. On a small machine it has no core of its own.
func threadsFor(coresFlag, scansFlag, allowed, machine int) (threads, scans int) {
	cores := cmp.Or(coresFlag, allowed)
	if threads = max(2, cores); cores == machine && cores <= smallMachineCores && (scansFlag == 0 || scansFlag >= cores) {
		threads = cores + 1
	}
	return threads, min(cmp.Or(scansFlag, threads), threads-1)
}
