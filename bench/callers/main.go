// Command callers is the clients of bench/hostile: one analyst with a steady load,
// or users who misbehave in a named way. It prints what they got as JSON.
//
//	callers KIND SECONDS URL,URL,... TOKEN,TOKEN,...
//
// A kind that misbehaves prints the line "ready" first, once it has stored what it needs.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	lastDay, weekStart, threeYearsStart = "2027-01-04", "2026-12-29", "2024-01-06"
	steadyRate                          = 50
	arguments                           = 4
)

// crowd is the clients of one run.
type crowd struct {
	ctx          context.Context
	urls, tokens []string
	client       *http.Client
	clients      sync.WaitGroup

	mutex    sync.Mutex
	outcomes map[string]int
}

type report struct {
	Outcomes map[string]int `json:"outcomes"`
	Median   float64        `json:"p50_ms"`
	P99      float64        `json:"p99_ms"`
}

func main() {
	if len(os.Args) != 1+arguments {
		log.Fatal("usage: callers KIND SECONDS URL,URL,... TOKEN,TOKEN,...")
	}
	seconds, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	misbehave, known := kinds[os.Args[1]]
	habit, isSteady := steadyKinds[os.Args[1]]
	if !known && !isSteady {
		log.Fatalf("there is no kind %q", os.Args[1])
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	c := &crowd{
		ctx: ctx, urls: strings.Split(os.Args[3], ","), tokens: strings.Split(os.Args[4], ","),
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 16}}, outcomes: map[string]int{},
	}
	result := report{Outcomes: c.outcomes}
	if known {
		defer time.AfterFunc(time.Duration(seconds)*time.Second, stop).Stop()
		misbehave(c)
		fmt.Println("ready")
		c.clients.Wait()
	} else {
		result.Median, result.P99 = c.steady(habit, seconds)
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		log.Print(err)
	}
}

// habit is the first day of a well-behaved caller's jobs, and how many they send a second.
type habit struct {
	from string
	rate int
}

var steadyKinds = map[string]habit{
	"steady": {weekStart, steadyRate}, "steady-wide": {threeYearsStart, steadyRate}, "occasional": {weekStart, 1},
}

// steady sends jobs on time whatever the replies, and times each from when it was due.
func (c *crowd) steady(h habit, seconds int) (median, p99 float64) {
	const never, percent = 1e9, 100
	waits, start := make([]float64, seconds*h.rate), time.Now()
	for i := range waits {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(h.rate))
		time.Sleep(time.Until(due))
		c.clients.Go(func() {
			sql := fmt.Sprintf("SELECT region, COUNT(*) FROM visits WHERE age >= %d GROUP BY region", i%percent)
			waits[i] = never
			if c.send(i, submit(job(sql, h.from, "1e-4"))) == http.StatusOK {
				waits[i] = float64(time.Since(due)) / float64(time.Millisecond)
			}
		})
	}
	c.clients.Wait()
	slices.Sort(waits)
	return waits[len(waits)/2], waits[(len(waits)*(percent-1)-1)/percent]
}

type request struct{ method, path, body string }

func job(sql, from, rho string) string {
	quoted, _ := json.Marshal(sql) // a string always encodes
	return fmt.Sprintf(`{"sql": %s, "from": %q, "to": %q, "rho": %s, "reuse": false}`, quoted, from, lastDay, rho)
}

func reusing(body string) string { return strings.Replace(body, `"reuse": false`, `"reuse": true`, 1) }

func submit(body string) request { return submitAs(rand.Text(), body) }

func submitAs(id, body string) request {
	return request{http.MethodPut, "/v1/jobs/" + id + "?wait=75", body}
}

// target spreads numbered clients over every pair of a node and a token.
func (c *crowd) target(number int) (url, token string) {
	return c.urls[number%len(c.urls)], c.tokens[number/len(c.urls)%len(c.tokens)]
}

// send makes a request as a numbered client, and returns its status, or 0.
func (c *crowd) send(number int, r request) int {
	url, token := c.target(number)
	outgoing, err := http.NewRequestWithContext(c.ctx, r.method, url+r.path, strings.NewReader(r.body))
	if err != nil {
		log.Fatal(err)
	}
	outgoing.Header.Set("Authorization", "Bearer "+token)
	response, err := c.client.Do(outgoing)
	if err != nil {
		c.note("no reply")
		return 0
	}
	defer response.Body.Close()
	var failure struct{ Reason struct{ Code string } }
	if response.StatusCode >= http.StatusBadRequest {
		_ = json.NewDecoder(response.Body).Decode(&failure) // the status is noted in any case
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		c.note("cut short")
		return 0
	}
	c.note(strings.TrimSpace(fmt.Sprint(response.StatusCode, " ", failure.Reason.Code)))
	return response.StatusCode
}

func (c *crowd) note(outcome string) {
	if c.ctx.Err() == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.outcomes[outcome]++
	}
}

// flood starts clients that each send a request as soon as the last has ended.
func (c *crowd) flood(clients int, next func() request) {
	for number := range clients {
		c.clients.Go(func() {
			for c.ctx.Err() == nil {
				c.send(number, next())
			}
		})
	}
}

// stall starts clients that each write some text and then neither write nor read.
// With patient set, one whose connection is closed opens another.
func (c *crowd) stall(clients int, text func(token string) string, patient bool) {
	for number := range clients {
		url, token := c.target(number)
		c.clients.Go(func() {
			for c.ctx.Err() == nil {
				c.stallOnce(strings.TrimPrefix(url, "http://"), text(token), patient)
			}
		})
	}
}

func (c *crowd) stallOnce(address, text string, patient bool) {
	const pause = time.Second
	defer time.Sleep(pause)
	connection, err := new(net.Dialer).DialContext(c.ctx, "tcp", address)
	if err != nil {
		c.note("not connected")
		return
	}
	defer connection.Close()
	defer context.AfterFunc(c.ctx, func() { _ = connection.Close() })()
	c.note("opened")
	if _, err := io.WriteString(connection, text); err == nil && !patient {
		<-c.ctx.Done()
	}
	_, _ = io.Copy(io.Discard, connection) // any end will do
	c.note("closed by the node")
}

// hoard opens one connection after another to the first node, as fast as it can, and writes
// some text on each. It keeps the newest ones open, and reads none.
func (c *crowd) hoard(kept int, text string) {
	open := make([]net.Conn, kept)
	for i := 0; c.ctx.Err() == nil; i = (i + 1) % kept {
		connection, err := new(net.Dialer).DialContext(c.ctx, "tcp", strings.TrimPrefix(c.urls[0], "http://"))
		if err != nil {
			c.note("not connected")
			continue
		}
		c.note("opened")
		_, _ = io.WriteString(connection, text) // the node may have closed it already
		if open[i] != nil {
			_ = open[i].Close()
		}
		open[i] = connection
	}
}
