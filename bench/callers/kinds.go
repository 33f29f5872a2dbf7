package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"
)

const (
	// leastRho pays for the running time of every job here.
	leastRho = "0.1"
	// largeSQL has an answer of about 10 MB.
	largeSQL = "SELECT diagnosis, facility, COUNT(*), SUM(cost) FROM visits GROUP BY 1, 2"
	// mediumSQL has one of about 600 kB.
	mediumSQL = "SELECT diagnosis, region, COUNT(*), SUM(cost) FROM visits GROUP BY 1, 2"
	smallSQL  = "SELECT sex, COUNT(*) FROM visits GROUP BY 1"
)

func get(path string) func() request {
	return func() request { return request{http.MethodGet, path, ""} }
}

func post(path, body string) func() request {
	return func() request { return request{http.MethodPost, path, body} }
}

func submitting(body string) func() request { return func() request { return submit(body) } }

func numbered(format string, count int) string {
	terms := make([]string, count)
	for i := range terms {
		terms[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(terms, ", ")
}

func distinctJob(counts int) string {
	counted := numbered("COUNT(DISTINCT patient_id) FILTER (WHERE age > %d)", counts)
	return job("SELECT "+counted+" FROM visits", threeYearsStart, leastRho)
}

// cohortJob keeps and sorts nearly all rows once for each of its criteria.
func cohortJob(criteria int) string {
	tests := numbered("EXISTS (SELECT 1 FROM visits b WHERE b.patient_id = a.patient_id AND b.age <> %d AND b.cost BETWEEN a.cost AND a.cost + 9)", criteria)
	return job("SELECT COUNT(DISTINCT patient_id) FROM visits a WHERE "+strings.ReplaceAll(tests, ",", " OR"), threeYearsStart, leastRho)
}

func constantJob(characters int) string {
	sql := "SELECT '" + strings.Repeat("x", characters) + "', COUNT(*) FROM visits GROUP BY diagnosis, readmitted"
	return job(sql, weekStart, leastRho)
}

func deepJob(depth, orderings int) string {
	value := "AVG(cost)"
	for range depth {
		value = "COALESCE(" + value + ", 1) * 1.1"
	}
	return job("SELECT "+value+" FROM visits ORDER BY 1"+strings.Repeat(", 1", orderings-1), weekStart, leastRho)
}

// store has every token answer a job under this ID.
func (c *crowd) store(id, body string) {
	for token := range c.tokens {
		if status := c.send(token*len(c.urls), submitAs(id, body)); status != http.StatusOK {
			log.Fatalf("storing %s: %v", id, c.outcomes)
		}
	}
}

func head(line, token string, bodyBytes int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: ration\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
		line, token, bodyBytes)
}

// beginLoad returns the ID of a new load of the last day.
func (c *crowd) beginLoad() string {
	body := strings.NewReader(fmt.Sprintf(`{"from": %q, "to": %[1]q, "sends_all_rows": true, "id_rules": 2}`, lastDay))
	outgoing, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.urls[0]+"/v1/datasets/visits/loads", body)
	if err != nil {
		log.Fatal(err)
	}
	outgoing.Header.Set("Authorization", "Bearer "+c.tokens[0])
	var ticket struct{ ID string }
	response, err := c.client.Do(outgoing)
	if err != nil || json.NewDecoder(response.Body).Decode(&ticket) != nil || ticket.ID == "" {
		log.Fatal("could not begin a load: ", err)
	}
	_ = response.Body.Close() // it has been read
	return ticket.ID
}

// burst sends dashboards' panels on time, two in five of them three years wide.
func (c *crowd) burst(rate, seconds int) {
	const panels, widePanels = 5, 2
	sql := "SELECT facility, payer, AVG(cost) FROM visits WHERE age > 17 GROUP BY 1, 2 ORDER BY 3 LIMIT 10"
	start := time.Now()
	for i := range rate * seconds {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		c.clients.Go(func() {
			if i%panels < widePanels {
				c.send(i, submit(job(sql, threeYearsStart, leastRho)))
			} else if c.send(i, submit(job(sql, weekStart, leastRho))) == http.StatusOK && time.Since(due) < time.Second {
				c.note("narrow within a second")
			}
		})
	}
}

// kinds holds the ways to misbehave. Each starts its clients and returns.
//
//nolint:mnd // the numbers of clients and terms are the workloads themselves
var kinds = map[string]func(c *crowd){
	"distinct-100":  func(c *crowd) { c.flood(30, submitting(distinctJob(100))) },
	"distinct-20":   func(c *crowd) { c.flood(30, submitting(distinctJob(20))) },
	"cohorts":       func(c *crowd) { c.flood(30, submitting(cohortJob(3))) },
	"cohort-quotes": func(c *crowd) { c.flood(600, post("/v1/quote", cohortJob(100))) },
	"wide-scans": func(c *crowd) {
		sums := numbered("SUM(cost) FILTER (WHERE age > %d)", 100)
		c.flood(600, submitting(job("SELECT facility, "+sums+" FROM visits GROUP BY 1", threeYearsStart, leastRho)))
	},
	"huge-answer": func(c *crowd) {
		c.send(0, submitAs("huge", strings.Replace(constantJob(40_000), "xxxx", `\u0001\u0001\u0001\u0001`, 10_000)))
		c.store("long", constantJob(40_000))
		c.flood(36, get("/v1/jobs/long"))
	},
	"unread-answers": func(c *crowd) {
		c.store("large", job(largeSQL, weekStart, leastRho))
		c.stall(600, func(token string) string { return head("GET /v1/jobs/large?wait=600", token, 0) }, false)
	},
	"lists": func(c *crowd) {
		for i := range 155 {
			c.store(fmt.Sprint("listed-", i), job(mediumSQL, weekStart, leastRho))
		}
		c.flood(30, get("/v1/jobs?limit=1000"))
	},
	"repeats": func(c *crowd) {
		c.store("repeated", job(largeSQL, weekStart, leastRho))
		c.flood(30, submitting(reusing(job(largeSQL, weekStart, leastRho))))
	},
	"fresh-answers": func(c *crowd) { c.flood(30, submitting(job(largeSQL, weekStart, leastRho))) },
	"waiting-jobs": func(c *crowd) {
		body := job(smallSQL+" -- "+strings.Repeat("padding ", 7500), weekStart, "900000")
		c.flood(30, func() request {
			r := submit(body)
			r.path = strings.TrimSuffix(r.path, "?wait=75")
			return r
		})
	},
	"no-body": func(c *crowd) {
		c.urls = c.urls[:1] // to pass its limit on connections
		c.stall(18_000, func(string) string { return head("PUT /v1/jobs/a", "", 1000) }, true)
	},
	"no-body-in-turn": func(c *crowd) { c.clients.Go(func() { c.hoard(18_000, head("PUT /v1/jobs/a", "", 1000)) }) },
	"slow-bodies": func(c *crowd) {
		c.urls = c.urls[:1]
		c.stall(18_000, func(token string) string { return head("PUT /v1/jobs/a", token, 200_000) + "{" }, true)
	},
	"stalled-uploads": func(c *crowd) {
		line := "PUT /v1/datasets/visits/loads/" + c.beginLoad() + "/days/" + lastDay
		c.stall(30, func(token string) string { return head(line, token, 200<<20) }, true)
	},
	"quotes":      func(c *crowd) { c.flood(600, post("/v1/quote", job(smallSQL, threeYearsStart, "1e-4"))) },
	"deep-quotes": func(c *crowd) { c.flood(600, post("/v1/quote", deepJob(11, 250))) },
	"huge-sql": func(c *crowd) {
		sql := "SELECT COUNT(*) FROM visits WHERE cost IN (" + numbered("%d.37", 6000) + ")"
		c.flood(600, post("/v1/quote", job(sql, threeYearsStart, "1e-4")))
	},
	"dry-runs":   func(c *crowd) { c.flood(600, post("/v1/dry-run", distinctJob(20))) },
	"small-jobs": func(c *crowd) { c.flood(600, submitting(job(smallSQL, weekStart, leastRho))) },
	"budgets":    func(c *crowd) { c.flood(600, get("/v1/datasets/visits/budget")) },
	"usage":      func(c *crowd) { c.flood(600, get("/v1/datasets/visits/usage")) },
	"auditor":    func(c *crowd) { c.flood(150, get("/v1/datasets/visits/usage?wait=60")) },
	"exports":    func(c *crowd) { c.flood(600, get("/v1/datasets/visits/audit")) },
	"burst":      func(c *crowd) { c.clients.Go(func() { c.burst(5000, 3) }) },
	"probes":     func(c *crowd) { c.flood(600, get("/healthz")) },
}
