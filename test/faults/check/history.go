package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// The states that a reply can show a job in. The last three are not the API's names.
const (
	answered  = "answered"
	waiting   = "waiting"
	cancelled = "cancelled"
	expired   = "expired"
	refused   = "refused"
	limited   = "limited"  // refused for the analyst's limit
	absent    = "absent"   // there is no such job
	unloaded  = "unloaded" // the node does not know of the job's data
)

type job struct {
	name    string
	analyst string
	request *record.Request // the first that was sent under the ID
	sent    time.Duration   // when that first began
	// cancelledAt is when the first DELETE began, and calmReply whether a definite reply came after the calm.
	cancelledAt time.Duration
	calmReply   bool
	sightings   []sighting
	tokens      map[int]time.Duration // when each was first sent with the request

	answer *answer
	digest [sha256.Size]byte // of the whole reply that gave answer
	// final is the first sighting to end that showed a final state.
	final sighting
	// The job's home decided it after openAt, and before decidedBy.
	openAt, decidedBy time.Duration
}

type sighting struct {
	state      string
	node       int
	start, end time.Duration
}

func (s sighting) String() string {
	return fmt.Sprintf("%s (node %d, %v to %v)", s.state, s.node, s.start, s.end)
}

func (s sighting) isFinal() bool {
	return s.state == answered || s.state == cancelled || s.state == expired || s.state == refused || s.state == limited
}

func (c *checker) takeExchange(event record.Event) {
	key := [2]string{event.Analyst, event.ID}
	j := c.jobs[key]
	if j == nil {
		j = &job{name: event.Analyst + "/" + event.ID, analyst: event.Analyst, sent: never, cancelledAt: never}
		j.tokens = map[int]time.Duration{}
		c.jobs[key] = j
	}
	c.report.Counts["requests"]++
	open := event.Status == 0 || event.Status == http.StatusTooManyRequests || event.Status == http.StatusServiceUnavailable
	c.takeToken(event, open)
	open = open || event.Status == http.StatusUnauthorized // an earlier try may have been charged
	switch {
	case event.Method == http.MethodDelete:
		j.cancelledAt = min(j.cancelledAt, event.Start)
	case event.Request == nil:
	case j.request == nil || *j.request == *event.Request:
		j.request, j.sent = event.Request, min(j.sent, event.Start)
		j.tokens[event.Token] = min(cmp.Or(j.tokens[event.Token], never), event.Start)
	case event.Status == http.StatusConflict:
		c.report.Counts["conflicts refused"]++
		return
	case !open && stateOf(event) != unloaded:
		c.violate("id_reused", "%s: another request under its ID got %d: %s", j.name, event.Status, event.Body)
		fallthrough
	default:
		return
	}
	if open {
		return
	}
	j.calmReply = j.calmReply || event.Start >= c.calm

	state := answered
	if digest := sha256.Sum256(event.Body); j.answer != nil && digest == j.digest && event.Status == http.StatusOK {
		c.report.Counts["identical retries"]++
	} else if state = stateOf(event); state == answered && j.answer != nil {
		c.violate("retry_differs", "%s got a second answer: %s", j.name, event.Body)
	} else if state == answered {
		j.answer, j.digest = c.parseAnswer(j, event), digest
	} else if state == "" {
		c.violate("bad_reply", "%s: at %v node %d replied %d to a %s: %s", j.name, event.End, event.Node, event.Status, event.Method, event.Body)
		return
	}
	j.sightings = append(j.sightings, sighting{state, event.Node, event.Start, event.End})
}

// stateOf returns "" for a reply that no request of the traffic deserves.
func stateOf(event record.Event) string {
	var reply struct {
		ID, State string
		Reason    client.Reason
	}
	if json.Unmarshal(event.Body, &reply) != nil {
		return ""
	}
	switch code, status := reply.Reason.Code, event.Status; {
	case event.Method != http.MethodPut && status == http.StatusNotFound && code == "unknown_job":
		return absent
	case event.Method == http.MethodPut && reply.State == refused && (code == "unknown_dataset" || code == "day_not_loaded"):
		return unloaded
	case reply.ID != event.ID:
	case status == http.StatusOK && (reply.State == answered || reply.State == cancelled && event.Method == http.MethodDelete),
		status == http.StatusAccepted && reply.State == waiting && event.Method != http.MethodDelete,
		status == http.StatusGone && (reply.State == cancelled || reply.State == expired),
		status == http.StatusUnprocessableEntity && reply.State == refused && code == "budget_exhausted":
		return reply.State
	case status == http.StatusUnprocessableEntity && reply.State == refused && code == "over_limit":
		return limited
	}
	return ""
}

// checkHistory requires a job to move one way: from absent, through waiting, to one final state.
func (c *checker) checkHistory(j *job, d *dataset) {
	c.report.Counts["jobs"]++
	slices.SortFunc(j.sightings, func(a, b sighting) int { return cmp.Compare(a.end, b.end) })
	stored, waited := sighting{end: never}, false
	j.final.end, j.openAt = never, j.sent
	for _, s := range j.sightings {
		if s.state == waiting || s.state == absent {
			j.openAt = max(j.openAt, s.start)
		}
		switch {
		case s.isFinal() && j.final.end == never:
			j.final = s
		case s.isFinal() && s.state != j.final.state, s.state == waiting && s.start > j.final.end:
			c.violate("final_state_changed", "%s was %v and then %v", j.name, j.final, s)
		case (s.state == absent || s.state == unloaded) && s.start > stored.end:
			c.violate("job_lost", "%s was %v and then %v", j.name, stored, s)
		case s.state == unloaded && d.isReady(j.request.Days.Last, s.start):
			c.violate("load_lost", "%s was %v, after its days were loaded", j.name, s)
		}
		if s.isFinal() || s.state == waiting {
			waited = waited || s.state == waiting
			if stored.end == never {
				stored = s
			}
			c.checkMajority(j, s)
		}
	}
	j.openAt, j.decidedBy = min(j.openAt, j.final.end), j.final.end
	c.report.Counts[cmp.Or(j.final.state, "never stored")]++
	if waited && j.final.state == answered {
		c.report.Counts["answered after waiting"]++
	}
	patience := time.Duration(j.request.PatienceSeconds * float64(time.Second))
	switch {
	case !j.calmReply || waited && j.final.end == never:
		c.violate("unresolved", "%s has no outcome after the faults ended: %v", j.name, j.sightings)
	case j.final.state == cancelled && j.cancelledAt > j.final.end && c.mayHaveLostToken(j):
		c.report.Counts["cancelled by a revocation"]++
	case j.final.state == cancelled && j.cancelledAt > j.final.end:
		c.violate("ended_early", "%s was %v, and nobody had cancelled it", j.name, j.final)
	case j.final.state == expired && j.final.end < j.sent+patience-clockSlack:
		c.violate("ended_early", "%s was sent at %v with patience %v, and was %v", j.name, j.sent, patience, j.final)
	}
}

// clockSlack allows for the nodes' clocks, by which patience is measured, to differ.
const clockSlack = time.Second

// checkMajority is promise 4. If a job began and got a reply within one split,
// the side that replied must have a majority of its home, and for a charge, of all its shards.
func (c *checker) checkMajority(j *job, s sighting) {
	days := j.request.Days
	if s.state != answered || j.answer.charged == 0 {
		days.First = days.Last
	}
	for _, split := range c.splits {
		if j.sent < split.Start || s.end > split.End {
			continue
		}
		c.report.Counts["replies within a split"]++
		side, layouts := slices.Contains(split.Nodes, s.node), c.layoutsDuring(j.sent, s.end)
		for day := days.First; day <= days.Last; day++ {
			shard, beside := record.Shard(day, len(layouts[0].Members)), map[int]bool{}
			// A shard that is moving may have any mix of its old and new members.
			for _, layout := range layouts {
				for _, member := range layout.Members[shard] {
					if slices.Contains(split.Nodes, member) == side {
						beside[member] = true
					}
				}
			}
			if 2*len(beside) <= len(layouts[0].Members[shard]) {
				c.violate("minority_granted", "%s was %v while %v were cut off, without a majority of shard %d", j.name, s, split.Nodes, shard)
				break
			}
		}
	}
}

// layoutsDuring returns the layouts that the shards had, or were moving to, between two moments.
func (c *checker) layoutsDuring(from, to time.Duration) (layouts []record.Event) {
	for i, layout := range c.layouts {
		if layout.Start <= to && (i+1 == len(c.layouts) || from <= c.layouts[i+1].End) {
			layouts = append(layouts, layout)
		}
	}
	return layouts
}

// checkProgress is promise 5: five minutes into the calm, no job that fits still waits.
func (c *checker) checkProgress(name string, d *dataset) {
	all := newTally(d, func(j *job) time.Duration { return j.sent })
	all.advance(never)
	for _, r := range d.readings {
		if r.start-progressLimit < c.calm {
			continue
		}
		for _, j := range d.jobs {
			if slices.ContainsFunc(j.sightings, func(s sighting) bool { return s.state == waiting && s.start > r.end }) && all.fits(j, r.blocks) {
				c.violate("starved", "%s fits %s, and still waits at %v", j.name, name, r.end)
			}
		}
	}
}
