package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/audit"
)

func newAuditReceipts() *cobra.Command {
	command := &cobra.Command{
		Use: "receipts DATASET", Short: "Print the receipts of every analyst's answers", Args: cobra.ExactArgs(1),
		Long: "Print the receipt of every job that was answered, paid or free, one to a line, without its answer. It needs the role auditor.\n" +
			"They show that each job paid for its noise. Only analysts' own copies can show a job that the ledger lost.",
		Example: "  ration audit receipts visits > receipts.jsonl\n  ration audit receipts visits --bookmark visits.bookmark >> receipts.jsonl",
	}
	partial := command.Flags().Bool("partial", false, "leave out the shards and the jobs that are unavailable, instead of failing")
	path := command.Flags().String("bookmark", "", "print only what is new since the last run with this `file`, which is created or updated")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		ctx, receipts, notes := command.Context(), command.OutOrStdout(), command.ErrOrStderr()
		// The names are saved first, since a list that is read slowly is more likely to be interrupted.
		var leftOut []client.AnsweredJob
		leaveOut := func(job client.AnsweredJob) bool {
			if *partial && *path != "" {
				leftOut = append(leftOut, job)
			}
			return *partial
		}
		collect := func(list func(*json.Encoder) error) error {
			return withScratchFile(func(names io.Writer) error { return list(json.NewEncoder(names)) }, func(names io.Reader) error {
				return collectReceipts(ctx, cluster, json.NewDecoder(names), leaveOut, receipts, notes)
			})
		}
		if *path == "" {
			return collect(func(names *json.Encoder) error { return listJobs(ctx, cluster, args[0], *partial, names, notes) })
		}
		mark, err := readBookmark(*path, args[0])
		if err == nil {
			err = collect(func(names *json.Encoder) error { return mark.listNewJobs(ctx, cluster, *partial, names, notes) })
		}
		if err != nil {
			return err
		}
		mark.LeftOut = leftOut
		return mark.save(*path, receipts)
	})
}

// withScratchFile gives read all that write has written, by way of a temporary file.
func withScratchFile(write func(io.Writer) error, read func(io.Reader) error) error {
	file, err := os.CreateTemp("", "ration-audit")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return read(file)
}

// listJobs writes each of a dataset's charged jobs, which an export names, and then each free one.
func listJobs(ctx context.Context, cluster *client.Client, dataset string, partial bool, names *json.Encoder, notes io.Writer) error {
	save := cluster.ExportAudit
	if partial {
		save = cluster.ExportPartialAudit
	}
	return withScratchFile(func(export io.Writer) error { return save(ctx, dataset, export) }, func(export io.Reader) error {
		absent, err := audit.ChargedJobs(export, func(name audit.JobName, home int) error {
			return names.Encode(client.AnsweredJob{Analyst: name.Analyst, ID: name.ID, Shard: home})
		})
		if err != nil {
			return err
		}
		noteAbsent(notes, absent)
		var mark client.Bookmark
		listIfFree := func(job client.AnsweredJob) error {
			if !job.Free {
				return nil
			}
			return names.Encode(job)
		}
		for shard := 0; err == nil && (mark.Shards == nil || shard < len(mark.Shards)); shard++ {
			if !slices.Contains(absent, uint64(shard)) {
				err = cluster.AnsweredJobs(ctx, dataset, shard, &mark, listIfFree)
			}
		}
		return err
	})
}

// collectReceipts asks leaveOut, one at a time, about each job that is unavailable.
func collectReceipts(ctx context.Context, cluster *client.Client, names *json.Decoder, leaveOut func(client.AnsweredJob) bool, receipts, notes io.Writer) (err error) {
	const atOnce = 8
	var writing sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	collect := func(job client.AnsweredJob) error {
		name := audit.JobName{Analyst: job.Analyst, ID: job.ID}
		receipt, err := cluster.AuditReceiptOf(ctx, job)
		writing.Lock()
		defer writing.Unlock()
		switch refusal, refused := errors.AsType[*client.Error](err); {
		case err == nil:
			_, err = fmt.Fprintf(receipts, "{\"receipt\":%s}\n", receipt)
		case refused && refusal.Status == http.StatusNotFound && job.Free:
			err = nil // the job that paid was abandoned, so nothing was given out
		case refused && refusal.Status == http.StatusNotFound:
			_, err = fmt.Fprintf(notes, "%s was charged, and has no answer.\n", printable(name.String()))
		case !refused || refusal.Status != http.StatusServiceUnavailable:
			err = fmt.Errorf("%s: %w", name, err)
		case leaveOut(job):
			_, err = fmt.Fprintf(notes, "%s is left out: %s\n", printable(name.String()), printable(refusal.Message))
		default:
			err = fmt.Errorf("%s, which --partial would leave out: %w", name, err)
		}
		return err
	}
	for err == nil && names.More() {
		var job client.AnsweredJob
		if err = cmp.Or(names.Decode(&job), ctx.Err()); err == nil {
			group.Go(func() error { return collect(job) })
		}
	}
	return cmp.Or(group.Wait(), err)
}

func noteAbsent(notes io.Writer, shards []uint64) {
	for _, shard := range shards {
		fmt.Fprintf(notes, "Shard %d has no reachable majority and is left out, with all of its jobs.\n", shard)
	}
}
