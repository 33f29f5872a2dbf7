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

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/audit"
	"ration/internal/durable"
	"ration/internal/schema"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("audit", "Export a ledger and check it offline, or export the security log", newAuditLog(), newAuditExport(), newAuditReceipts(), newAuditVerify())
	})
}

func newAuditExport() *cobra.Command {
	command := &cobra.Command{
		Use: "export DATASET --out FILE", Short: "Save a dataset's signed ledger", Args: cobra.ExactArgs(1),
		Long: "Save a dataset's signed ledger. It covers every answer given before the command starts,\nso collect the answers that you want to check first.",
	}
	out := command.Flags().String("out", "", "the `file` to write")
	partial := command.Flags().Bool("partial", false, "leave out the shards that have no majority, instead of failing")
	command.MarkFlagRequired("out")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		const tries = 3
		export := cluster.ExportAudit
		if *partial {
			export = cluster.ExportPartialAudit
		}
		var err error
		for range tries {
			if err = saveExport(*out, func(w io.Writer) error { return export(command.Context(), args[0], w) }); !errors.Is(err, client.ErrCutShort) {
				break
			}
		}
		if err == nil && *partial {
			err = noteAbsentFrom(command.ErrOrStderr(), *out)
		}
		if err != nil {
			return err
		}
		key, err := audit.FirstKey(*out)
		if err != nil {
			return err
		}
		return printResult(command, map[string]string{"file": *out, "key": key}, func(w io.Writer) {
			fmt.Fprintf(w, "Saved. Check it with: ration audit verify %s --answers FILE --key %s\n", *out, key)
		})
	})
}

func noteAbsentFrom(notes io.Writer, path string) error {
	export, err := os.Open(path)
	if err != nil {
		return err
	}
	defer export.Close()
	absent, err := audit.ChargedJobs(export, func(audit.JobName, int) error { return nil })
	noteAbsent(notes, absent)
	return err
}

// saveExport leaves the path as it was unless the whole export arrives.
func saveExport(path string, export func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: give --out a file's name", path)
	}
	file, err := durable.NewDraft(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // it has work only after another error
	if err := export(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncFolder(vfs.Default, filepath.Dir(path))
}

// verifyMemoryBytes is where garbage is collected early. The verifier needs less, but
// on many cores it makes garbage faster than the usual pace clears it.
const verifyMemoryBytes = 300 << 20

func newAuditVerify() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE [--answers FILE]...", Short: "Check an export offline, and against the answers that analysts got", Args: cobra.ExactArgs(1),
		Long: "Check an export offline. A ledger that lost a job is consistent with itself,\nso also give the answers that analysts received, an earlier export, or both.",
	}
	flags := command.Flags()
	answers := flags.StringArray("answers", nil, "JSON Lines `file` of job replies, received before the export began; may be repeated")
	earlier := flags.StringArray("earlier", nil, "an older export, whose `file` this one must extend")
	key := flags.StringArray("key", nil, "the newest of the cluster's public keys that you know, in `hex`")
	patientDays := flags.IntSlice("patient-days", nil, "bound the loss of a patient seen on this many `days` (default some, up to the most)")
	strict := flags.Bool("strict", false, "fail unless every shard and every charged job's answer or receipt was seen, under a known key")
	everyBlock := flags.Bool("blocks", false, "list every block, however many there are")
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		options := audit.Options{PatientDays: *patientDays, Strict: *strict}
		if slices.ContainsFunc(*patientDays, func(days int) bool { return days < 1 }) {
			return errors.New("--patient-days takes numbers from 1")
		}
		if len(*earlier) > 1 || len(*key) > 1 {
			return errors.New("--earlier and --key can each be given once: give the newest")
		}
		for _, text := range *key {
			options.PublicKey, err = hex.DecodeString(text)
			if err != nil || len(options.PublicKey) != ed25519.PublicKeySize {
				return errors.New("--key takes 64 hexadecimal digits")
			}
		}
		var files []audit.AnswerFile
		for _, path := range slices.Concat(args, *earlier, *answers) {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			defer context.AfterFunc(command.Context(), func() { file.Close() })()
			files = append(files, audit.AnswerFile{Name: path, Reader: file})
		}
		export := files[0]
		if len(*earlier) > 0 {
			options.Earlier = files[1]
		}
		options.Answers = files[1+len(*earlier):]
		debug.SetMemoryLimit(verifyMemoryBytes)
		report, err := audit.Verify(export, options)
		if err != nil {
			return err
		}
		err = printResult(command, report, func(w io.Writer) {
			if report.Valid {
				printAudit(w, report, options, *everyBlock)
			} else {
				printProblems(w, report, *everyBlock)
			}
		})
		if err == nil && !report.Valid {
			return errors.New("the audit failed: " + printable(report.Problems[0].Message))
		}
		return err
	}
	return command
}

func printProblems(w io.Writer, report *audit.Report, everyBlock bool) {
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
	if report.LostJobs > 0 {
		fmt.Fprintf(w, "The ledger lacks the spend of %d jobs. It is counted below.\n", report.LostJobs)
	}
	over := slices.DeleteFunc(slices.Clone(report.Blocks), func(b audit.Block) bool { return b.Spent <= report.DayCap })
	switch {
	case len(over) > 0:
		fmt.Fprintf(w, "%d days have passed their cap of ρ = %s:\n", len(over), report.DayCap)
		printSpend(w, over, everyBlock)
		fmt.Fprintln(w)
	case report.LostJobs > 0:
		printSpend(w, report.Blocks, everyBlock)
		fmt.Fprintln(w)
	}
}

func printAudit(w io.Writer, r *audit.Report, options audit.Options, everyBlock bool) {
	limit := describeCap(schema.Of(&schema.Schema{Cap: r.Cap, Unit: schema.Unit{DaysPerYear: r.DaysPerYear}}))
	answers := "none given, so lost jobs would not show: use --answers"
	if a := r.Answers; a != nil {
		answers = fmt.Sprintf("%d charged once on each of their days, %d reused; %d jobs' answers not shown", a.Charged, a.Reused, a.JobsWithout)
	}
	rows := [][]string{
		{"Protected unit", r.Unit}, {"Cap", limit}, {"Signed by", describeSigner(r, options)},
		{"Ledger", fmt.Sprintf("%d jobs in %d charges on %s; %d catalog changes", r.Jobs, r.Charges, count(r.Shards, "shard"), r.Changes)},
		{"Answers", answers},
	}
	if a := r.Answers; a != nil && a.Repeated+a.OtherDatasets+a.NotAnswers > 0 {
		rows = append(rows, []string{"Skipped lines", fmt.Sprintf("%d repeated, %d of other datasets, %d not answers", a.Repeated, a.OtherDatasets, a.NotAnswers)})
	}
	if a := r.Answers; a != nil && a.ReceiptsAlone > 0 {
		rows = append(rows, []string{"Receipts alone", count(a.ReceiptsAlone, "line") + " had a receipt and no answer to compare with it"})
	}
	if a := r.Answers; a != nil && a.Unmarked > 0 {
		rows = append(rows, []string{"Not compared", count(a.Unmarked, "answer") + " with no mark of a stored answer in the export: too new, or from before release 0.3"})
	}
	if r.UndecidedJobs+r.JobsDuringExport > 0 {
		rows = append(rows, []string{"Under way", fmt.Sprintf("%d jobs hold budget undecided; %d were charged during the export, and count in full", r.UndecidedJobs, r.JobsDuringExport)})
	}
	if options.Earlier != nil {
		rows = append(rows, []string{"Earlier export", "this one extends it"})
	}
	if a := r.Answers; a != nil && a.Unseen > 0 {
		rows = append(rows, []string{"Not matched", count(a.Unseen, "answer") + " whose charges are on days that the export lacks"})
	}
	if r.Restores > 0 {
		rows = append(rows, []string{"Restored", count(r.Restores, "restore") + " of a shard wrote budget off. It counts as spent, and pays for " + count(r.ForgottenJobs, "forgotten job")})
	}
	if r.JobsOfUnseenHomes > 0 {
		rows = append(rows, []string{"Without a home", count(r.JobsOfUnseenHomes, "job") + " charged only by other shards than a home that is absent"})
	}
	for _, p := range r.Projects {
		rows = append(rows, []string{"Project", fmt.Sprintf("%s (%s) has spent up to ρ = %s a day of its %s. Jobs: %s", p.Name, p.Approval, p.MostSpent, p.Reserve, joinPairs(p.Jobs))})
	}
	for _, gap := range r.NotSeen {
		rows = append(rows, []string{"Not seen", gap})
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
		days := strconv.Itoa(p.Days)
		if p.Years > 0 {
			days += " within " + count(p.Years, "year")
		}
		rows = append(rows, []string{
			days, roundedUp(p.Epsilon), roundedUp(p.EpsilonAtCap),
			roundedUp(p.EpsilonChanged), roundedUp(p.EpsilonChangedAtCap), fmt.Sprint(p.Delta),
		})
	}
	printTable(w, []string{"A PATIENT'S DAYS", "PRESENCE: ε SO FAR", "AT THE CAP", "A CHANGED VALUE: ε SO FAR", "AT THE CAP", "δ"}, rows)
	if r.PatientShare > 0 {
		fmt.Fprintf(w, "\nThe patient share is %v, so each further year with a visit can cost that part of a year's cap more.\n", r.PatientShare)
	}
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
func roundedUp(epsilon float64) string { return roundedUpTo(epsilon, 4) }

func roundedUpTo(epsilon float64, places int) string {
	scale := math.Pow10(places)
	return strconv.FormatFloat(math.Ceil(epsilon*scale)/scale, 'f', -1, 64)
}
