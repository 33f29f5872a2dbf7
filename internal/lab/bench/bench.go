// Package bench replays a trace against a running cluster and checks what comes
// back. It is open-loop: each job is sent when it is due, however the earlier
// ones fared, and is timed from then.
package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/workload"
)

// Options say how to replay a trace.
type Options struct {
	Dataset string
	Reuse   bool
	// Timeout is how long a job may take, waiting for budget included.
	Timeout time.Duration
	// Rows and Seed, if Rows is set, say that the dataset holds exactly the
	// synthetic visits with these settings, so answers can be checked against them.
	Rows int
	Seed uint64
	// StartAt lets several machines replay side by side. Zero means at once.
	StartAt time.Time
	// Of Parts equal shares of the trace's jobs, only the one numbered Part is replayed, counted from 0.
	Part, Parts int
	// Wait, if set, is offered with each job, which is then sent once and never retried.
	Wait time.Duration
	// Clients, if set, ignores when jobs are due, and keeps this many requests open for as long as the trace lasts.
	Clients int
	// Secret decides the analysts' tokens, so that replays side by side agree on them.
	Secret string
	// Answers, if set, receives every answer as JSON Lines.
	Answers io.Writer
	// Sample, if set, receives some of the jobs with their answers, for CheckSample.
	Sample io.Writer
	// Outcomes, if set, receives a trace.Outcome line for each job.
	Outcomes io.Writer
	// Grow loads a new, empty day for each block that appears during the trace,
	// and makes the scheduler's day as long as the trace's.
	Grow bool
}

// outcome is one line of a trace and what became of it.
type outcome struct {
	workload.Job
	request client.JobRequest
	id      string // the trace's ID, made unique to this run
	reply   client.Reply
	waited  bool          // it was queued before it ended
	took    time.Duration // from when it was due
}

// replay is one run of a trace.
type replay struct {
	Options
	cluster  *client.Client
	header   workload.Header
	dataset  client.Dataset
	analysts map[string]*client.Client
	outcomes []outcome
	days     day.Range // all that the jobs ask for
	growth   growth
}

// Run replays a trace. admin must be an operator, who can make a user for each
// of the trace's analysts, and should retry; direct must not, since a refusal
// counts as an infinite wait.
func Run(ctx context.Context, admin, direct *client.Client, source io.Reader, options Options) (*Report, error) {
	r := &replay{Options: options, cluster: admin}
	if err := r.read(ctx, source); err != nil {
		return nil, err
	}
	if err := r.enrol(ctx, direct); err != nil {
		return nil, fmt.Errorf("make a user for each analyst of the trace: %w", err)
	}
	if r.Grow {
		if err := r.shortenDays(ctx); err != nil {
			return nil, err
		}
	}
	before, err := admin.Budget(ctx, r.Dataset, day.Range{First: r.days.First, Last: r.growth.first - 1})
	if err != nil {
		return nil, err
	}
	folds, err := r.readFolds(ctx)
	if err != nil {
		return nil, err
	}
	send := r.send
	if r.Clients > 0 {
		send = r.saturate
	}
	if err := send(ctx); err != nil {
		return nil, err
	}
	report := r.summarise()
	if report.Checks, err = r.check(ctx, before, folds.Newest()); err != nil {
		return nil, err
	}
	return report, errors.Join(r.writeAnswers(), r.writeSample(), r.writeOutcomes())
}

// read loads the jobs, with the trace's newest block on the newest loaded day.
func (r *replay) read(ctx context.Context, source io.Reader) error {
	header, jobs, err := workload.Read(source)
	if err != nil {
		return err
	}
	r.header, r.Dataset = header, cmp.Or(r.Dataset, header.Dataset, "visits")
	if r.dataset, err = r.cluster.Dataset(ctx, r.Dataset); err != nil {
		return err
	}
	oldest, newest := header.Blocks-1, header.Blocks-1
	for job, err := range jobs {
		if err != nil {
			return err
		}
		if job.SQL == "" {
			return fmt.Errorf("job %s has no sql, which only the simulator can do without", job.ID)
		}
		oldest, newest = min(oldest, job.First), max(newest, job.Last)
		if int(crc32.ChecksumIEEE([]byte(job.ID)))%max(1, r.Parts) == r.Part {
			r.outcomes = append(r.outcomes, outcome{Job: job})
		}
	}
	if len(r.outcomes) == 0 || len(r.dataset.Loaded) == 0 {
		return errors.New("the trace needs at least one job, and the dataset at least one loaded day")
	}
	loaded := r.dataset.Loaded[len(r.dataset.Loaded)-1].Days()
	present := newest
	if r.Grow {
		present = header.Blocks - 1
	}
	dayOf := func(block int) day.Day { return loaded.Last - day.Day(present-block) }
	r.growth = newGrowth(day.Range{First: loaded.Last + 1, Last: dayOf(newest)})
	if r.days = (day.Range{First: dayOf(oldest), Last: dayOf(newest)}); r.days.First < loaded.First {
		return fmt.Errorf("the trace needs %d days, but only the last %d of %s are loaded", r.days.Len(), loaded.Len(), r.Dataset)
	}
	run := strconv.FormatInt(time.Now().UnixMicro(), 36) + "-"
	ids := map[[2]string]string{}
	for i := range r.outcomes {
		o := &r.outcomes[i]
		o.request = client.JobRequest{SQL: o.SQL, From: dayOf(o.First), To: dayOf(o.Last), Rho: o.Rho, Epsilon: o.Epsilon, Error: o.Error, Patience: &o.Patience, Reuse: &r.Reuse}
		key := [2]string{o.Analyst, o.ID}
		if ids[key] == "" { // bound, like those that the clients generate
			ids[key] = apitypes.BindID(run+spellable(o.ID), o.request)
		}
		o.id = ids[key]
	}
	return nil
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,48}$`)

// spellable stands a hash in for a trace's name that a user or job could not have.
func spellable(name string) string {
	if plainName.MatchString(name) {
		return name
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(name)))
}

// enrol gets a token for each analyst. Users outlive a run, so a second run changes
// nothing, and leaves everyone's equal share and other replays' tokens as they were.
func (r *replay) enrol(ctx context.Context, direct *client.Client) error {
	users, err := r.cluster.Users(ctx)
	if err != nil {
		return err
	}
	known := map[string]bool{}
	for _, user := range users {
		known[user.Name] = true
	}
	r.analysts = map[string]*client.Client{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, o := range r.outcomes {
		if r.analysts[o.Analyst] != nil {
			continue
		}
		name := "bench-" + spellable(o.Analyst)
		token := apitypes.TokenText(sha256.Sum256([]byte(r.Secret + name)))
		r.analysts[o.Analyst] = direct.WithToken(token)
		group.Go(func() error {
			if known[name] {
				if _, err := r.cluster.WithToken(token).Me(ctx); err == nil {
					return nil
				}
				_, err := r.cluster.AddToken(ctx, name, client.NewToken{Token: token, Replace: true})
				return err
			}
			_, err := r.cluster.AddUser(ctx, client.NewUser{Name: name, Roles: []string{"analyst"}, Token: token})
			return err
		})
	}
	return group.Wait()
}

func (r *replay) writeAnswers() error {
	for _, o := range r.outcomes {
		if r.Answers != nil && o.answered() {
			if _, err := fmt.Fprintf(r.Answers, "%s\n", o.reply.Body); err != nil {
				return err
			}
		}
	}
	return nil
}
