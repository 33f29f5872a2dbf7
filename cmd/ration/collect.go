package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/audit"
)

func newAuditReceipts() *cobra.Command {
	command := &cobra.Command{
		Use: "receipts DATASET", Short: "Print the receipts of every analyst's paid answers", Args: cobra.ExactArgs(1),
		Long: "Print the receipt of every job that the ledger has charged, one to a line, without its answer. It needs the role auditor.\n" +
			"They show that each job paid for its noise. Only analysts' own copies can show a job that the ledger lost.",
		Example: "  ration audit receipts visits > receipts.jsonl",
	}
	partial := command.Flags().Bool("partial", false, "leave out the shards and the jobs that are unavailable, instead of failing")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		// The export names the jobs. It is saved first, as a node would not keep it open for so long.
		export, err := os.CreateTemp("", "ration-export")
		if err != nil {
			return err
		}
		defer os.Remove(export.Name())
		defer export.Close()
		save := cluster.ExportAudit
		if *partial {
			save = cluster.ExportPartialAudit
		}
		if err := save(command.Context(), args[0], export); err != nil {
			return err
		}
		if _, err := export.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return collectReceipts(command.Context(), cluster, export, *partial, command.OutOrStdout(), command.ErrOrStderr())
	})
}

func collectReceipts(ctx context.Context, cluster *client.Client, export io.Reader, partial bool, receipts, notes io.Writer) error {
	const atOnce = 8
	var writing sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	collect := func(name audit.JobName) error {
		receipt, err := cluster.AuditReceipt(ctx, name.Analyst, name.ID)
		writing.Lock()
		defer writing.Unlock()
		switch refusal, refused := errors.AsType[*client.Error](err); {
		case err == nil:
			_, err = fmt.Fprintf(receipts, "{\"receipt\":%s}\n", receipt)
		case refused && refusal.Status == http.StatusNotFound:
			_, err = fmt.Fprintf(notes, "%s was charged, and has no answer.\n", printable(name.String()))
		case !refused || refusal.Status != http.StatusServiceUnavailable:
			err = fmt.Errorf("%s: %w", name, err)
		case partial:
			_, err = fmt.Fprintf(notes, "%s is left out: %s\n", printable(name.String()), printable(refusal.Message))
		default:
			err = fmt.Errorf("%s, which --partial would leave out: %w", name, err)
		}
		return err
	}
	absent, err := audit.ChargedJobs(export, func(name audit.JobName) error {
		group.Go(func() error { return collect(name) })
		return ctx.Err()
	})
	if failed := group.Wait(); failed != nil {
		return failed
	}
	noteAbsent(notes, absent)
	return err
}

func noteAbsent(notes io.Writer, shards []uint64) {
	for _, shard := range shards {
		fmt.Fprintf(notes, "Shard %d has no reachable majority and is left out, with all of its jobs.\n", shard)
	}
}
