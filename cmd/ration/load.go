package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/trim"
)

func init() { register(groupSteward, newLoadCommand) }

func newLoadCommand() *cobra.Command {
	var options load.Options
	var from, to dayFlag
	var decimalMark, patientsDecimalMark, maxLoss string
	command := &cobra.Command{
		Use:   "load DATASET FILE --from DATE --to DATE",
		Short: "Load days from a CSV or Parquet file, or a folder of them",
		Long: `Load days from a CSV or Parquet file, or a folder of them, with rows in any
order. CSV may be compressed with gzip, zstd or bzip2.

Every day from --from to --to exists afterwards, with rows or without, and the
file's other days are skipped. The file replaces what those days held, unless
you give --append. If that would remove stored rows, the load stops and asks
for --allow-fewer. With --source, it replaces only that source's rows. Spent
budget stays spent. All of the days change at once, or none does. A table of
patients has no days, so its load takes neither --from nor --to.

For a dataset of several tables, give --table, or else a folder in which each
table is the file or the subfolder of its name. All are checked before any is
loaded, and the same command finishes a load that was cut off.

A load that would misread the file or lose much of it stops, and names the flag
or the setting that it needs. Otherwise a number out of bounds is clamped and an
unreadable value becomes NULL. The report of these stays on this machine.`,
		Example: `  ration load visits visits.csv --from 2026-12-01 --to 2026-12-31
  ration load visits late.csv.gz --from 2026-12-01 --to 2026-12-31 --append
  ration load health labs.parquet --table labs --source north --from 2026-12-31 --to 2026-12-31
  ration load health export/ --from 2017-01-01 --to 2026-12-31
  ration load health patients.csv --table patients
  ration load encounters encounters.csv --patients patients.csv --from 2023-01-01 --to 2023-12-31`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	flags.Var(&from, "from", "first day to load")
	flags.Var(&to, "to", "last day to load")
	flags.StringVar(&options.Table, "table", "", "`name` of the table, if the dataset has several")
	flags.StringVar(&options.Source, "source", "", "`name` of the sender; the load then changes only that source's rows")
	flags.Var(sourceFilesFlag{&options.With}, "with", "in a load with no source, the rows of a source that has IDs or keys of its own; a patient file may follow after a comma")
	flags.BoolVar(&options.OnlyUnnamed, "only-unnamed", false, "replace only the spans that were loaded without --source")
	flags.BoolVar(&options.Correct, "correct", false, "put each row in place of the stored row with its patient and key, or else add it")
	flags.BoolVar(&options.Delete, "delete", false, "remove the stored rows that have the patient and key of a row of the file")
	flags.BoolVar(&options.Append, "append", false, "add the rows to those that the days already have")
	flags.StringVar((*string)(&options.Repeats), "repeats", "", "`skip` or keep appended rows that equal stored ones in every declared column of this file")
	flags.BoolVar(&options.BesideUnnamed, "beside-unnamed", false, "with a source: the rows that were loaded without --source are another sender's")
	flags.BoolVar(&options.AllowFewer, "allow-fewer", false, "let the file remove stored rows that it lacks, whoever loaded them")
	flags.StringVar(&maxLoss, "max-loss", "", "`percent` of a year's rows that may be dropped or clamped from now on; answers quote it (at first 2%)")
	flags.BoolVar(&options.AllowEmptyDays, "allow-empty-days", false, "let the load create over 1,200 days before the file's first row")
	flags.BoolVar(&options.AllowShortDays, "allow-short-days", false, "with --restore, count each lost day that the file has too few rows for against every patient")
	flags.BoolVar(&options.AllowOtherDays, "allow-other-days", false, "let --correct and --delete skip the file's rows outside --from and --to")
	flags.BoolVar(&options.Final, "final", false, "the source has left, and all of its spans end by the year of --to, so it need not load later years")
	flags.StringVar((*string)(&options.Restore), "restore", "", "`all` or some: which of the rows that lost days were ever given are in the file; or prepare, which counts all of one table's and stores none")
	flags.BoolVar(&options.AllowBadValues, "allow-bad-values", false, "store undeclared values as NULL, and go on however many are bad")
	statedRows := flags.Int64("rows", 0, "`number` of rows that the sender says the load's files have, on all days; the load stops if it has any other")
	flags.Int64Var(&options.HeaderLine, "header-line", 0, "`number` of the header's line, if a title above it looks like a row")
	flags.BoolVar(&options.Multiline, "multiline", false, "let quoted fields hold line breaks")
	flags.StringVar((*string)(&options.Quotes), "quotes", "", "`backslash` for a file that writes \\\" in a field, or none for one that quotes nothing")
	flags.StringVar((*string)(&options.Midnight), "midnight", "", "`date`, instant, or the zone whose midnights stand for dates, for timestamps such as 2026-12-01T00:00:00Z")
	flags.BoolVar(&options.DryRun, "dry-run", false, "report what the load would store, or why it would stop, and change nothing")
	flags.StringVar(&options.Resume, "resume", "", "`ID` that this command printed when its outcome was unknown; loads the file only if that try didn't")
	flags.StringVar(&options.PatientFile, "patients", "", "patient `file` to join, if the schema has patients")
	flags.StringVar(&options.DateFormat, "date-format", "", "`format` of the dates, such as MM/DD/YYYY, in place of the schema's")
	flags.StringVar(&decimalMark, "decimal-mark", "", "`point` or comma, for a file with numbers such as 1,234")
	flags.StringVar(&options.Encoding, "encoding", "",
		"`name` of the encoding of CSV, such as windows-1252 (default UTF-8)")
	flags.StringVar(&patientsDecimalMark, "patients-decimal-mark", "",
		"`point` or comma, if the patient file's differs")
	flags.StringVar(&options.PatientsDateFormat, "patients-date-format", "", "`format` of the patient file's dates, in place of the schema's")
	flags.StringVar(&options.PatientsEncoding, "patients-encoding", "",
		"`name` of the patient file's encoding, if it differs")
	flags.StringVar((*string)(&options.INT96), "int96", "",
		"`utc` or local, for Parquet's INT96 timestamps if the file doesn't say")
	flags.StringVar(&options.IDForm, "id-form", "", "declare the `form` of the dataset's patient IDs from now on, such as 'MRN<digits:8>'")
	flags.BoolVar(&options.TrustIDs, "trust-ids", false, "vouch that IDs which look rounded or reordered are as they were issued")
	flags.BoolVar(&options.ExactIDs, "exact-ids", false, "vouch that IDs which differ in any way are different people; implies --trust-ids")
	command.MarkFlagsRequiredTogether("from", "to")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		marks := map[string]byte{"": 0, "point": '.', "comma": ','}
		for _, given := range []string{decimalMark, patientsDecimalMark} {
			if _, known := marks[given]; !known {
				return fmt.Errorf("a decimal mark is point or comma, not %q", given)
			}
		}
		options.DecimalMark, options.PatientsDecimalMark = marks[decimalMark], marks[patientsDecimalMark]
		if options.Repeats != "" && options.Repeats != load.KeepRepeats && options.Repeats != load.SkipRepeats {
			return errors.New("--repeats is skip or keep")
		}
		if !slices.Contains([]load.Restore{"", load.RestoreAll, load.RestoreSome, load.RestorePrepare}, options.Restore) {
			return errors.New("--restore is all, some or prepare")
		}
		bound, err := parseMaxLoss(maxLoss)
		if err != nil {
			return err
		}
		options.MaxLossPercent = int(bound)
		if flags.Changed("source") && options.Source == "" {
			return errors.New("--source is empty; give a name, or leave the flag out to load for every sender")
		}
		if flags.Changed("rows") {
			options.Rows = statedRows
		}
		options.From, options.To, options.Undated = from.day, to.day, !flags.Changed("from")
		progress := stagedProgress{command: command}
		options.Progress = progress.show
		if isFolder, err := load.IsFolderOfTables(command.Context(), cluster, args[0], args[1], options); err != nil {
			return err
		} else if isFolder {
			report, err := load.Folder(command.Context(), cluster, args[0], args[1], options)
			if progress.clear(); report == nil {
				return err
			}
			return cmp.Or(printResult(command, report, func(w io.Writer) { printFolderReport(w, report, options) }), err)
		}
		report, err := load.File(command.Context(), cluster, args[0], args[1], options)
		progress.clear()
		if report == nil {
			return err
		}
		describe := printLoadReport
		if options.Restore == load.RestorePrepare {
			describe = printPreparation
		}
		return cmp.Or(printResult(command, report, func(w io.Writer) { describe(w, report, options.DryRun) }), err)
	})
}

// parseMaxLoss returns 0 if the flag was not given.
func parseMaxLoss(text string) (trim.Bound, error) {
	percent, _ := strconv.Atoi(strings.TrimSuffix(text, "%"))
	if text != "" && (percent > 100 || !trim.Bound(max(percent, 0)).IsValid()) {
		return 0, fmt.Errorf("--max-loss is a whole percentage from 2%% to 100%%, not %q", text)
	}
	return trim.Bound(percent), nil
}

func printPreparation(w io.Writer, report *load.Report, isDryRun bool) {
	if isDryRun {
		fmt.Fprintln(w, "A preparation stores no rows. This is what --restore all would do if the other tables' files added no days:")
		printLoadReport(w, report, true)
		return
	}
	fmt.Fprintf(w, "Prepared %s for a restore, and stored no rows. Once every table with days is prepared, load each with --restore all.\n", cmp.Or(report.Table, report.Dataset))
}

// stagedProgress shows a bar for each stage of a load in turn.
type stagedProgress struct {
	command *cobra.Command
	stage   load.Stage
	bar     *progressbar.ProgressBar
}

func (p *stagedProgress) show(stage load.Stage, done, total int64) {
	if stage != p.stage {
		p.clear()
		p.stage, p.bar = stage, newProgressBar(p.command, string(stage), total)
	}
	_ = p.bar.Set64(done)
}

func (p *stagedProgress) clear() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}

func printLoadReport(w io.Writer, report *load.Report, dryRun bool) {
	if report.Resumed && report.Received {
		fmt.Fprintln(w, "The earlier try was received, and this one added nothing.")
		return
	}
	if report.Resumed {
		fmt.Fprintln(w, "The earlier try is loaded, and this one added nothing.")
		return
	}
	printLoadCounts(w, report, dryRun)
	if report.EmptyDays > 0 && !report.Corrects && !report.Deletes {
		fmt.Fprintf(w, "The file has no rows on %d of these days.\n", report.EmptyDays)
	}
	switch appended := report.Appended; {
	case report.Sent != nil:
		fmt.Fprintln(w, "What becomes of the rows depends on other sources' rows, so only a steward sees that, and is told if the load is held.")
	case appended != nil:
		if appended.Repeats > 0 {
			fmt.Fprintf(w, "Skipped as equal to stored rows: %d. If they are further visits, load them with --repeats keep.\n", appended.Repeats)
		}
	case report.Deletes:
	case report.Corrects:
		fmt.Fprintf(w, "Of the stored rows, %d are changed, and %d are gone from their day. Spend is unchanged.\n", report.Changed, report.Removed)
	case report.LoadedDays > 0 && report.From == day.Undated:
		fmt.Fprintf(w, "This replaces the earlier rows: %d changed, and %d removed. Spend is unchanged.\n", report.Changed, report.Removed)
	case report.LoadedDays > 0:
		fmt.Fprintf(w, "This replaces the earlier rows of %s: %d changed, and %d removed. Spend is unchanged.\n",
			counted(int64(report.LoadedDays), "day"), report.Changed, report.Removed)
	}
	printFindings(w, report)
	printGroups(w, report.Groups)
	printTrials(w, report)
}

func printLoadCounts(w io.Writer, report *load.Report, dryRun bool) {
	did, would, count, preposition := "Loaded", "load", report.Kept, "into"
	switch {
	case report.Sent != nil:
		did, would, count, preposition = "Sent", "send", *report.Sent, "to"
	case report.Deletes:
		did, would, count, preposition = "Deleted", "delete", int64(report.Removed), "from"
	}
	if dryRun {
		did = "Dry run: would " + would
	}
	place := report.Dataset
	if report.Table != "" && report.Table != report.Dataset {
		place += "." + report.Table
	}
	if report.Source != "" {
		place += " as " + report.Source
	}
	if report.From != day.Undated {
		place += fmt.Sprintf(", %s to %s (%s)", report.From, report.To, counted(int64(report.To-report.From)+1, "day"))
	}
	fmt.Fprintf(w, "%s %s %s %s.\n", did, counted(count, "row"), preposition, place)
	if count == report.Rows {
		return
	}
	var others string
	if report.Repeated > 0 {
		others += fmt.Sprintf(" %d equal to stored rows,", report.Repeated)
	}
	if report.Erased > 0 {
		others += fmt.Sprintf(" %d of erased or merged IDs,", report.Erased)
	}
	dropped := report.Dropped
	for _, finding := range report.Findings {
		if finding.Problem == ingest.OthersPatient {
			others, dropped = others+fmt.Sprintf(" %d waiting behind another source's,", finding.Count), dropped-finding.Count
		}
	}
	fmt.Fprintf(w, "The file has %s:%s %d on other days, and %d dropped.\n", counted(report.Rows, "row"), others, report.OtherDays, dropped)
}

func printGroups(w io.Writer, groups []load.Group) {
	if len(groups) == 0 {
		return
	}
	var rows [][]string
	for _, group := range groups {
		rows = append(rows, []string{
			group.Column, printable(group.Value), fmt.Sprint(group.Rows), fmt.Sprint(group.Dropped), fmt.Sprint(group.Clamped),
			fmt.Sprintf("%.1f%%", group.Percent()),
		})
	}
	fmt.Fprintln(w, "\nThese groups of the file lose most.")
	printTable(w, []string{"COLUMN", "VALUE", "ROWS", "DROPPED", "CLAMPED", "LOST"}, rows)
}

func printFindings(w io.Writer, report *load.Report) {
	if len(report.Findings) == 0 {
		return
	}
	var rows [][]string
	for _, finding := range report.Findings {
		column := cmp.Or(finding.Column, "(row)")
		if finding.InPatientFile {
			column = "patients." + column
		}
		rows = append(rows, []string{column, strconv.FormatInt(finding.Count, 10), finding.Problem.String(), listExamples(finding)})
	}
	fmt.Fprintln(w)
	printTable(w, []string{"COLUMN", "ROWS", "PROBLEM", "LINES"}, rows)
	if slices.ContainsFunc(report.Findings, load.Finding.MayBeHidden) {
		fmt.Fprintln(w, "\nGROUP BY hides a group of NULLs that is lost in the noise, unless the schema has nullable: true there.")
	}
}

// printTrials lays out a dry run's trials, with a row for each limit on days.
func printTrials(w io.Writer, report *load.Report) {
	inRange := report.Rows - report.OtherDays
	if len(report.Trials) == 0 || inRange == 0 {
		return
	}
	const stored = "In this dataset, stored rows count towards the limits too, from every table and source."
	if report.Dropped > 0 && !slices.ContainsFunc(report.Trials, func(trial ingest.Trial) bool { return trial.Dropped > 0 }) {
		fmt.Fprintln(w, "\nNo usual limit would drop a row of this file alone.", stored)
		return
	}
	header, rows := []string{"DAYS_PER_YEAR"}, [][]string{}
	for i, trial := range report.Trials {
		if i == 0 || trial.DaysPerYear != report.Trials[i-1].DaysPerYear {
			rows = append(rows, []string{strconv.Itoa(trial.DaysPerYear)})
		}
		if len(rows) == 1 {
			header = append(header, fmt.Sprintf("ROWS_PER_DAY %d", trial.RowsPerDay))
		}
		cell := fmt.Sprintf("%.2f%%", 100*float64(trial.Dropped)/float64(inRange))
		if trial.Dropped > 0 && cell == "0.00%" {
			cell = "<0.01%"
		}
		rows[len(rows)-1] = append(rows[len(rows)-1], cell)
	}
	fmt.Fprintln(w, "\nThe fraction of these rows that other limits would drop, in a new dataset. A file of a year or more shows it best.")
	printTable(w, header, rows)
	fmt.Fprintln(w, stored)
}

func listExamples(finding load.Finding) string {
	const shown = 4
	var examples []string
	for _, example := range finding.Examples[:min(shown, len(finding.Examples))] {
		text := strconv.FormatInt(example.Line, 10)
		if example.File != "" {
			text = printable(example.File) + ":" + text
		}
		if example.Value != "" {
			text += fmt.Sprintf(" (%.24q)", example.Value)
		}
		examples = append(examples, text)
	}
	if finding.Count > shown {
		examples = append(examples, "...")
	}
	return strings.Join(examples, ", ")
}

func counted(count int64, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
