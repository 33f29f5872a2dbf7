package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
)

func wantsJSON(command *cobra.Command) bool {
	wanted, _ := command.Flags().GetBool("json") // false if the flags didn't parse
	return wanted
}

// printResult writes value as one line of JSON under --json, and otherwise calls forPeople.
func printResult(command *cobra.Command, value any, forPeople func(w io.Writer)) error {
	if wantsJSON(command) {
		return printJSON(command.OutOrStdout(), value)
	}
	var text strings.Builder
	forPeople(&text)
	_, err := io.WriteString(command.OutOrStdout(), text.String())
	return err
}

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printTable writes a header and rows in aligned columns.
func printTable(w io.Writer, header []string, rows [][]string) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range append([][]string{header}, rows...) {
		for _, cell := range row {
			fmt.Fprint(table, printable(cell), "\t")
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for line := range strings.Lines(text.String()) {
		fmt.Fprintln(w, strings.TrimRight(line, " \n"))
	}
}

// printable turns control characters into spaces, so that a user's text can't
// steer a terminal or break a table.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// printError reports a command's failure. Under --json the server's reason
// also goes to standard output, as the API gave it.
func printError(command *cobra.Command, err error) {
	if failure, ok := errors.AsType[*client.Error](err); ok && wantsJSON(command) {
		body := struct {
			ID string `json:"id,omitempty"`
			apitypes.Failure
		}{Failure: failure.Failure()}
		if job, ok := errors.AsType[*client.JobError](err); ok {
			body.ID = job.ID
		}
		_ = printJSON(command.OutOrStdout(), body) // the command fails in any case
	}
	fmt.Fprintln(command.ErrOrStderr(), "ration:", err)
	if apitypes.HasCode(err, "unknown_path") || apitypes.HasCode(err, "unknown_field") {
		fmt.Fprintln(command.ErrOrStderr(), `The node may be older than this command. This then works only once every node is upgraded: see "ration status".`)
	}
}
