package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/query/syntax"
)

func init() {
	register(groupAnalyst, newQuery)
	register(groupAnalyst, newQuote)
}

// jobFlags holds what query and quote share.
type jobFlags struct {
	from, to            dayFlag
	rho, epsilon, error numberFlag
	reuse, daily        bool
	project             string
	minGroupSize        int64
	rows, days, groups  int
}

func (f *jobFlags) addTo(command *cobra.Command) {
	f.from.day, f.to.day = client.FromWhere, client.FromWhere
	command.Flags().Var(&f.from, "from", "first day (default from the query's WHERE)")
	command.Flags().Var(&f.to, "to", "last day (default from the query's WHERE)")
	command.Flags().Var(&f.rho, "rho", "cost as ρ, for Gaussian noise")
	command.Flags().Var(&f.epsilon, "epsilon", "cost as ε, for Laplace noise")
	command.Flags().Var(&f.error, "error", "largest 95% half-width of any count or sum; buys the cheapest noise that meets it")
	command.Flags().Int64Var(&f.minGroupSize, "min-group-size", 0, "make --error that of the means and rates, in groups of at least so many `rows`")
	command.Flags().IntVar(&f.rows, "max-rows-per-day", 0, "count at most so many matching `rows` of a patient's day, for a lower price")
	command.Flags().IntVar(&f.days, "max-days", 0, "count a patient's matching rows on at most so many `days`, the earliest")
	command.Flags().IntVar(&f.groups, "max-groups", 0, "count a patient in at most so many `groups`, the first that they reach")
	command.Flags().BoolVar(&f.daily, "daily", false, "pay the daily price on the days that are read, and no wide charge on those around them")
	command.Flags().StringVar(&f.project, "project", "", "pay from the reserve of this `project` of yours")
	command.Flags().BoolVar(&f.reuse, "reuse", true, "accept an earlier answer to the same question, free")
	command.Flags().SortFlags = false
}

// request builds a job from the flags and from sql, which is read from standard input if it is "-".
func (f *jobFlags) request(command *cobra.Command, sql string) (client.JobRequest, error) {
	if sql == "-" {
		text, err := io.ReadAll(command.InOrStdin())
		if err != nil {
			return client.JobRequest{}, err
		}
		sql = strings.TrimPrefix(string(text), "\uFEFF")
	}
	request := client.JobRequest{SQL: sql, Rho: json.Number(f.rho), Epsilon: json.Number(f.epsilon), Error: json.Number(f.error)}
	request.From, request.To, request.MinGroupSize, request.Reuse = f.from.day, f.to.day, f.minGroupSize, &f.reuse
	request.MaxRowsPerDay, request.MaxDays, request.MaxGroups, request.Daily = f.rows, f.days, f.groups, f.daily
	request.Project = f.project
	return request, nil
}

func newQuery() *cobra.Command {
	var job jobFlags
	var id, patience string
	var noWait, dryRun bool
	command := &cobra.Command{
		Use:   "query SQL",
		Short: "Run a query, and print its noisy answer",
		Long: `Run a query and print its noisy answer, with a 95% interval on each value.
If the budget is short, the job waits and says why. Give - as SQL to read it from standard input.

The cluster keeps every answer. If this command is interrupted, "ration jobs" finds it again, free.`,
		Example: `  ration query "SELECT sex, COUNT(*) FROM visits GROUP BY sex" --from 2026-12-01 --to 2026-12-07 --rho 0.0001
  ration query "SELECT COUNT(*) FROM visits WHERE visit_date BETWEEN '2026-12-01' AND '2026-12-07'" --error 50`,
		Args: cobra.ExactArgs(1),
	}
	job.addTo(command)
	command.Flags().StringVar(&id, "id", "", "the job's ID; the same ID and query give the same answer, free (default a new one)")
	command.Flags().StringVar(&patience, "patience", "1d", "how long the job may wait for budget, such as 10m or 3d")
	command.Flags().BoolVar(&noWait, "no-wait", false, "if the job has to wait for budget, leave it queued and return")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "run on dummy data, free, to check the query")
	addCSVFlag(command)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		request, err := job.request(command, args[0])
		if err != nil {
			return err
		}
		limit, err := parseDuration(patience)
		if err != nil {
			return fmt.Errorf("--patience %q is not a time such as 10m or 3d", patience)
		}
		request.Patience = new(limit.Seconds())
		if dryRun {
			answer, err := cluster.DryRun(command.Context(), request)
			if err != nil {
				return withHints(err, request.SQL)
			}
			return printJob(command, cluster, answer)
		}
		if !command.Flags().Changed("id") {
			id, cluster = client.NewIDFor(request), cluster.ForNewIDs()
		}
		var answer *client.Job
		if noWait {
			answer, err = cluster.Submit(command.Context(), id, request, 0)
			if err != nil {
				err = &client.JobError{ID: id, Err: err}
			}
		} else {
			answer, err = cluster.Run(command.Context(), id, request, waitReporter(command, cluster, request))
		}
		if err == nil {
			err = printJob(command, cluster, answer)
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && !refusal.Retryable() {
			if refusal.State.Status() == http.StatusGone {
				return err
			}
			return withHints(refusal, request.SQL)
		}
		if err != nil && !errors.Is(err, client.ErrNotSent) {
			return fmt.Errorf("%w\n%s", err, recoveryAdvice(id))
		}
		return err
	})
}

func recoveryAdvice(id string) string {
	return fmt.Sprintf(`The job may have been answered, or may still be waiting. Nothing paid for is lost:
  ration jobs get %s      fetches its answer, free
  ration jobs cancel %[1]s   cancels it, if it is waiting
or run the same command again with --id %[1]s`, id)
}

// waitReporter tells why a job waits and what would run now, and again when the cause changes.
func waitReporter(command *cobra.Command, cluster *client.Client, request client.JobRequest) func(*client.Job) {
	var told string
	return func(job *client.Job) {
		if job.Reason != nil && job.Reason.Code != told {
			told = job.Reason.Code
			quote, err := cluster.Quote(command.Context(), request)
			if err == nil {
				job.Offer = quote.Offer
			}
			if printWaiting(command.ErrOrStderr(), job); quote.Hint != "" {
				fmt.Fprintln(command.ErrOrStderr(), printable(quote.Hint))
			}
		}
	}
}

// withHints adds to a refusal the place in the SQL that it points at, and its offer.
func withHints(err error, sql string) error {
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok {
		return err
	}
	if refusal.Code == syntax.BadCost {
		return fmt.Errorf("%w\nSay what the answer may cost with --rho or --epsilon, or how exact it must be with --error", err)
	}
	return fmt.Errorf("%w%s", err, strings.TrimSuffix("\n"+pointAt(sql, refusal.Position)+describeOffer(refusal.Offer), "\n"))
}

// pointAt shows the line of sql that holds a position, counted in characters
// from 1, with a caret under it.
func pointAt(sql string, position int) string {
	const context = 60
	text := []rune(sql)
	at := position - 1
	if at < 0 || at > len(text) {
		return ""
	}
	start, end := at, at
	for start > 0 && at-start < context && text[start-1] != '\n' {
		start--
	}
	for end < len(text) && end-at < context && text[end] != '\n' {
		end++
	}
	return fmt.Sprintf("  %s\n  %s^\n", printable(string(text[start:end])), strings.Repeat(" ", at-start))
}

func describeOffer(offer *client.Offer) (text string) {
	asFlag := func(field, value string) string { return "--" + field + strings.TrimSuffix(" "+value, " true") }
	for _, sentence := range offer.Sentences(asFlag) {
		text += sentence + "\n"
	}
	return text
}

func printQuote(w io.Writer, quote client.Quote) {
	facts := quote.Facts()
	printTable(w, facts[0], facts[1:])
	fmt.Fprint(w, describeOffer(quote.Offer))
}

func newQuote() *cobra.Command {
	var job jobFlags
	command := &cobra.Command{
		Use:     "quote SQL",
		Short:   "Show a query's cost, error and any wait, free",
		Example: `  ration quote "SELECT region, COUNT(*) FROM visits GROUP BY region" --from 2026-12-01 --to 2026-12-07 --error 50`,
		Args:    cobra.ExactArgs(1),
	}
	job.addTo(command)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		request, err := job.request(command, args[0])
		if err != nil {
			return err
		}
		quote, err := cluster.Quote(command.Context(), request)
		if err != nil {
			return withHints(err, request.SQL)
		}
		return printResult(command, quote, func(w io.Writer) { printQuote(w, quote) })
	})
}

// numberFlag keeps a number's text, so that a cost loses no digit on its way.
type numberFlag string

var decimalNumber = regexp.MustCompile(`^(-?)\+?0*(\d*)(?:\.(\d*))?([eE][-+]?\d+)?$`)

// Set also takes the spellings that JSON doesn't, such as .5 and 1.
func (f *numberFlag) Set(text string) error {
	parts := decimalNumber.FindStringSubmatch(text)
	if _, err := strconv.ParseFloat(text, 64); parts == nil || errors.Is(err, strconv.ErrSyntax) {
		return errors.New("give a number above 0, such as 0.001")
	}
	sign, whole, fraction, exponent := parts[1], parts[2], parts[3], parts[4]
	if whole == "" {
		whole = "0"
	}
	*f = numberFlag(sign + strings.TrimSuffix(whole+"."+fraction, ".") + exponent)
	return nil
}

func (f *numberFlag) String() string { return string(*f) }
func (f *numberFlag) Type() string   { return "number" }
