package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
	"ration/internal/segment"
)

// farthestWidths is how many interval widths outside its interval an exact value
// may lie. Laplace noise, the wider-tailed, gets there once in e^33 draws.
const farthestWidths = 5

var leastNoise = privacy.Ask{Rho: json.Number(privacy.MaxRho.String())}

// truth holds the rows that the cluster should have. It scans them with the
// product's own engine, which the tests compare with naive evaluators; what it
// checks is that the cluster counted every day once and added the stated noise.
type truth struct {
	schema *schema.Schema
	rows   *segment.Table
}

func newTruth(ctx context.Context, cluster *client.Client, dataset client.Dataset, rows int, seed uint64) (*truth, error) {
	days := dataset.Loaded[len(dataset.Loaded)-1].Days()
	generator, err := synth.New(synth.Spec{From: days.First, Days: days.Len(), Rows: rows, Seed: seed})
	if err != nil {
		return nil, err
	}
	rowsOf := func(of day.Day) (column.Rows, error) { return generator.Day(of), nil }
	if dataset.Schema.Unit.ProtectsPatient() {
		kept, err := keptRows(ctx, cluster, dataset, generator)
		if err != nil {
			return nil, fmt.Errorf("work out which rows days_per_year kept: %w", err)
		}
		defer kept.Close()
		rowsOf = kept.Rows
	}
	t := &truth{schema: synth.Schema(), rows: segment.NewTable(synth.Schema())}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for run := days.First.Run(); run <= days.Last.Run(); run++ {
		group.Go(func() (err error) {
			period := run.Days().Intersect(days)
			rows := make([]column.Rows, period.Len())
			for i := range rows {
				if rows[i], err = rowsOf(period.First + day.Day(i)); err != nil {
					return err
				}
			}
			return t.rows.Put(period.First, rows...)
		})
	}
	return t, group.Wait()
}

// exact answers a query with the least noise that can be bought.
func (t *truth) exact(statement *query.Statement, days day.Range) (exact answer, err error) {
	plan, err := query.Prepare(statement, schema.Of(t.schema), days, leastNoise)
	if err != nil {
		return exact, err
	}
	partial, err := t.rows.Scan(plan.Scan)
	if err != nil {
		return exact, err
	}
	return exact, json.Unmarshal(plan.Release(partial, privacy.NewSeed(), nil), &exact)
}

type comparison struct {
	cells, covered int
	problem        string
}

// compare checks an answer's keys and values. Without a truth it checks nothing.
func (t *truth) compare(statement *query.Statement, days day.Range, got answer) (c comparison, err error) {
	if t == nil {
		return c, nil
	}
	exact, err := t.exact(statement, days)
	return compare(exact, got), err
}

func compare(exact, got answer) (c comparison) {
	if len(got.Rows) != len(exact.Rows) || len(got.Intervals) != len(exact.Rows) {
		c.problem = fmt.Sprintf("it has %d rows and not %d", len(got.Rows), len(exact.Rows))
		return c
	}
	for i, row := range exact.Rows {
		for j, want := range row {
			interval := got.Intervals[i][j]
			value, isNumber := want.(float64)
			if exact.Intervals[i][j] == nil && want != got.Rows[i][j] {
				c.problem = fmt.Sprintf("row %d has the key %v and not %v", i, got.Rows[i][j], want)
			}
			if interval == nil || !isNumber {
				continue
			}
			low, high := endOr(interval[0], math.Inf(-1)), endOr(interval[1], math.Inf(1))
			c.cells++
			if low <= value && value <= high {
				c.covered++
			} else if slack := farthestWidths * (high - low + 1); value < low-slack || value > high+slack {
				c.problem = fmt.Sprintf("row %d has %v, from %v to %v, where the exact value is %v", i, got.Rows[i][j], low, high, value)
			}
		}
	}
	return c
}

func endOr(end *float64, unbounded float64) float64 {
	if end == nil {
		return unbounded
	}
	return *end
}
