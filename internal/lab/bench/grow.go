package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/lab/workload"
)

// growth loads the blocks that appear during a trace, as days without rows.
type growth struct {
	first day.Day
	// loaded[i] is closed when the load of day first+i has ended.
	loaded []chan struct{}
}

func newGrowth(days day.Range) growth {
	g := growth{first: days.First, loaded: make([]chan struct{}, days.Len())}
	for i := range g.loaded {
		g.loaded[i] = make(chan struct{})
	}
	return g
}

// await returns once a day exists. A job is late by as long as that takes.
func (g growth) await(d day.Day) {
	if i := int(d - g.first); i >= 0 && i < len(g.loaded) {
		<-g.loaded[i]
	}
}

// shortenDays makes the scheduler's day as long as the trace's.
func (r *replay) shortenDays(ctx context.Context) error {
	if r.Rows > 0 || r.header.DaySeconds != math.Trunc(r.header.DaySeconds) {
		return errors.New("to grow a dataset, the trace's day_seconds must be a whole number, and answers cannot be checked against rows")
	}
	_, err := r.cluster.ChangePolicy(ctx, r.Dataset, client.PolicyChange{DaySeconds: new(uint32(r.header.DaySeconds))})
	return err
}

// grow loads each day when it is due.
func (r *replay) grow(ctx context.Context, start time.Time) error {
	pending := r.growth.loaded
	defer func() {
		for _, loaded := range pending {
			close(loaded)
		}
	}()
	folder, err := os.MkdirTemp("", "ration-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	schema, path := r.dataset.Schema.Tables[0], filepath.Join(folder, "empty.csv")
	header := []string{schema.Unit.Column, schema.Day.Column}
	for _, column := range schema.Columns {
		header = append(header, column.Name)
	}
	if err := os.WriteFile(path, []byte(strings.Join(header, ",")+"\n"), 0o600); err != nil {
		return err
	}
	for i := range r.growth.loaded {
		select {
		case <-time.After(time.Until(start.Add(time.Duration(i+1) * time.Duration(r.header.DaySeconds) * time.Second))):
		case <-ctx.Done():
			return ctx.Err()
		}
		next := r.growth.first + day.Day(i)
		if _, err := load.File(ctx, r.cluster, r.Dataset, path, load.Options{From: next, To: next}); err != nil {
			return fmt.Errorf("load %s: %w", next, err)
		}
		close(pending[0])
		pending = pending[1:]
	}
	return nil
}

// writeOutcomes writes when each job was answered, as the simulator does.
func (r *replay) writeOutcomes() error {
	if r.Outcomes == nil {
		return nil
	}
	var lines []*workload.Outcome
	jobs := map[[2]string]*workload.Outcome{}
	for _, o := range r.outcomes {
		key := [2]string{o.Analyst, o.ID}
		if jobs[key] == nil {
			jobs[key] = &workload.Outcome{ID: o.ID}
			lines = append(lines, jobs[key])
		}
		if o.answered() && jobs[key].GrantedAt == nil {
			jobs[key].GrantedAt = new(o.At + o.took.Seconds())
			var got struct{ Reused bool }
			if err := json.Unmarshal(o.reply.Body, &got); err != nil {
				return err
			}
			jobs[key].Reused = got.Reused
		}
	}
	encoder := json.NewEncoder(r.Outcomes)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}
