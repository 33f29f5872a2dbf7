package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/deploy"
	"ration/internal/vault"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("vault", "Keep the cluster restorable from an S3 bucket or a folder", newAttachCommand(), newDeclineCommand(), newAllowanceCommand(),
			newDrillCommand(), newRebuildCommand(), newVaultAdmitCommand())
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

func printVault(w io.Writer, url, allowance string) {
	fmt.Fprintf(w, "The vault is %s\n%s\nA steward can choose otherwise: see \"ration vault allowance --help\".\n", url, explainAllowance(allowance))
}

func newAttachCommand() *cobra.Command {
	var dir, allowance string
	command := &cobra.Command{
		Use:   "attach URL",
		Short: "Attach a vault to a running cluster, for good",
		Long: `Gives the cluster a vault: a store that outlives its disks, and gets its rows, answers,
catalog and ledger, encrypted. URL is file:///FOLDER, on storage that every node mounts,
or s3://BUCKET/PREFIX, with the usual AWS_* variables.

Nodes take an S3 bucket's keys from their own vault.yaml or environment. --dir writes the
vault and your keys to each vault.yaml in the cluster's folder, which a restore needs.

` + allowanceHelp,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&dir, "dir", "", "the cluster's `folder`, of \"ration init\" or \"ration up\"")
	addAllowanceFlag(command, &allowance)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		config, err := vault.NewConfig(args[0])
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
		return printResult(command, attached, func(w io.Writer) {
			printVault(w, attached.URL, attached.Allowance)
			fmt.Fprintln(w, "\n"+awaitCopyAdvice)
			if dir == "" {
				fmt.Fprintln(w, "Repeat this command with --dir, so that nodes which are installed from the cluster's folder know of the vault.")
			}
		})
	})
}

// attachVault attaches a vault, and records it in the cluster's folder unless dir is empty.
func attachVault(ctx context.Context, cluster *client.Client, dir string, config vault.Config, allowance string) (none client.Vault, _ error) {
	if dir == "" {
		return cluster.AttachVault(ctx, config.URL, allowance)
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
	// The URL must wait, because a node runs no jobs while it names a vault that is not attached.
	if status.Vault == nil {
		if err := folder.UpdateVault(vault.Config{Keys: config.Keys}); err != nil {
			return none, err
		}
	}
	attached, err := cluster.AttachVault(ctx, config.URL, allowance)
	if err != nil {
		return none, err
	}
	return attached, folder.UpdateVault(config)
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
		if err := cluster.DeclineVault(command.Context()); apitypes.HasCode(err, "unknown_path") {
			return errors.New(`a vault can be declined only once every node is upgraded: finish the upgrade, which "ration status" shows`)
		} else if err != nil {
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
type vaultFlags struct{ url, allowance string }

func (f *vaultFlags) add(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "vault", "", "the `URL` of a vault, file:///FOLDER or s3://BUCKET/PREFIX: see \"ration vault attach --help\"")
	addAllowanceFlag(command, &f.allowance)
}

// read puts the flags in a new cluster's shape.
func (f vaultFlags) read(shape *deploy.Shape) (err error) {
	if f.url == "" {
		if f.allowance != "" {
			return errors.New("--allowance needs --vault")
		}
		return nil
	}
	if shape.Allowance, err = catalog.ParseAllowance(f.allowance); err == nil {
		shape.Vault, err = vault.NewConfig(f.url)
	}
	return err
}

// apply makes the flags true of a local cluster that has just started, in case its folder is older than they are.
func (f vaultFlags) apply(command *cobra.Command, local *deploy.Cluster, options deploy.Options) error {
	if f.url == "" {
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
	switch {
	case status.Vault == nil:
		attached, err = attachVault(command.Context(), cluster, options.Dir, options.Vault, f.allowance)
	case f.allowance != "" && status.Vault.Allowance != options.Allowance.String():
		attached, err = cluster.SetAllowance(command.Context(), f.allowance)
	default:
		attached = status.Vault.Vault
	}
	if err != nil {
		return err
	}
	printVault(command.ErrOrStderr(), attached.URL, attached.Allowance)
	if status.Vault == nil {
		fmt.Fprintln(command.ErrOrStderr(), "Copying the stored rows and answers to the vault.")
		return awaitBackfill(command.Context(), cluster)
	}
	return nil
}

// awaitBackfill returns once a vault that was just attached has all that a restore needs.
func awaitBackfill(ctx context.Context, cluster *client.Client) error {
	for {
		status, err := cluster.Status(ctx)
		if err != nil || status.Vault != nil && !status.Vault.Backfilling {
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
	fmt.Fprintf(w, "\nThe vault is %s\nIt is behind by %d log entries (%v s) and %d answers.\n%s\n",
		printable(v.URL), v.LagEntries, v.LagSeconds, v.AnswersBehind, explainAllowance(v.Allowance))
}
