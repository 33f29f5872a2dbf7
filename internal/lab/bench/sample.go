package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
)

const (
	sampleJobs = 100
	// partPatientDays sizes what one core generates and scans at a time, which is about 5 million rows.
	partPatientDays = 20_000 * 3652
)

// sampled is a line of a sample: a job with its answer.
type sampled struct {
	SQL      string
	From, To day.Day
	Answer   json.RawMessage
}

func (r *replay) writeSample() error {
	left := sampleJobs
	for _, i := range rand.Perm(len(r.outcomes)) {
		if o := &r.outcomes[i]; r.Sample != nil && o.answered() && left > 0 {
			if err := json.NewEncoder(r.Sample).Encode(sampled{o.SQL, o.request.From, o.request.To, o.reply.Body}); err != nil {
				return err
			}
			left--
		}
	}
	return nil
}

// An exactJob adds up a sampled job's exact result.
type exactJob struct {
	sampled
	plan  *query.Plan
	scans []*HealthScan // one for each of the plan's parts

	mutex  sync.Mutex
	totals []*scan.Partial
}

// CheckSample compares the answers that Options.Sample received with the exact ones for a health dataset. It
// needs no cluster. It generates the rows again, a few patients at a time, so any number of them fits in memory.
func CheckSample(ctx context.Context, sample io.Reader, spec synth.HealthSpec) (checks Checks, err error) {
	jobs, err := readSample(sample)
	if err != nil {
		return checks, err
	}
	spec.WithinLimits, spec.Parts = true, 1+spec.Patients*spec.Days.Len()/partPatientDays
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for ; spec.Part < spec.Parts && groupCtx.Err() == nil; spec.Part++ {
		part := spec
		group.Go(func() error { return addPart(jobs, part) })
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return checks, err
	}
	for _, job := range jobs {
		var exact, got answer
		err := errors.Join(json.Unmarshal(job.Answer, &got), json.Unmarshal(job.plan.ReleaseParts(job.totals, privacy.NewSeed(), nil), &exact))
		if err != nil {
			return checks, err
		}
		if job.plan.PicksRows() {
			exact, got = rowsOfBoth(exact, got)
		}
		checks.Answers++
		checks.add(compare(exact, got), fmt.Sprintf("%s, %s to %s", job.SQL, job.From, job.To))
	}
	checks.judgeCoverage()
	return checks, nil
}

func readSample(sample io.Reader) (jobs []*exactJob, err error) {
	health := synth.HealthSchema()
	for lines := json.NewDecoder(sample); lines.More(); {
		job := new(exactJob)
		if err := lines.Decode(&job.sampled); err != nil {
			return nil, err
		}
		statement, err := query.Parse(job.SQL)
		if err != nil {
			return nil, err
		}
		if job.plan, err = query.Prepare(statement, health, day.Range{First: job.From, Last: job.To}, leastNoise); err != nil {
			return nil, err
		}
		for _, part := range job.plan.Parts() {
			spec, err := NewHealthScan(health, part)
			if err != nil {
				return nil, err
			}
			job.scans = append(job.scans, spec)
		}
		jobs, job.totals = append(jobs, job), make([]*scan.Partial, len(job.scans))
	}
	if len(jobs) == 0 {
		return nil, errors.New("the sample has no answers")
	}
	return jobs, nil
}

func addPart(jobs []*exactJob, part synth.HealthSpec) error {
	bucket, err := HealthBucket(part)
	if err != nil {
		return err
	}
	for _, job := range jobs {
		for i, spec := range job.scans {
			partial, err := spec.Of(bucket)
			if err != nil {
				return err
			}
			job.mutex.Lock()
			if job.totals[i] == nil {
				job.totals[i] = partial
			} else {
				job.totals[i].Merge(partial)
			}
			job.mutex.Unlock()
		}
	}
	return nil
}

// rowsOfBoth keeps the groups that two answers share, in one order. Noise decides which groups a top ten has.
func rowsOfBoth(a, b answer) (ofA, ofB answer) {
	keyOf := func(of answer, row int) (key string) {
		for j, value := range of.Rows[row] {
			if of.Intervals[row][j] == nil {
				key += fmt.Sprintf("%#v,", value)
			}
		}
		return key
	}
	places := map[string]int{}
	for i := range a.Rows {
		places[keyOf(a, i)] = i
	}
	for j := range b.Rows {
		if i, isShared := places[keyOf(b, j)]; isShared {
			ofA.Rows, ofA.Intervals = append(ofA.Rows, a.Rows[i]), append(ofA.Intervals, a.Intervals[i])
			ofB.Rows, ofB.Intervals = append(ofB.Rows, b.Rows[j]), append(ofB.Intervals, b.Intervals[j])
		}
	}
	return ofA, ofB
}
