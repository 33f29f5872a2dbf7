// Pgledger is the ledger that a team would assemble from PostgreSQL: one writer
// that charges ranges of blocks and stores answers, many to a commit.
// bench/peer-postgres runs it. It is a module of its own to keep pgx out of Ration.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const warmup = 2 * time.Second

var (
	database  = flag.String("database", "", "the primary's connection string")
	listen    = flag.String("listen", "", "serve HTTP on this address")
	tracePath = flag.String("trace", "", "without -listen: call the writer with this trace's jobs, over and over")
	clients   = flag.Int("clients", 4096, "goroutines that call the writer")
	duration  = flag.Duration("for", 10*time.Second, "how long they do, after a warm-up")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	conn, err := pgx.Connect(ctx, *database)
	if err != nil {
		return err
	}
	w, err := startWriter(ctx, conn)
	if err != nil {
		return err
	}
	if *listen == "" {
		return drive(w)
	}
	balances, err := pgx.Connect(ctx, *database)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	fmt.Println("serving")
	return http.Serve(listener, newFront(w, balances))
}

type traceJob struct {
	ID          string
	First, Last int
}

func readTrace() ([]traceJob, error) {
	file, err := os.Open(*tracePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var lines []traceJob
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line traceJob
		if err := decoder.Decode(&line); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines[1:], nil // the first is the header
}

// drive measures the writer alone, in a closed loop.
func drive(w *writer) error {
	jobs, err := readTrace()
	if err != nil {
		return err
	}
	start := time.Now().Add(warmup)
	byClient := make([][]time.Duration, *clients)
	var sent atomic.Int64
	var group sync.WaitGroup
	for client := range byClient {
		group.Go(func() {
			for began := time.Now(); began.Sub(start) < *duration; began = time.Now() {
				number := int(sent.Add(1))
				j := jobs[number%len(jobs)]
				id := strconv.Itoa(number/len(jobs)) + "-" + j.ID
				if w.charge(id, j.First, j.Last, answerTo(id)) && began.After(start) {
					byClient[client] = append(byClient[client], time.Since(began))
				}
			}
		})
	}
	group.Wait()
	waits := slices.Concat(byClient...)
	slices.Sort(waits)
	millis := func(percent int) float64 { return waits[len(waits)*percent/100].Seconds() * 1000 }
	fmt.Printf("%.0f/s p50 %.1f p99 %.1f\n", float64(len(waits))/duration.Seconds(), millis(50), millis(99))
	return nil
}
