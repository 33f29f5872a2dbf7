package traffic

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ration/test/faults/record"
)

// Job is a request under one analyst's ID.
type Job struct {
	session *Session
	analyst *analyst
	id      string
	request record.Request
	token   atomic.Int32 // which of the analyst's its clients send
}

// NewJob names a job of one of the Analysts, and sends nothing yet.
func (s *Session) NewJob(analyst int, request record.Request) *Job {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	job := &Job{session: s, analyst: s.analysts[analyst], id: fmt.Sprint("j", len(s.jobs)), request: request}
	job.useNewestToken()
	s.jobs = append(s.jobs, job)
	return job
}

func (j *Job) useNewestToken() { j.token.Store(int32(j.analyst.newestToken())) }

// Put submits or retries the job through a node, once.
func (j *Job) Put(node int, wait time.Duration) record.Event {
	return j.ask(http.MethodPut, node, &j.request, wait, wait+replyTimeout)
}

// Get reads the job through a node, once.
func (j *Job) Get(node int, wait time.Duration) record.Event {
	return j.ask(http.MethodGet, node, nil, wait, wait+replyTimeout)
}

// Cancel cancels the job through a node, once.
func (j *Job) Cancel(node int) record.Event {
	return j.ask(http.MethodDelete, node, nil, 0, replyTimeout)
}

func (j *Job) ask(method string, node int, request *record.Request, wait, timeout time.Duration) record.Event {
	token, path := int(j.token.Load()), "/v1/jobs/"+j.id
	if wait > 0 {
		path += fmt.Sprint("?wait=", wait.Seconds())
	}
	var body []byte
	if request != nil {
		body = request.Body()
	}
	event := record.Event{
		Kind: record.Job, Node: node, Method: method, Analyst: j.analyst.name, Token: token, ID: j.id, Request: request,
	}
	return j.session.exchange(event, j.analyst.token(token), path, body, timeout)
}

// Unknown reports whether a status leaves the outcome open.
func Unknown(status int) bool {
	return status == 0 || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

func chance(percent int) bool { return rand.N(100) < percent }

// live treats the job as a careless crowd of clients would, and returns the
// status that its submission ended with.
func (j *Job) live() (status int) {
	node := j.session.anyNode
	var racers sync.WaitGroup
	defer racers.Wait()
	switch n := rand.N(100); {
	case n < 5:
		racers.Go(func() { j.Put(node(), 0) })
	case n < 7:
		racers.Go(func() { time.Sleep(rand.N(20 * time.Millisecond)); j.Cancel(node()) })
	case n < 9:
		racers.Go(func() { time.Sleep(rand.N(20 * time.Millisecond)); j.Get(node(), 0) })
	}

	if chance(4) { // it hangs up in the middle
		status = j.ask(http.MethodPut, node(), &j.request, 0, rand.N(20*time.Millisecond)).Status
	} else {
		status = j.Put(node(), time.Duration(rand.N(4)/3)*time.Second).Status
	}
	for pause := 10 * time.Millisecond; Unknown(status) && pause < 3*time.Second && chance(90); pause *= 3 {
		time.Sleep(rand.N(pause))
		status = j.Put(node(), 0).Status
	}

	if status == http.StatusUnauthorized && chance(50) {
		j.useNewestToken()
		status = j.Put(node(), 0).Status
	}
	if status == http.StatusOK && chance(3) { // which is mostly before the answer is stored
		j.session.throughEach(func(node int) { j.Put(node, 0) })
	}

	if status == http.StatusAccepted && chance(50) {
		racers.Go(func() { j.Get(node(), 2*time.Second) })
		if chance(50) {
			time.Sleep(rand.N(2 * time.Second))
			j.Cancel(node())
		}
	}
	switch n := rand.N(100); {
	case n < 8:
		j.Put(node(), 0)
	case n < 14:
		j.Get(node(), 0)
	case n < 16:
		j.Cancel(node())
	case n < 18 && (status == http.StatusOK || status == http.StatusAccepted):
		other := j.request // it has the same home, which must refuse it even while the index is down
		other.Cost += record.Unit
		j.ask(http.MethodPut, node(), &other, 0, replyTimeout)
	}
	return status
}
