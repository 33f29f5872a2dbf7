package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ration/test/faults"
	"ration/test/faults/check"
	"ration/test/faults/inject"
)

// shapes are taken in turn. In the last, which is the largest, shards can lose their majorities separately.
var shapes = []inject.Options{
	{Nodes: 5, Shards: 4, Replicas: 3},
	{Nodes: 3, Shards: 3, Replicas: 3},
	{Nodes: 5, Shards: 3, Replicas: 5},
	{Nodes: 7, Shards: 6, Replicas: 3},
}

// spares is how many nodes can be added to a cluster in its round.
const spares = 3

func newRun(s *settings) *cobra.Command {
	command := &cobra.Command{Use: "faults", Short: "Run local clusters under traffic and random faults, and check the promises", Args: cobra.NoArgs}
	rounds := command.Flags().Int("rounds", 1, "how many clusters to run in all")
	parallel := command.Flags().Int("parallel", 1, "how many to run side by side")
	port := command.Flags().Int("port", 10800, "the first port; a cluster takes two for each node, and six more")
	shape := command.Flags().IntSlice("shape", nil, "`nodes,shards,replicas` of every cluster (default: four small shapes in turn)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*shape) == 3 {
			shapes = []inject.Options{{Nodes: (*shape)[0], Shards: (*shape)[1], Replicas: (*shape)[2]}}
		}
		if len(*shape) != 0 && (len(*shape) != 3 || shapes[0].Nodes < 3 || shapes[0].Replicas < 3) {
			return errors.New("--shape takes three numbers, with at least 3 nodes and 3 replicas")
		}
		ports := make(chan int, max(1, *parallel))
		for lane := range cap(ports) {
			ports <- *port + lane*2*(shapes[len(shapes)-1].Nodes+spares)
		}
		var mutex sync.Mutex
		var running errgroup.Group
		total := check.Sum()
		for round := 0; round < *rounds && command.Context().Err() == nil; round++ {
			options := shapes[round%len(shapes)]
			options.Spares, options.Seed = spares, rand.Uint64()
			options.Binary, options.Dir, options.Port = s.binary, filepath.Join(s.dir, fmt.Sprint("round", round+1)), <-ports
			running.Go(func() error {
				err := faults.Local(command.Context(), options, s.load)
				if ports <- options.Port; err != nil {
					return err
				}
				report, err := check.Folder(options.Dir, s.binary)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				total = check.Sum(total, report)
				fmt.Printf("round %d (%d nodes, %d shards of %d, seed %d): %s\n", round+1, options.Nodes, options.Shards, options.Replicas, options.Seed, report.Headline())
				if len(report.Violations) > 0 {
					fmt.Printf("%s\nIts record, logs and data are kept in %s.\n", report, options.Dir)
					return nil
				}
				return os.RemoveAll(options.Dir)
			})
		}
		err := running.Wait()
		return conclude(total, err)
	}
	return command
}
