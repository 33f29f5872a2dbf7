package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/deploy"
	"ration/internal/vault"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("vault", "Keep the cluster restorable from an S3 bucket or a folder", newAttachCommand(), newDeclineCommand(), newAllowanceCommand(),
			newStoresCommand(), newDrillCommand(), newRebuildCommand(), newVaultAdmitCommand())
	})
}

const awaitCopyAdvice = `"ration status --wait 1h" returns once the stored rows and answers have been copied to the vault.`

const noVaultNote = `There is no vault, so the cluster cannot be restored if it loses more: see "ration vault attach --help".`

const allowanceHelp = `The allowance is how much of a day's cap may be spent while the vault is out of reach.
A restore cannot know whether that much was spent, so it writes all of it off.
Nodes that are put back from a backup during an outage can spend it twice.

  none      The default. New jobs wait throughout an outage, and a restore loses no budget.
  0.05      Any fraction of the cap. In an outage jobs wait once they have spent that much of
            a day's cap, and a restore loses that much of each day's.
  unlocked  All that is unlocked. Jobs go on in an outage, and a restore loses all of it.`

// explainAllowance says what an allowance, as the API writes it, means.
func explainAllowance(allowance string) string {
	switch allowance {
	case "unlocked", "default": // a node of release 0.4.0 has the second name for it
		return "The allowance lets all unlocked budget be spent during an outage of the vault, and a restore writes off all of it."
	case "none":
		return "With no allowance, new jobs wait during an outage of the vault, and a restore writes off no budget."
	}
	return fmt.Sprintf("The allowance lets %s of each day's cap be spent during an outage of the vault, and a restore writes off as much.", allowance)
}

func describeStores(v client.Vault) string {
	return fmt.Sprintf("The vault is %s\n", strings.Join(v.URLs(), " and "))
}

func describeVault(v client.Vault) string {
	return describeStores(v) + explainAllowance(v.Allowance) + "\nA steward can choose otherwise: see \"ration vault allowance --help\".\n"
}

const storeKeysHelp = `Nodes take an S3 bucket's keys from their own vault.yaml or environment. --dir writes the
vault and your keys to each vault.yaml in the cluster's folder, which a restore needs.
If the second or the third store has keys of its own, end the variables' names in _2 or _3.`

func addVaultDirFlag(command *cobra.Command, dir *string) {
	command.Flags().StringVar(dir, "dir", "", "the cluster's `folder`, of \"ration init\" or \"ration up\"")
}

func printVaultChange(command *cobra.Command, changed client.Vault, dir, words string) error {
	return printResult(command, changed, func(w io.Writer) {
		fmt.Fprintf(w, "%s\n%s\n", words, awaitCopyAdvice)
		if dir == "" {
			fmt.Fprintln(w, "Repeat this command with --dir, so that nodes which are installed from the cluster's folder know of the vault.")
		}
	})
}

func newAttachCommand() *cobra.Command {
	var dir, allowance string
	command := &cobra.Command{
		Use:   "attach URL [URL URL]",
		Short: "Attach a vault to a running cluster, for good",
		Long: `Gives the cluster a vault: a store that outlives its disks, and gets its rows, answers,
catalog and ledger, encrypted. URL is file:///FOLDER, on storage that every node mounts,
or s3://BUCKET/PREFIX, with the usual AWS_* variables. Given three stores, the vault
works with any two, so that an outage of one stops nothing.

` + storeKeysHelp + "\n\n" + allowanceHelp,
		Args: cobra.RangeArgs(1, 3),
	}
	addVaultDirFlag(command, &dir)
	addAllowanceFlag(command, &allowance)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		config, err := vault.NewConfig(args...)
		if err != nil {
			return err
		}
		attached, err := attachVault(command.Context(), cluster, dir, config, allowance)
		if err != nil {
			return err
		}
		if wanted, _ := catalog.ParseAllowance(allowance); allowance != "" && wanted.String() != attached.Allowance {
			return fmt.Errorf(`this vault is attached already, with the allowance %s: a steward can change that with "ration vault allowance"`, attached.Allowance)
		}
		return printVaultChange(command, attached, dir, describeVault(attached))
	})
}

func attachVault(ctx context.Context, cluster *client.Client, dir string, config vault.Config, allowance string) (client.Vault, error) {
	return changeVault(ctx, cluster, dir, config, false, func() (client.Vault, error) {
		if urls := config.URLs(); len(urls) > 1 {
			return cluster.AttachVaultOfThree(ctx, urls, allowance)
		}
		return cluster.AttachVault(ctx, config.URL, allowance)
	})
}

func setVaultStores(ctx context.Context, cluster *client.Client, dir string, config vault.Config) (client.Vault, error) {
	return changeVault(ctx, cluster, dir, config, true, func() (client.Vault, error) { return cluster.SetVaultStores(ctx, config.URLs()) })
}

// changeVault gives an order, and records its stores in the cluster's folder unless dir is empty.
func changeVault(ctx context.Context, cluster *client.Client, dir string, config vault.Config, addsStores bool, order func() (client.Vault, error)) (none client.Vault, _ error) {
	if dir == "" {
		return order()
	}
	folder, err := deploy.Open(dir)
	if err != nil {
		return none, err
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return none, err
	}
	if status.Cluster != folder.ClusterID() {
		return none, fmt.Errorf("%s is the folder of another cluster than the one at RATION_URL", dir)
	}
	var present []string
	if status.Vault != nil {
		present = status.Vault.URLs()
	}
	config = config.InOrderOf(present)
	var offered vault.Slots // the nodes need a new store's keys to try it
	for store, place := range config.Places() {
		if !slices.Contains(present, place.URL) && place.Keys != (vault.Keys{}) {
			offered[store] = place
		}
	}
	offer := vault.Config{}.With(offered)
	if err := folder.OfferVaultKeys(offer); err != nil {
		return none, err
	}
	changed, err := order()
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status < http.StatusInternalServerError {
		return none, errors.Join(err, folder.OfferVaultKeys(vault.Config{}))
	} else if err != nil { // the change may yet be made
		return none, err
	}
	if addsStores { // the environment may have only the new store's keys
		config = offer.At(config.URLs()...)
	}
	config.AsOf = changed.AsOf
	if err := folder.UpdateVault(config); err != nil {
		return none, err
	}
	return changed, folder.OfferVaultKeys(vault.Config{})
}

func newStoresCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "stores URL URL URL",
		Short: "Grow the vault to three stores, or replace or refill one of them",
		Long: `Names all three stores that the vault is to have. A vault of one must keep its store,
and a vault of three must keep two that are sound. The nodes fill each new or empty
store while jobs run. A store that was replaced keeps its files, so delete them.

` + storeKeysHelp,
		Args: cobra.ExactArgs(3),
	}
	addVaultDirFlag(command, &dir)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		config, err := vault.NewConfig(args...)
		if err != nil {
			return err
		}
		changed, err := setVaultStores(command.Context(), cluster, dir, config)
		if err != nil {
			return err
		}
		return printVaultChange(command, changed, dir, describeStores(changed))
	})
}

func newDeclineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "decline",
		Short: "Record that the cluster is meant to run without a vault",
		Long: `A cluster on separate machines is not healthy until it has a vault, or an operator has declined one.
Without a vault, machines that are restored from backups can spend a cap twice, and the loss
of most disks is final: docs/no-vault.md has all the limits. One can still be attached later.`,
		Args: cobra.NoArgs,
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if err := cluster.DeclineVault(command.Context()); err != nil {
			return err
		}
		return printResult(command, map[string]bool{"declined": true}, func(w io.Writer) {
			fmt.Fprintln(w, `The cluster runs without a vault, within the limits in docs/no-vault.md. "ration vault attach" can still add one.`)
		})
	})
}

func newAllowanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "allowance none|unlocked|FRACTION",
		Short: "Set how much may be spent while the vault is out of reach (stewards)",
		Long:  allowanceHelp,
		Args:  cobra.ExactArgs(1),
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		changed, err := cluster.SetAllowance(command.Context(), args[0])
		if err != nil {
			return err
		}
		return printResult(command, changed, func(w io.Writer) { fmt.Fprintln(w, explainAllowance(changed.Allowance)) })
	})
}

func addAllowanceFlag(command *cobra.Command, allowance *string) {
	command.Flags().StringVar(allowance, "allowance", "",
		"the `fraction` of a day's cap that may be spent without the vault, and that a restore writes off (default none)")
}

// vaultFlags are --vault and --allowance, of the commands that make a cluster.
type vaultFlags struct {
	urls      []string
	allowance string
}

func (f *vaultFlags) add(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.urls, "vault", nil, "the `URL` of a vault, file:///FOLDER or s3://BUCKET/PREFIX, or three times for three stores: see \"ration vault attach --help\"")
	addAllowanceFlag(command, &f.allowance)
}

// read puts the flags in a new cluster's shape.
func (f *vaultFlags) read(shape *deploy.Shape) (err error) {
	if slices.Equal(f.urls, []string{""}) {
		f.urls = nil
	}
	if f.urls == nil {
		if f.allowance != "" {
			return errors.New("--allowance needs --vault")
		}
		return nil
	}
	if shape.Allowance, err = catalog.ParseAllowance(f.allowance); err == nil {
		shape.Vault, err = vault.NewConfig(f.urls...)
	}
	return err
}

// apply makes the flags true of a local cluster that has just started, in case its folder is older than they are.
func (f *vaultFlags) apply(command *cobra.Command, local *deploy.Cluster, options deploy.Options) error {
	if f.urls == nil {
		return nil
	}
	cluster, err := client.New(client.Config{URLs: local.URLs(), Token: local.AdminToken, RetryFor: time.Minute})
	if err != nil {
		return err
	}
	defer cluster.Close()
	status, err := cluster.Status(command.Context())
	if err != nil {
		return fmt.Errorf(`--vault acts with the admin's first token, and is not needed once the vault is attached: %w`, err)
	}
	var attached client.Vault
	isNew := true
	switch urls := options.Vault.URLs(); {
	case status.Vault == nil:
		attached, err = attachVault(command.Context(), cluster, options.Dir, options.Vault, f.allowance)
	case len(urls) > 1 && !slices.Equal(options.Vault.InOrderOf(status.Vault.URLs()).URLs(), status.Vault.URLs()):
		attached, err = setVaultStores(command.Context(), cluster, options.Dir, options.Vault)
	default:
		attached, isNew = status.Vault.Vault, false
	}
	if err == nil && f.allowance != "" && attached.Allowance != options.Allowance.String() {
		attached, err = cluster.SetAllowance(command.Context(), f.allowance)
	}
	if err != nil {
		return err
	}
	if fmt.Fprint(command.ErrOrStderr(), describeVault(attached)); !isNew {
		return nil
	}
	fmt.Fprintln(command.ErrOrStderr(), "Copying the stored rows and answers to the vault.")
	return awaitCopies(command.Context(), cluster, attached)
}

// awaitCopies returns once stores that were just given to a vault have all that a restore needs.
func awaitCopies(ctx context.Context, cluster *client.Client, wanted client.Vault) error {
	isUnsound := func(state string) bool { return state != string(vault.Sound) }
	for {
		status, err := cluster.Status(ctx)
		if v := status.Vault; err != nil || v != nil && !v.Backfilling && slices.Equal(v.Stores, wanted.Stores) && !slices.ContainsFunc(v.StoreStates, isUnsound) {
			return err
		}
		time.Sleep(statusPollInterval)
	}
}

func printVaultStatus(w io.Writer, status client.Status) {
	v := status.Vault
	if v == nil {
		fmt.Fprintln(w, noVaultNote)
		return
	}
	if len(v.Stores) == 0 {
		fmt.Fprintf(w, "\nThe vault is %s\n", printable(v.URL))
	} else {
		fmt.Fprintln(w, "\nThe vault has three stores, and needs two:")
	}
	for store, state := range v.StoreStates {
		fmt.Fprintf(w, "  %-8s %s\n", printable(state), printable(v.Stores[store]))
	}
	fmt.Fprintf(w, "It is behind by %d log entries (%v s) and %d answers.\n%s\n", v.LagEntries, v.LagSeconds, v.AnswersBehind, explainAllowance(v.Allowance))
}
