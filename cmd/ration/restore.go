package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/server/restore"
	"ration/internal/vault"
)

func init() { register(groupOperator, newRestoreCommand) }

const defaultRestoreWait = 30 * time.Minute

func addNodeConfigFlag(command *cobra.Command) *string {
	defer command.MarkFlagRequired("config")
	return command.Flags().String("config", "", "any node's configuration `folder`, which names the vault and has its key")
}

func addWithoutStoreFlag(command *cobra.Command) *int {
	return command.Flags().Int("without-store", 0, "restore without this one of the vault's three stores, by its `number`: only if no backup of another was put back")
}

// restoreResult is what a restore prints under --json.
type restoreResult struct {
	Restored bool           `json:"restored"`
	Groups   []restore.Plan `json:"groups"`
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --config DIR (--all | --catalog | --shard N)",
		Short: "Restore a shard, the catalog or the whole cluster from the vault",
		Long: `Says what a restore would write off, and with --yes carries it out. The nodes must be
running, and may have empty disks. Restore only what has lost most of its disks, or what
"ration status" says the vault has fenced: what is written off never comes back.

Run it on the machine of one of those nodes, with that node's configuration folder.
What is left of a restored Raft group on the nodes is deleted. Never restore from a copy of a vault.`,
		Args: cobra.NoArgs,
	}
	dir := addNodeConfigFlag(command)
	all := command.Flags().Bool("all", false, "restore the catalog and every shard")
	withCatalog := command.Flags().Bool("catalog", false, "restore the catalog")
	shards := command.Flags().IntSlice("shard", nil, "restore these `shards`")
	yes := command.Flags().Bool("yes", false, "carry the restore out")
	wait := command.Flags().Duration("wait", defaultRestoreWait, "how long to wait for the nodes")
	withoutStore := addWithoutStoreFlag(command)
	lostAt := command.Flags().Time("lost-at", time.Time{}, []string{time.RFC3339},
		"a `time` at which the cluster still ran, such as 2026-01-31T09:00:00Z: refuse a vault that is older, as a backup of a store is")
	command.MarkFlagsOneRequired("all", "catalog", "shard")
	command.RunE = func(command *cobra.Command, _ []string) error {
		restorer, err := node.OpenRestorer(*dir)
		if err != nil {
			return err
		}
		restorer.WithoutStore = *withoutStore
		groups := restorer.Groups()
		for _, shard := range *shards {
			if shard < 0 || shard >= len(groups)-1 {
				return fmt.Errorf("the shards are 0 to %d", len(groups)-2)
			}
		}
		groups = slices.DeleteFunc(groups, func(group replica.GroupID) bool {
			chosen := *all || group == catalog.Group && *withCatalog || slices.Contains(*shards, catalog.ShardOf(group))
			return !chosen
		})
		view, plans, err := planRestore(command, restorer, groups)
		if err == nil {
			err = cmp.Or(restore.CheckAges(plans, *lostAt), node.CheckVaultIsCurrent(command.Context(), *dir, restorer, view))
		}
		if err != nil {
			return err
		}
		if !*yes {
			return errors.Join(printResult(command, restoreResult{false, plans}, func(io.Writer) {}),
				errors.New("nothing was changed: repeat this command with --yes to restore"))
		}
		if err := node.AwaitRunning(*dir); err != nil {
			return err
		}
		if len(groups) < len(restorer.Groups()) {
			if err := node.CheckHasDisk(*dir); err != nil {
				return err
			}
		}
		if err := carryOutRestore(command.Context(), restorer, groups, *wait); err != nil {
			return err
		}
		return printResult(command, restoreResult{true, plans}, func(w io.Writer) {
			fmt.Fprintln(w, `Restored. "ration status --wait 1h" returns once every replica, block and answer has its copies again.`)
		})
	}
	return command
}

// planRestore says on standard error what a restore would write off.
func planRestore(command *cobra.Command, restorer restore.Restorer, groups []replica.GroupID) (*catalog.View, []restore.Plan, error) {
	view, plans, err := restorer.Plan(command.Context(), groups)
	if err != nil {
		return nil, nil, err
	}
	for _, fault := range restorer.UnsoundStores(command.Context()) {
		fmt.Fprintf(command.ErrOrStderr(), "The vault's %v\n", fault)
	}
	if err := restorer.CheckStores(command.Context(), groups); err != nil {
		return nil, nil, err
	}
	printPlans(command.ErrOrStderr(), plans)
	if view.Vault.Backfilling {
		fmt.Fprintln(command.ErrOrStderr(), "ration:", restore.ErrBackfilling)
	}
	return view, plans, nil
}

func carryOutRestore(ctx context.Context, restorer restore.Restorer, groups []replica.GroupID, wait time.Duration) error {
	orders, err := restorer.Order(ctx, groups)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return restorer.Await(ctx, orders)
}

// restoreLocal is "ration up --restore", once the nodes have started.
// A command line that is merely repeated must not write budget off again.
func restoreLocal(command *cobra.Command, local *deploy.Cluster, emptied bool, withoutStore int) error {
	if !emptied {
		switch serves, err := everyGroupServes(command.Context(), local); {
		case err != nil:
			return fmt.Errorf(`cannot tell whether a restore is needed, so leave --restore out and use "ration restore": %w`, err)
		case serves:
			fmt.Fprintln(command.ErrOrStderr(), "The catalog and every shard are in order, so nothing is restored.")
			return nil
		}
	}
	view, err := planLocalRestore(command, local, withoutStore)
	if err != nil {
		return err
	}
	// A node that was removed while it was down does not know that yet, and would exit with the order.
	claimant := slices.IndexFunc(local.Nodes, func(process deploy.Process) bool {
		return slices.ContainsFunc(view.NodesIn(catalog.Active), func(member catalog.Node) bool { return int(member.ID) == int(process.ID) })
	})
	dir := local.Nodes[max(claimant, 0)].ConfigDir()
	restorer, err := node.OpenRestorer(dir)
	if err == nil {
		err = node.CheckVaultIsCurrent(command.Context(), dir, restorer, view)
	}
	if err != nil {
		return err
	}
	restorer.WithoutStore = withoutStore
	return carryOutRestore(command.Context(), restorer, restorer.Groups(), defaultRestoreWait)
}

// planLocalRestore passes over the folders of removed nodes, which do not open the vault.
func planLocalRestore(command *cobra.Command, local *deploy.Cluster, withoutStore int) (view *catalog.View, err error) {
	for _, process := range local.Nodes {
		var restorer restore.Restorer
		if restorer, err = node.OpenRestorer(process.ConfigDir()); err == nil {
			restorer.WithoutStore = withoutStore
			view, _, err = planRestore(command, restorer, restorer.Groups())
		}
		if !errors.Is(err, vault.ErrNoKey) {
			break
		}
	}
	return view, err
}

// everyGroupServes gives a cluster that has just started a while to elect its leaders. A fenced group answers no read.
func everyGroupServes(ctx context.Context, local *deploy.Cluster) (bool, error) {
	const electionWait = 20 * time.Second
	cluster, err := client.New(client.Config{URLs: local.URLs(), Token: local.AdminToken, RetryFor: electionWait})
	if err != nil {
		return false, err
	}
	defer cluster.Close()
	waiting, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	for ; waiting.Err() == nil; time.Sleep(statusPollInterval) {
		_, err := cluster.Users(waiting)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusUnauthorized {
			return false, err
		}
		if holds, holdsErr := cluster.Holds(waiting); err == nil && holdsErr == nil && len(holds.Unreachable) == 0 {
			return true, nil
		}
	}
	return false, ctx.Err()
}

func printPlans(w io.Writer, plans []restore.Plan) {
	for _, plan := range plans {
		fmt.Fprintf(w, "The vault has %s as of %s.", plan.Group, plan.ShippedAt.Format(time.RFC3339))
		if len(plan.WriteOffs) == 0 {
			fmt.Fprintln(w, " Restoring it writes off no budget.")
		} else {
			fmt.Fprint(w, " Restoring it writes off this budget, which it may have spent since:\n\n")
			printTable(w, []string{"DATASET", "FROM", "TO", "DAYS", "LEAST OF A DAY", "MOST OF A DAY", "CAP", "DAYS WITH NONE LEFT"}, writeOffRows(plan.WriteOffs))
			fmt.Fprintln(w)
		}
		for _, dataset := range plan.FoldsSlicesOf {
			fmt.Fprintf(w, "It folds the slices of %s: a day's largest spend on any slice then counts against all of them.\n", dataset)
		}
	}
}

// writeOffRows sums up each dataset's write-offs, which are in order of dataset and day.
func writeOffRows(writeOffs []restore.WriteOff) (rows [][]string) {
	for len(writeOffs) > 0 {
		first := writeOffs[0]
		var last day.Day
		least, most, days, exhausted := first.WrittenOff, first.WrittenOff, 0, 0
		for ; len(writeOffs) > 0 && writeOffs[0].Dataset == first.Dataset; writeOffs = writeOffs[1:] {
			each := writeOffs[0]
			last, least, most, days = each.Day, min(least, each.WrittenOff), max(most, each.WrittenOff), days+1
			if each.Spent+each.WrittenOff >= each.Cap {
				exhausted++
			}
		}
		rows = append(rows, []string{
			first.Dataset, first.Day.String(), last.String(), strconv.Itoa(days), least.String(), most.String(), first.Cap.String(), strconv.Itoa(exhausted),
		})
	}
	return rows
}

func newRestartShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restart-shard N",
		Short: "Without a vault, start a frozen shard again with its loaded days spent",
		Long: `Starts a shard again that has lost most of its disks, so that later days and new datasets
can be used. Nothing shows what it had spent, so each of its loaded days counts as spent to the
cap, for good. It keeps the jobs that a running node still has, and forgets the others.`,
		Args: cobra.ExactArgs(1),
	}
	yes := command.Flags().Bool("yes", false, "carry the restart out")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		shard, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf(`%q is not a shard's number; "ration status" lists them`, args[0])
		}
		restart, err := cluster.RestartShard(command.Context(), shard, !*yes)
		if err != nil {
			return err
		}
		err = printResult(command, restart, func(w io.Writer) {
			for _, lost := range restart.Forfeits {
				if lost.Days > 0 {
					fmt.Fprintf(w, "A restart spends the whole cap of %d days of %s, between %s and %s.\n", lost.Days, lost.Dataset, lost.From, lost.To)
				}
				if lost.ShareThrough != nil {
					fmt.Fprintf(w, "A restart spends the patient share of %s on the shard's days that are not loaded, up to %s.\n", lost.Dataset, lost.ShareThrough)
				}
			}
			if restart.Restarted {
				fmt.Fprintf(w, "Shard %d is restarted.\n", shard)
			}
		})
		if err == nil && !restart.Restarted {
			err = errors.New("nothing was changed: repeat this command with --yes to restart the shard")
		}
		return err
	})
}
