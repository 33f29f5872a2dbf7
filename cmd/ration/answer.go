package main

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
)

func addCSVFlag(command *cobra.Command) {
	command.Flags().Bool("csv", false, "print CSV that is safe in a spreadsheet, with _low and _high columns")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if wantsCSV(command) && wantsJSON(command) {
			return errors.New("give --csv or --json, not both")
		}
		return nil
	}
}

func wantsCSV(command *cobra.Command) bool {
	wanted, _ := command.Flags().GetBool("csv") // false for a command without the flag
	return wanted
}

// printJob prints an answer or the reason for a wait. A job that ended without
// an answer is an error.
func printJob(command *cobra.Command, cluster *client.Client, job *client.Job) error {
	switch {
	case job.State.Status() == http.StatusGone:
		return client.Reply{Status: http.StatusGone, Body: job.Raw}.Err()
	case job.State == client.Waiting && wantsCSV(command):
		printWaiting(command.ErrOrStderr(), job)
		return errors.New("there is no answer to write yet")
	case job.State == client.Waiting:
		return printResult(command, job.Raw, func(w io.Writer) { printWaiting(w, job) })
	case wantsCSV(command):
		printAnswerNotes(command.ErrOrStderr(), job, priceOf(command.Context(), cluster, job))
		return writeAnswerCSV(command.OutOrStdout(), job)
	case len(job.Columns) == 0: // it saved or dropped a view
		return printResult(command, job.Raw, func(w io.Writer) { fmt.Fprintln(w, printable(strings.Join(job.Notes, " "))) })
	default:
		return printResult(command, job.Raw, func(w io.Writer) { printAnswer(w, job, priceOf(command.Context(), cluster, job)) })
	}
}

func printWaiting(w io.Writer, job *client.Job) {
	fmt.Fprintf(w, "Job %s is waiting: %s\n%s", job.ID, printable(job.Reason.Message), describeOffer(job.Offer))
}

// printAnswer writes an answer as a table, with error bars if it has just one noisy column.
func printAnswer(w io.Writer, job *client.Job, price *client.Price) {
	rows := make([][]string, len(job.Rows))
	for r := range rows {
		rows[r] = make([]string, len(job.Columns))
	}
	var noisy []int
	for c := range job.Columns {
		if !isNoisy(job, c) {
			for r := range job.Rows {
				rows[r][c] = keyText(job, r, c)
			}
			continue
		}
		values, margins := make([]string, len(rows)), make([]string, len(rows))
		width := 0
		for r, row := range job.Rows {
			values[r], margins[r] = describeEstimate(row[c], job.Intervals[r][c])
			width = max(width, len(values[r]))
		}
		for r := range rows {
			rows[r][c] = fmt.Sprintf("%*s %s", width, values[r], margins[r])
		}
		noisy = append(noisy, c)
	}
	if len(noisy) == 1 && len(rows) > 1 {
		for r, bar := range errorBars(job, noisy[0]) {
			rows[r] = append(rows[r], bar)
		}
	}
	marks := marksOf(job)
	for _, mark := range marks {
		for _, r := range mark.rows {
			rows[r][0] += " " + mark.sign
		}
	}
	printTable(w, job.Columns, rows)
	fmt.Fprintln(w)
	for _, mark := range marks {
		fmt.Fprintln(w, mark.sign, mark.meaning)
	}
	printAnswerNotes(w, job, price)
}

// rowMark is a warning about some rows. A table shows it as a sign, and CSV as a column.
type rowMark struct {
	rows                  []int
	sign, column, meaning string
}

// marksOf returns the marks that any row of an answer has.
func marksOf(job *client.Job) []rowMark {
	return slices.DeleteFunc([]rowMark{
		{job.Partial, "*", "partial_period", "Only part of this period is in the range."},
		{job.MayBeEmpty(), "?", "may_be_empty", "This group may have no rows: noise alone could have put it here."},
	}, func(mark rowMark) bool { return len(mark.rows) == 0 })
}

// printAnswerNotes writes what goes under an answer. The price may be nil.
func printAnswerNotes(w io.Writer, job *client.Job, price *client.Price) {
	for _, note := range job.Notes {
		fmt.Fprintln(w, "Note:", printable(note))
	}
	for column := range job.Columns {
		if isNoisy(job, column) {
			fmt.Fprint(w, "Intervals cover 95%. ")
			break
		}
	}
	fmt.Fprintln(w, "Protected unit:", printable(job.Unit))
	switch {
	case job.Reused:
		fmt.Fprintf(w, "Job %s reused an earlier answer, free.\n", job.ID)
	case job.Charged > 0 && job.From != nil && job.To != nil:
		fmt.Fprintf(w, "Job %s cost %s.\n", job.ID, apitypes.DescribeCharge(job.Charged, *job.From, *job.To))
	}
	if price != nil {
		fmt.Fprintln(w, printable(price.Sentence()))
	}
}

func isNoisy(job *client.Job, column int) bool {
	return slices.Contains(job.Noisy, column) || slices.ContainsFunc(job.Intervals, func(row []*client.Interval) bool { return row[column] != nil })
}

func cellText(cell any, null string) string {
	if cell == nil {
		return null
	}
	return fmt.Sprint(cell)
}

// estimate is a noisy number and its interval.
type estimate struct{ value, low, high float64 }

func readEstimate(cell any, interval *client.Interval) (e estimate, ok bool) {
	number, ok := cell.(json.Number)
	if !ok || interval == nil {
		return e, false
	}
	var failures [3]error
	e.value, failures[0] = number.Float64()
	e.low, failures[1] = interval[0].Float64()
	e.high, failures[2] = interval[1].Float64()
	return e, errors.Join(failures[:]...) == nil
}

// describeEstimate returns a value and "± margin", or "[low, high]" if its
// interval is lopsided. Decimals far below the noise are left out.
func describeEstimate(cell any, interval *client.Interval) (value, margin string) {
	value = cellText(cell, "NULL")
	if interval == nil || cell == nil && *interval == (client.Interval{}) {
		return value, ""
	}
	e, ok := readEstimate(cell, interval)
	if !ok {
		return printable(value), printable(fmt.Sprintf("[%s, %s]", endText(interval, 0, "-∞"), endText(interval, 1, "∞")))
	}
	given := max(decimals(e.value), decimals(e.low), decimals(e.high))
	finest := (e.high - e.low) / 2
	if e.low >= 0 && e.value > 0 && e.high-e.value > 1.5*(e.value-e.low) { // as for a ratio, whose width says little about the digits that matter
		finest = min(finest, cmp.Or(e.low, e.value))
	}
	places := int(min(max(math.Ceil(1-math.Log10(finest)), 0), float64(given)))
	if given > 0 { // an integer keeps its text, which may have more digits than a float
		value = strconv.FormatFloat(e.value, 'f', places, 64)
	}
	// What is printed must hold the interval, so its ends go outwards, and a margin is from the printed value.
	low, high, middle := exactly(string(interval[0])), exactly(string(interval[1])), exactly(value)
	if strconv.FormatFloat(e.value-e.low, 'f', places, 64) != strconv.FormatFloat(e.high-e.value, 'f', places, 64) {
		low.Neg(roundUp(low.Neg(low), places))
		return value, fmt.Sprintf("[%s, %s]", low.FloatString(places), roundUp(high, places).FloatString(places))
	}
	reach := slices.MaxFunc([]*big.Rat{low.Sub(middle, low), high.Sub(high, middle)}, (*big.Rat).Cmp)
	return value, "± " + roundUp(reach, places).FloatString(places)
}

func endText(interval *client.Interval, end int, unbounded string) string {
	if text, isBounded := interval.Text(end); isBounded {
		return text
	}
	return unbounded
}

// exactly reads a number that is known to be valid.
func exactly(number string) *big.Rat {
	x, _ := new(big.Rat).SetString(number)
	return x
}

func roundUp(x *big.Rat, places int) *big.Rat {
	rounded := exactly(x.FloatString(places))
	if rounded.Cmp(x) < 0 {
		rounded.Add(rounded, exactly(fmt.Sprint("1e-", places)))
	}
	return rounded
}

func decimals(x float64) int {
	_, fraction, _ := strings.Cut(strconv.FormatFloat(x, 'f', -1, 64), ".")
	return len(fraction)
}

// errorBars draws each row's interval in one column, all on one scale.
func errorBars(job *client.Job, column int) []string {
	const width = 40
	estimates := map[int]estimate{}
	lowest, highest := math.Inf(1), math.Inf(-1)
	for r, row := range job.Rows {
		if e, ok := readEstimate(row[column], job.Intervals[r][column]); ok {
			estimates[r] = e
			lowest, highest = min(lowest, e.low, e.value), max(highest, e.high, e.value)
		}
	}
	bars := make([]string, len(job.Rows))
	if !(highest > lowest) {
		return bars
	}
	place := func(x float64) int { return int(math.Round((x - lowest) / (highest - lowest) * (width - 1))) }
	for r, e := range estimates {
		bar := []rune(strings.Repeat(" ", width))
		for i := place(e.low); i < place(e.high); i++ {
			bar[i] = '─'
		}
		bar[place(e.low)], bar[place(e.high)] = '├', '┤'
		bar[place(e.value)] = '●'
		bars[r] = string(bar)
	}
	return bars
}

// writeAnswerCSV writes every digit, with the ends of each noisy column's
// intervals in two columns after it.
func writeAnswerCSV(w io.Writer, job *client.Job) error {
	records := make([][]string, 1+len(job.Rows))
	for c, name := range job.Columns {
		noisy := isNoisy(job, c)
		name = defuseFormula(name)
		records[0] = append(records[0], name)
		if noisy {
			records[0] = append(records[0], name+"_low", name+"_high")
		}
		for r, row := range job.Rows {
			cells := []string{cellText(row[c], "")}
			if text, isText := row[c].(string); isText {
				cells[0] = defuseFormula(text)
			}
			if interval := job.Intervals[r][c]; interval != nil {
				for end := range interval {
					text, _ := interval.Text(end)
					if text != string(interval[end]) { // it is no number
						text = defuseFormula(text)
					}
					cells = append(cells, text)
				}
			} else if noisy {
				cells = append(cells, "", "")
			}
			records[1+r] = append(records[1+r], cells...)
		}
	}
	for _, mark := range marksOf(job) {
		records[0] = append(records[0], mark.column)
		for r := range job.Rows {
			records[1+r] = append(records[1+r], "false")
		}
		for _, r := range mark.rows {
			records[1+r][len(records[0])-1] = "true"
		}
	}
	table := csv.NewWriter(w)
	for _, record := range records {
		if len(record) == 1 && record[0] == "" {
			// encoding/csv would write a blank line, which readers skip.
			table.Flush()
			_, _ = io.WriteString(w, `""`)
		}
		_ = table.Write(record) // Error reports any failure
	}
	table.Flush()
	return table.Error()
}

// innerFormula matches a formula that would start a cell in a spreadsheet that splits lines at semicolons or tabs.
var innerFormula = regexp.MustCompile(`([;\t\r\n])( *"*[-=+@＝＋－＠])`)

// defuseFormula puts an apostrophe before text that a spreadsheet would run.
func defuseFormula(text string) string {
	text = innerFormula.ReplaceAllString(text, "$1'$2")
	if first, _ := utf8.DecodeRuneInString(strings.TrimLeft(text, " ")); strings.ContainsRune("=+-@\t\r\n＝＋－＠", first) {
		return "'" + text
	}
	return text
}
