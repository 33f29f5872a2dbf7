package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"ration/client/load"
	"ration/internal/ingest"
)

var tableStates = map[load.TableState]string{
	load.NoFile: "no file", load.NotLoaded: "not loaded", load.Stopped: "stopped", load.Unknown: "unknown", load.Loaded: "loaded", load.Tried: "would load",
}

func printFolderReport(w io.Writer, folder *load.FolderReport, options load.Options) {
	var tables, findings [][]string
	var done int64
	var yearly string // a table of spans whose first year the other tables have only a part of
	header := []string{"TABLE", "FILE", "STATE", "ROWS", "STORED", "REPEATED", "ERASED", "OTHER DAYS", "DROPPED", "CHANGED", "REMOVED"}
	for _, table := range folder.Tables {
		row, report := make([]string, len(header)), table.Report
		copy(row, []string{table.Table, table.File, tableStates[table.State]})
		if tables = append(tables, row); report == nil {
			continue
		}
		stored := report.Kept
		if report.Sent != nil { // a source's token is not told what became of its rows
			header[4], stored, row[2] = "SENT", *report.Sent, strings.Replace(strings.Replace(row[2], "loaded", "sent", 1), "load", "send", 1)
		}
		for i, count := range []int64{report.Rows, stored, report.Repeated, report.Erased, report.OtherDays, report.Dropped, int64(report.Changed), int64(report.Removed)} {
			row[3+i] = fmt.Sprint(count)
		}
		if table.Error == "" {
			done++
		}
		if !options.Undated && report.From == options.From.NewYear(0) && report.From < options.From && report.LoadedDays == 0 {
			yearly = table.Table
		}
		for _, finding := range report.Findings {
			if finding.Problem != ingest.Empty { // which most of a database's columns often are
				findings = append(findings, []string{table.Table, cmp.Or(finding.Column, "(row)"), fmt.Sprint(finding.Count), finding.Problem.String(), listExamples(finding)})
			}
		}
	}
	did := "Loaded"
	if options.DryRun {
		did = "Dry run: would load"
	} else if header[4] == "SENT" {
		did = "Sent"
	}
	fmt.Fprintf(w, "%s %d of the %d tables of %s", did, done, len(tables), folder.Dataset)
	if !options.Undated {
		fmt.Fprintf(w, ", %s to %s", options.From, options.To)
	}
	fmt.Fprint(w, ".\n\n")
	printUsedColumns(w, header, tables, 5)
	if len(findings) > 0 {
		fmt.Fprintln(w)
		printTable(w, []string{"TABLE", "COLUMN", "ROWS", "PROBLEM", "LINES"}, findings)
	}
	if yearly != "" {
		fmt.Fprintf(w, "\nA query that reads %s starts on a 1 January. To join it to the other tables' first months, load from %s.\n", yearly, options.From.NewYear(0))
	}
	if len(folder.Unread) > 0 {
		fmt.Fprintf(w, "\nNot read, since no table has the name: %s\n", printable(strings.Join(folder.Unread, ", ")))
	}
}

// printUsedColumns prints a table's first columns, and each later one that has a count above 0.
func printUsedColumns(w io.Writer, header []string, rows [][]string, first int) {
	all := append([][]string{header}, rows...)
	shown := make([][]string, len(all))
	for column := range header {
		isUsed := column < first
		for _, row := range rows {
			isUsed = isUsed || row[column] != "" && row[column] != "0"
		}
		for i := 0; isUsed && i < len(all); i++ {
			shown[i] = append(shown[i], all[i][column])
		}
	}
	printTable(w, shown[0], shown[1:])
}
