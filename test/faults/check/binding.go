package check

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// A change binds once it is confirmed. So these rules need to know whether a job
// was charged before or after some moment, and they trust no node's clock for that.

// orderCharges narrows when each job was charged, by its receipt's place in its home's log:
// after every earlier one was still open, and before any later one was answered.
func (c *checker) orderCharges(name string, d *dataset) {
	logs := map[int][]*job{}
	for _, j := range d.jobs {
		if j.answer != nil && j.answer.place.Charges > 0 {
			logs[j.answer.place.Shard] = append(logs[j.answer.place.Shard], j)
		}
	}
	for _, log := range logs {
		slices.SortFunc(log, func(a, b *job) int { return cmp.Compare(a.answer.place.Charges, b.answer.place.Charges) })
		for i := 1; i < len(log); i++ {
			log[i].openAt = max(log[i].openAt, log[i-1].openAt)
			if log[i].answer.place == log[i-1].answer.place || log[i].openAt > log[i].decidedBy {
				c.violate("log_forked", "%s has the place %+v in the log of %s, after %s at %+v",
					log[i].name, log[i].answer.place, name, log[i-1].name, log[i-1].answer.place)
			}
		}
		for i := len(log) - 1; i > 0; i-- {
			log[i-1].decidedBy = min(log[i-1].decidedBy, log[i].decidedBy)
		}
	}
}

func (c *checker) takeRevocation(event record.Event) {
	c.revocations[event.Analyst] = append(c.revocations[event.Analyst], event)
	switch event.Status {
	case http.StatusOK:
		c.report.Counts["revocations"]++
	case 0, http.StatusTooManyRequests, http.StatusServiceUnavailable:
	default:
		c.violate("bad_reply", "at %v node %d replied %d to a revocation: %s",
			event.End, event.Node, event.Status, event.Body)
	}
}

// takeLate requires that a change is refused if a later one came first.
func (c *checker) takeLate(event record.Event) {
	switch event.Status {
	case http.StatusConflict:
		c.report.Counts["late changes refused"]++
	case 0, http.StatusTooManyRequests, http.StatusServiceUnavailable:
	default:
		c.violate("late_change", "at %v node %d replied %d to a late %s about %s: %s",
			event.End, event.Node, event.Status, event.Method, event.Analyst, event.Body)
	}
}

// revokedAt returns when a token's revocation was first confirmed.
func (c *checker) revokedAt(analyst string, token int) time.Duration {
	for _, revocation := range c.revocations[analyst] {
		if revocation.Status == http.StatusOK && revocation.Token >= token {
			return revocation.End
		}
	}
	return never
}

// mayBeRevoked reports whether any try at a revocation can have ended a token by some moment.
func (c *checker) mayBeRevoked(analyst string, token int, by time.Duration) bool {
	return slices.ContainsFunc(c.revocations[analyst], func(try record.Event) bool {
		return try.Start < by && try.Token >= token
	})
}

func (c *checker) mayHaveLostToken(j *job) bool {
	for token := range j.tokens {
		if c.mayBeRevoked(j.analyst, token, j.final.end) {
			return true
		}
	}
	return false
}

// takeToken requires that a token which is sent after its revocation learns nothing of any job.
func (c *checker) takeToken(event record.Event, open bool) {
	if event.Status == http.StatusUnauthorized {
		c.denials = append(c.denials, event)
	}
	revoked := c.revokedAt(event.Analyst, event.Token)
	if revoked > event.Start {
		return
	}
	c.report.Counts["requests with a revoked token"]++
	if !open && event.Status != http.StatusUnauthorized {
		c.violate("revoked_served", "%s/%s: a token that was revoked by %v got %d from node %d at %v: %s",
			event.Analyst, event.ID, revoked, event.Status, event.Node, event.Start, event.Body)
	}
}

// checkDenials requires that a confirmed token works until somebody revokes it.
func (c *checker) checkDenials() {
	for _, event := range c.denials {
		if !c.mayBeRevoked(event.Analyst, event.Token, event.End) {
			c.violate("token_denied", "at %v node %d denied token %d of %s: %s",
				event.End, event.Node, event.Token, event.Analyst, event.Body)
		}
	}
}

// checkRevokedJobs requires that a job is not answered if it was still open when the
// last token that had sent it was revoked.
func (c *checker) checkRevokedJobs(d *dataset) {
	for _, j := range d.jobs {
		var revoked time.Duration
		for token, sent := range j.tokens {
			if sent < j.final.end {
				revoked = max(revoked, c.revokedAt(j.analyst, token))
			}
		}
		if j.answer != nil && revoked < j.openAt {
			c.violate("revoked_spent", "%s was open at %v and then %v, though its token was revoked by %v",
				j.name, j.openAt, j.final, revoked)
		}
	}
}

// checkLimits requires that no charge after a limit leaves its analyst's spend over it,
// and that a job is refused for a limit only if it would.
func (c *checker) checkLimits(name string, d *dataset) {
	for analyst, limit := range d.limits {
		spent, bound := map[client.Day]client.Rho{}, map[client.Day]*job{}
		for _, j := range d.jobs {
			if j.analyst != analyst || j.answer == nil || j.answer.charged == 0 {
				continue
			}
			for day := j.answer.days.First; day <= j.answer.days.Last; day++ {
				spent[day] += j.answer.charged
				if limit.Error == "" && limit.End < j.openAt {
					bound[day] = j
				}
			}
		}
		c.report.Counts["limits"]++
		for day, j := range bound {
			if spent[day] > limit.Cap {
				c.violate("over_limit", "%s was charged on %s of %s after a limit of %s at %v, for a total of %s",
					j.name, day, name, limit.Cap, limit.End, spent[day])
			}
		}
		for _, j := range d.jobs {
			if j.analyst == analyst && j.final.state == limited && !passes(j.request, spent, limit.Cap) {
				c.violate("wrong_refusal", "%s was %v, and fits a limit of %s even at the end",
					j.name, j.final, limit.Cap)
			}
		}
	}
	for _, j := range d.jobs {
		limit, given := d.limits[j.analyst]
		if j.final.state == limited && (!given || limit.Start > j.final.end) {
			c.violate("wrong_refusal", "%s was %v, with no limit on %s", j.name, j.final, name)
		}
	}
}

func passes(request *record.Request, spent map[client.Day]client.Rho, limit client.Rho) bool {
	for day := request.Days.First; day <= request.Days.Last; day++ {
		if spent[day]+request.Cost > limit {
			return true
		}
	}
	return false
}
