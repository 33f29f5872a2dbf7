package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/audit"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("audit", "Export a ledger, and check it offline", newAuditExport(), newAuditVerify())
	})
}

func newAuditExport() *cobra.Command {
	command := &cobra.Command{
		Use: "export DATASET --out FILE", Short: "Save a dataset's signed ledger", Args: cobra.ExactArgs(1),
		Long: "Save a dataset's signed ledger. It covers every answer released before the command starts,\nso collect the answers that you want to check first.",
	}
	out := command.Flags().String("out", "", "the `file` to write")
	command.MarkFlagRequired("out")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		const tries = 3
		var err error
		for range tries {
			if err = saveExport(command.Context(), cluster, args[0], *out); !errors.Is(err, client.ErrCutShort) {
				break
			}
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"file": *out}, func(w io.Writer) {
			fmt.Fprintf(w, "Saved. Check it with: ration audit verify %s --answers FILE\n", *out)
		})
	})
}

// saveExport leaves the path as it was unless the whole export arrives.
func saveExport(ctx context.Context, cluster *client.Client, dataset, path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: give --out a file's name", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := cluster.ExportAudit(ctx, dataset, file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// verifyMemoryBytes is where garbage is collected early. The verifier needs less, but
// on many cores it makes garbage faster than the usual pace clears it.
const verifyMemoryBytes = 300 << 20

func newAuditVerify() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE [--answers FILE]", Short: "Check an export offline, and against released answers", Args: cobra.ExactArgs(1),
		Long: "Check an export offline. A ledger that lost a job is consistent with itself,\nso also give the answers that analysts received, an earlier export, or both.",
	}
	flags := command.Flags()
	answers := flags.String("answers", "", "JSON Lines `file` of job replies, received before the export began")
	earlier := flags.String("earlier", "", "an older export, whose `file` this one must extend")
	key := flags.String("key", "", "the newest of the cluster's public keys that you know, in `hex`")
	patientDays := flags.IntSlice("patient-days", []int{1, 2, 5, 10, 30}, "bound the loss of a patient seen on this many `days`")
	everyBlock := flags.Bool("blocks", false, "list every block, however many there are")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		options := audit.Options{PatientDays: *patientDays}
		if slices.ContainsFunc(*patientDays, func(days int) bool { return days < 1 }) {
			return errors.New("--patient-days takes numbers from 1")
		}
		if flags.Changed("key") {
			if options.PublicKey, err = hex.DecodeString(*key); err != nil || len(options.PublicKey) != ed25519.PublicKeySize {
				return errors.New("--key takes 64 hexadecimal digits")
			}
		}
		var export io.Reader
		for _, input := range []struct {
			given  bool
			path   string
			reader *io.Reader
		}{{true, args[0], &export}, {flags.Changed("answers"), *answers, &options.Answers}, {flags.Changed("earlier"), *earlier, &options.Earlier}} {
			if input.given {
				file, err := os.Open(input.path)
				if err != nil {
					return err
				}
				defer file.Close()
				defer context.AfterFunc(command.Context(), func() { file.Close() })()
				*input.reader = file
			}
		}
		debug.SetMemoryLimit(verifyMemoryBytes)
		report, err := audit.Verify(export, options)
		if err != nil {
			return err
		}
		err = printResult(command, report, func(w io.Writer) {
			if report.Valid {
				printAudit(w, report, options, *everyBlock)
			} else {
				printProblems(w, report)
			}
		})
		if err == nil && !report.Valid {
			return errors.New("the audit failed: " + printable(report.Problems[0].Message))
		}
		return err
	}
	return command
}

func printProblems(w io.Writer, report *audit.Report) {
	fmt.Fprintln(w, "REJECTED")
	for _, code := range slices.Sorted(maps.Keys(report.ProblemCounts)) {
		fmt.Fprintf(w, "\n%s (%d)\n", code, report.ProblemCounts[code])
		for _, problem := range report.Problems {
			if problem.Code == code {
				fmt.Fprintln(w, " ", printable(problem.Message))
			}
		}
	}
	fmt.Fprintln(w)
}

func printAudit(w io.Writer, r *audit.Report, options audit.Options, everyBlock bool) {
	limit := "ρ = " + r.Cap.Rho.String() + " on each day"
	if r.Cap.Order != 0 {
		limit += fmt.Sprintf(", which keeps ε = %g at δ = %g", r.Cap.Epsilon, r.Cap.Delta)
	}
	answers := "none given, so lost jobs would not show: use --answers"
	if a := r.Answers; a != nil {
		answers = fmt.Sprintf("%d charged once on each of their days, %d reused; %d jobs' answers not shown", a.Charged, a.Reused, a.JobsWithout)
	}
	rows := [][]string{
		{"Protected unit", r.Unit}, {"Cap", limit}, {"Signed by", describeSigner(r, options)},
		{"Ledger", fmt.Sprintf("%d jobs in %d charges on %d shards; %d catalog changes", r.Jobs, r.Charges, r.Shards, r.Changes)},
		{"Answers", answers},
	}
	if a := r.Answers; a != nil && a.Repeated+a.OtherDatasets+a.NotAnswers > 0 {
		rows = append(rows, []string{"Skipped lines", fmt.Sprintf("%d repeated, %d of other datasets, %d not answers", a.Repeated, a.OtherDatasets, a.NotAnswers)})
	}
	if r.UndecidedJobs+r.JobsDuringExport > 0 {
		rows = append(rows, []string{"Under way", fmt.Sprintf("%d jobs hold budget undecided; %d were charged during the export, and count in full", r.UndecidedJobs, r.JobsDuringExport)})
	}
	if options.Earlier != nil {
		rows = append(rows, []string{"Earlier export", "this one extends it"})
	}
	for _, name := range r.SharedIDs {
		rows = append(rows, []string{"Shared ID", name.String() + " names two requests"})
	}
	printTable(w, []string{"VERIFIED", r.Dataset + ", as of " + r.Taken}, rows)
	fmt.Fprintln(w)
	printSpend(w, r.Blocks, everyBlock)
	fmt.Fprintln(w)
	rows = nil
	for _, p := range r.Patients {
		rows = append(rows, []string{strconv.Itoa(p.Days), roundedUp(p.Epsilon), roundedUp(p.EpsilonAtCap), fmt.Sprint(p.Delta)})
	}
	printTable(w, []string{"A PATIENT'S DAYS", "ε SO FAR", "ε AT THE CAP", "δ"}, rows)
}

// describeSigner names the newest key, and says whether the auditor knew it already.
func describeSigner(r *audit.Report, options audit.Options) string {
	if len(r.LaterKeys) == 0 {
		if options.PublicKey == nil && options.Earlier == nil {
			return r.PublicKey + " (pin it with --key)"
		}
		return r.PublicKey + " (as expected)"
	}
	newest := r.LaterKeys[len(r.LaterKeys)-1]
	if newest == hex.EncodeToString(options.PublicKey) {
		return newest + " (as expected)"
	}
	return newest + " (it follows from " + r.PublicKey + "; pin the newest with --key)"
}

// printSpend gives one line to each run of days with the same spend, or to the
// highest ones if they would not fit on a screen.
func printSpend(w io.Writer, blocks []audit.Block, all bool) {
	const screenful = 20
	var runs [][]audit.Block
	for first, end := 0, 0; first < len(blocks); first = end {
		for next := blocks[first]; end < len(blocks) && blocks[end] == next; next.Day++ {
			end++
		}
		runs = append(runs, blocks[first:end])
	}
	cut := !all && len(runs) > screenful
	if cut {
		slices.SortStableFunc(runs, func(a, b []audit.Block) int { return cmp.Compare(b[0].Spent, a[0].Spent) })
		runs = runs[:screenful/2]
	}
	var rows [][]string
	for _, run := range runs {
		days := client.Range{First: run[0].Day, Last: run[len(run)-1].Day}
		rows = append(rows, []string{days.String(), run[0].Spent.String(), roundedUp(run[0].Epsilon), fmt.Sprint(run[0].Delta)})
	}
	printTable(w, []string{"DAYS", "SPENT ρ", "ε", "δ"}, rows)
	if cut {
		fmt.Fprintf(w, "These have spent the most. --blocks or --json gives all %d days.\n", len(blocks))
	}
}

// roundedUp never prints a bound as lower than it is.
func roundedUp(epsilon float64) string {
	return strconv.FormatFloat(math.Ceil(epsilon*1e4)/1e4, 'f', -1, 64)
}
