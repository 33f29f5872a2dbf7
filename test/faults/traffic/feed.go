package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/test/faults/record"
)

// Several feeds append to one day at once. Each append is one row with a tag of
// its own, and keeps repeats, so one that is applied twice shows in the count.

const (
	feeders = 3
	tags    = 4000

	feedSchema = `name: %s
cap: {rho: %s}
unlock: immediate
unit: {column: patient, rows_per_day: 4, protect: day}
day: {column: day, zone: UTC}
columns:
  tag: {type: integer, min: 0, max: %d}
`
)

func (c *Crowd) feedName() string { return c.prefix + "_feed" }

func (c *Crowd) declareFeed(ctx context.Context) error {
	return c.declare(ctx, c.feedName(), fmt.Appendf(nil, feedSchema, c.feedName(), LargestCap, tags-1))
}

func (c *Crowd) feed(ctx context.Context) {
	for Sleep(ctx, rand.N(changeInterval/2)) {
		tag := int(c.fed.Add(1) - 1)
		if tag >= tags {
			return
		}
		event := record.Event{Kind: record.Append, Start: c.log.Now(), Generation: tag}
		if err := c.appendRow(tag); err != nil {
			event.Error = err.Error()
			c.log.Fail(err)
		}
		c.log.Add(event)
	}
}

// appendRow does as each error says: it resumes a load whose outcome is unknown, and repeats any other.
func (c *Crowd) appendRow(tag int) error {
	path := filepath.Join(c.dir, fmt.Sprint(c.feedName(), tag, ".csv"))
	defer os.Remove(path)
	if err := os.WriteFile(path, fmt.Appendf(nil, "patient,day,tag\n%d,%s,%d\n", 1+tag, firstDay, tag), 0o600); err != nil {
		return err
	}
	options := load.Options{From: firstDay, To: firstDay, Append: true, Repeats: load.KeepRepeats}
	return Persist(context.Background(), func() error {
		_, err := load.File(context.Background(), c.Admin, c.feedName(), path, options)
		if unknown, ok := errors.AsType[*load.UnknownOutcome](err); ok {
			options.Resume = unknown.ID
		} else if apitypes.HasCode(err, apitypes.CodeNotInForce) {
			return nil
		}
		return err
	})
}

// Tally records how many rows each append left. The cluster must be calm.
func (c *Crowd) Tally(ctx context.Context) error {
	if c.fed.Load() == 0 {
		return nil
	}
	start := c.log.Now()
	// Sixteen times the cost makes a count as exact, at four rows a patient.
	request := client.JobRequest{
		SQL: "SELECT COUNT(*) FROM " + c.feedName() + " GROUP BY tag", From: firstDay, To: firstDay,
		Rho: json.Number((16 * record.LeastCost).String()),
	}
	return Persist(ctx, func() error {
		answer, err := c.Admin.Query(ctx, request)
		if err != nil {
			return err
		}
		var counts []any
		for _, row := range answer.Rows {
			counts = append(counts, row[0])
		}
		body, err := json.Marshal(counts)
		c.log.Add(record.Event{Kind: record.Tally, Start: start, Body: body})
		return err
	})
}
