package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"ration/internal/apitypes"
)

// A batch shares only the HTTP exchange. Each of its jobs is a call of its own, and its reply
// is written as soon as it is ready. So no job waits for another, and a batch holds no more
// memory than so many requests would.

const (
	// Replies gather for one write until they are flushBytes or flushDelay old. A write costs
	// about as much as a tenth of a small job.
	flushBytes, flushDelay = 64 << 10, 20 * time.Millisecond
)

// part is one job of a batch. Its call stays admitted until its reply has been taken.
type part struct {
	call  call
	index int
	reply apitypes.Reply
	rest  [][]byte
}

func (s *Server) submitJobs(c *call) error {
	body, err := c.readBody(apitypes.MaxBatchBytes)
	if err != nil {
		return err
	}
	var lines [][]byte
	for line := range bytes.Lines(body) {
		if len(lines) <= apitypes.MaxBatchJobs && len(bytes.TrimSpace(line)) > 0 {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 || len(lines) > apitypes.MaxBatchJobs {
		return badRequest("bad_batch", "send from 1 to %d jobs, each as a JSON object on a line of its own", apitypes.MaxBatchJobs)
	}
	parts, ready := make([]part, len(lines)), make(chan *part, len(lines))
	for i, line := range lines {
		p := &parts[i]
		p.index, p.call = i, *c
		p.call.part = p
		go func() {
			if err := s.submitPart(&p.call, line); err != nil {
				_ = p.call.reply(s.explain(&p.call, err).Reply()) // it never fails
			}
			ready <- p
		}()
	}
	writeParts(c.writer, ready, len(parts))
	return nil
}

func (s *Server) submitPart(c *call, line []byte) (err error) {
	// The HTTP server outlives a bug in a request, but only on that request's own goroutine.
	defer func() {
		if bug := recover(); bug != nil {
			err = fmt.Errorf("a job of a batch met a bug: %v", bug)
		}
	}()
	ctx, admitted, err := c.admitted.Part(c.ctx)
	c.admitted = admitted
	if err != nil {
		return err
	}
	c.ctx = ctx
	if len(line) > maxJobBytes {
		return &http.MaxBytesError{Limit: maxJobBytes}
	}
	job := struct {
		ID string `json:"id"`
		apitypes.JobRequest
	}{JobRequest: apitypes.JobRequest{From: apitypes.FromWhere, To: apitypes.FromWhere}}
	if err := c.decodeBytes(line, &job); err != nil {
		return err
	}
	if err := apitypes.CheckID(job.ID); err != nil {
		return err
	}
	request, err := s.checkJob(c.ctx, job.JobRequest)
	if err != nil {
		return err
	}
	return c.replyOutcome(s.Jobs.Submit(c.ctx, c.user, job.ID, request, c.wait))
}

// writeParts takes every part, also once the client has gone and writes fail.
func writeParts(w http.ResponseWriter, ready <-chan *part, count int) {
	header := w.Header()
	header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = []string{jsonLines}, noSniff, noStore
	var lines []byte
	write := func() {
		_, _ = w.Write(lines)
		lines = lines[:0]
	}
	defer write()
	flush := time.NewTimer(flushDelay)
	defer flush.Stop()
	for unflushed := true; count > 0; {
		select {
		case <-flush.C:
			write()
			_ = http.NewResponseController(w).Flush()
			unflushed = false
		case p := <-ready:
			if lines == nil {
				lines = make([]byte, 0, min(count*len(p.reply.Body), flushBytes)*5/4)
			}
			lines = strconv.AppendInt(append(lines, `{"index":`...), int64(p.index), 10)
			lines = strconv.AppendInt(append(lines, `,"status":`...), int64(p.reply.Status), 10)
			lines = append(append(lines, `,"reply":`...), bytes.TrimSuffix(p.reply.Body, []byte("\n"))...)
			for _, long := range p.rest {
				write()
				_, _ = w.Write(long)
			}
			lines = append(lines, "}\n"...)
			if len(lines) >= flushBytes {
				write()
			}
			if p.call.admitted != nil {
				p.call.admitted.Leave()
			}
			*p, count = part{}, count-1
			if !unflushed {
				flush.Reset(flushDelay)
				unflushed = true
			}
		}
	}
}
