package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/server/node"
)

func init() { register(groupOperator, newStatusCommand) }

const statusPollInterval = 250 * time.Millisecond

// pauseAfter returns the time to the next poll, after one that found some problems. Each poll makes the
// nodes sync their logs, and a node on a busy disk counts as slow until it has had half a second without a sync.
func pauseAfter(problems ...string) time.Duration {
	if strings.Contains(strings.Join(problems, "\n"), " is slow: ") {
		return 1500 * time.Millisecond
	}
	return statusPollInterval
}

func newStatusCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, leaders, lag and holds in doubt",
		Args:  cobra.NoArgs,
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long for the cluster to be healthy, and fail if it isn't")
	dir := command.Flags().String("config", "", "with no token, ask the node on this machine that has this configuration `folder`")
	command.MarkFlagsMutuallyExclusive("wait", "config")
	askCluster := withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		status, err := awaitHealthy(command.Context(), cluster, time.Now().Add(wait))
		if err != nil {
			return err
		}
		if err := printResult(command, status, func(w io.Writer) { printStatus(w, status) }); err != nil {
			return err
		}
		if wait > 0 && !status.Healthy {
			return errors.New("the cluster is not healthy: " + status.Problems[0])
		}
		return nil
	}).RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if *dir == "" {
			return askCluster(command, args)
		}
		ctx, cancel := context.WithTimeout(command.Context(), time.Minute)
		defer cancel()
		status, err := node.LocalStatus(ctx, *dir)
		if err != nil {
			return err
		}
		return printResult(command, status, func(w io.Writer) { printStatus(w, status) })
	}
	return command
}

func awaitHealthy(ctx context.Context, cluster *client.Client, deadline time.Time) (client.Status, error) {
	return awaitStatus(ctx, cluster, deadline, func(status client.Status) bool { return status.Healthy })
}

// awaitStatus returns the first status that is wanted or the first refusal, or else the first status or error after the deadline.
func awaitStatus(ctx context.Context, cluster *client.Client, deadline time.Time, isWanted func(client.Status) bool) (client.Status, error) {
	var version uint64
	for began := time.Now(); ; {
		status, err := cluster.StatusSince(ctx, began, version)
		if version == 0 {
			began, version = time.Now(), newestVersion(status)
		}
		refusal, replied := errors.AsType[*client.Error](err)
		if err == nil && isWanted(status) || replied && !refusal.Retryable() || ctx.Err() != nil || time.Now().After(deadline) {
			return status, err
		}
		time.Sleep(pauseAfter(status.Problems...))
	}
}

// newestVersion returns the catalog's version, or 0 if a silent node may know of a later one.
func newestVersion(status client.Status) (version uint64) {
	for _, node := range status.Nodes {
		if status.Catalog.Leader == 0 || node.State == "active" && (!node.Up || node.NotReady != "") {
			return 0
		}
		version = max(version, node.CatalogVersion)
	}
	return version
}

// printSlabs prints nothing unless some node has slabs, or is building them.
func printSlabs(w io.Writer, status client.Status) {
	var memoryBytes, fileBytes, builds int64
	for _, node := range status.Nodes {
		memoryBytes, fileBytes, builds = memoryBytes+node.SlabMemoryBytes, fileBytes+node.SlabFileBytes, builds+int64(node.SlabBuilds)
	}
	if memoryBytes+fileBytes+builds > 0 {
		fmt.Fprintf(w, "Slabs take %d MB of the nodes' memory and %d MB of their disks, with %s under way.\n", memoryBytes/1e6, fileBytes/1e6, counted(builds, "build"))
	}
}

func printStatus(w io.Writer, status client.Status) {
	var rows [][]string
	for _, node := range status.Nodes {
		uptime := "down"
		if node.Up {
			uptime = time.Since(node.Started).Truncate(time.Second).String()
		}
		if node.StandsIn {
			node.State = "standing in"
		}
		rows = append(rows, cells(node.ID, node.URL, cmp.Or(node.Zone, "-"), node.State, uptime, node.Replicas, node.Leaders,
			node.Version, node.Release))
	}
	printTable(w, []string{"NODE", "URL", "ZONE", "STATE", "UP", "REPLICAS", "LEADS", "VERSION", "RELEASE"}, rows)
	fmt.Fprintf(w, "\nThe cluster uses the commands and formats of release %d.\n", status.Release)
	printSlabs(w, status)

	rows = [][]string{groupRow("catalog", status.Catalog)}
	for shard, group := range status.Shards {
		rows = append(rows, groupRow(shard, group))
	}
	fmt.Fprintln(w)
	printTable(w, []string{"SHARD", "LEADER", "TERM", "COMMITTED", "LAG", "MEMBERS"}, rows)

	if len(status.InDoubt) > 0 {
		rows = nil
		for _, hold := range status.InDoubt {
			rows = append(rows, cells(hold.Shard, hold.Home, hold.Dataset, hold.From, hold.To, hold.Cost, hold.Since.Format(time.RFC3339)))
		}
		fmt.Fprintln(w, "\nHolds in doubt:")
		printTable(w, []string{"SHARD", "HOME", "DATASET", "FROM", "TO", "RHO", "SINCE"}, rows)
	}
	printMargin(w, status)
	printVaultStatus(w, status)
	if status.Healthy {
		fmt.Fprintln(w, "\nHealthy, with no holds in doubt.")
		return
	}
	fmt.Fprintln(w, "\nNot healthy:")
	printRemedies(w, status)
}

// printRemedies gives a remedy once, after the last of the problems in a row that share it.
func printRemedies(w io.Writer, status client.Status) {
	for i, problem := range status.Details {
		fmt.Fprintf(w, "  - %s [%s]\n", printable(problem.Text), printable(problem.Code))
		if i+1 == len(status.Details) || status.Details[i+1].Remedy != problem.Remedy {
			fmt.Fprintln(w, "    Remedy:", printable(problem.Remedy))
		}
	}
}

// printMargin says which further failures the cluster would survive and heal.
func printMargin(w io.Writer, status client.Status) {
	if status.Survives == status.WhenHealthy {
		printLayout(w, status.Replicas, status.Survives)
	} else {
		fmt.Fprintf(w, "\nNow the cluster can spare: %s. Once it is healthy again: %s.\n", describeSurvives(status.Survives), describeSurvives(status.WhenHealthy))
	}
	printHealing(w, status.Heals)
	printWarnings(w, status.Warnings)
}

// printLayout says which failures a healthy cluster survives.
func printLayout(w io.Writer, replicas int, survives client.Survives) {
	fmt.Fprintf(w, "\nWith --replicas %d, this layout can spare at a time: %s.\n", replicas, describeSurvives(survives))
}

func printHealing(w io.Writer, heals int) {
	if heals > 0 {
		fmt.Fprintf(w, "It has room to replace %s by itself.\n", counted(int64(heals), "dead node"))
	} else {
		fmt.Fprintln(w, `It has no room to replace a dead node by itself, which "ration cluster add --spare" would give it.`)
	}
}

func printWarnings(w io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(w, "Warning:", printable(warning))
	}
}

func describeSurvives(survives client.Survives) string {
	zones := 0
	if survives.Zone {
		zones = 1
	}
	return fmt.Sprintf("%s; %s; %s", anyOf(survives.Nodes, "node"), anyOf(survives.Machines, "machine"), anyOf(zones, "zone"))
}

func anyOf(count int, thing string) string {
	switch count {
	case 0:
		return "no " + thing
	case 1:
		return "any one " + thing
	}
	return fmt.Sprintf("any %d %ss", count, thing)
}

func groupRow(name any, group client.GroupStatus) []string {
	var lag uint64
	var members []string
	for _, member := range group.Members {
		lag = max(lag, member.Lag)
		members = append(members, fmt.Sprint(member.Node))
		if member.Learner {
			members[len(members)-1] += "(catching up)"
		}
	}
	if group.Leader == 0 {
		return cells(name, "none", group.Term, group.Committed, "-", strings.Join(members, " "))
	}
	return cells(name, group.Leader, group.Term, group.Committed, lag, strings.Join(members, " "))
}

func cells(values ...any) (row []string) {
	for _, value := range values {
		row = append(row, fmt.Sprint(value))
	}
	return row
}
