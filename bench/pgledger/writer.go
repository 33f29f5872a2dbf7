package main

import (
	"context"
	"log"

	"github.com/jackc/pgx/v5"
)

const (
	blocks      = 1100
	answerBytes = 500
	// Costs are in units of 1e-12. Every job of the traces costs 0.001.
	cost, blockCap = 1e9, 1e18
	maxBatch       = 8192
)

const createTables = `
DROP TABLE IF EXISTS blocks, answers;
CREATE TABLE blocks (block int PRIMARY KEY, spent bigint NOT NULL) WITH (fillfactor = 10);
CREATE TABLE answers (id text PRIMARY KEY, answer bytea NOT NULL);
INSERT INTO blocks SELECT generate_series(0, 1099), 0`

// commitBatch is one statement, and so one round trip and one quorum commit.
const commitBatch = `
WITH charged AS (
	UPDATE blocks SET spent = ($1::bigint[])[block + 1] WHERE spent <> ($1::bigint[])[block + 1]
)
INSERT INTO answers SELECT unnest($2::text[]), unnest($3::bytea[])`

type job struct {
	id          string
	first, last int
	answer      []byte
	granted     chan bool
}

// writer is the only one to change the tables, so it decides from its own copy
// of the spend, and takes no locks.
type writer struct {
	jobs chan *job
}

func startWriter(ctx context.Context, conn *pgx.Conn) (*writer, error) {
	if _, err := conn.Exec(ctx, createTables); err != nil {
		return nil, err
	}
	w := &writer{jobs: make(chan *job, maxBatch)}
	go func() { log.Fatal(w.write(ctx, conn)) }()
	return w, nil
}

// charge returns once the job's charge and answer are durable on a majority,
// or false if a block can't pay.
func (w *writer) charge(id string, first, last int, answer []byte) bool {
	j := &job{id: id, first: first, last: last, answer: answer, granted: make(chan bool, 1)}
	w.jobs <- j
	return <-j.granted
}

func (w *writer) write(ctx context.Context, conn *pgx.Conn) error {
	spent := make([]int64, blocks)
	var batch []*job
	var ids []string
	var answers [][]byte
	for {
		batch, ids, answers = batch[:0], ids[:0], answers[:0]
		for len(batch) == 0 || len(w.jobs) > 0 && len(batch) < maxBatch {
			j := <-w.jobs
			if !spend(spent[j.first : j.last+1]) {
				j.granted <- false
				continue
			}
			batch, ids, answers = append(batch, j), append(ids, j.id), append(answers, j.answer)
		}
		if _, err := conn.Exec(ctx, commitBatch, spent, ids, answers); err != nil {
			return err
		}
		for _, j := range batch {
			j.granted <- true
		}
	}
}

// spend charges all the blocks or none.
func spend(spent []int64) bool {
	for _, amount := range spent {
		if amount+cost > blockCap {
			return false
		}
	}
	for i := range spent {
		spent[i] += cost
	}
	return true
}
