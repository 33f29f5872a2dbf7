package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/server/pipeline"
)

// call is one request, from a user with the right role.
type call struct {
	server   *Server
	writer   http.ResponseWriter
	request  *http.Request
	ctx      context.Context
	user     *catalog.User      // nil on a public route
	token    string             // that the user gave
	wait     time.Duration      // that the caller offers
	admitted *admission.Request // nil if admission refused it
	body     []byte             // that readBody is to return, if it has been read already
	trail    trail
	// jobMayLive says that the job which the call submits may be charged, however the call fails.
	jobMayLive bool
}

func (c *call) context() context.Context { return c.ctx }

func (c *call) submitsJob() bool {
	return c.request.Method == http.MethodPut && strings.HasPrefix(c.request.URL.Path, "/v1/jobs/")
}

// isProxied reports whether a proxy says that it has passed the request on. It may have tried other nodes first.
func (c *call) isProxied() bool {
	header := c.request.Header
	return header["X-Forwarded-For"] != nil || header["Forwarded"] != nil || header["Via"] != nil
}

// ended returns why the request's work must stop, or nil.
func (c *call) ended() error { return context.Cause(c.ctx) }

// Header values are shared between replies, to spare an allocation each.
var (
	jsonType = []string{"application/json"}
	noSniff  = []string{"nosniff"}
	noStore  = []string{"no-store"}
)

// reply sends a JSON reply. It returns nil, so that a handler can end with it:
// a failed write means that the client has gone, and a retry gets the same reply.
// The body goes on with rest, which spares a copy of something long.
func (c *call) reply(reply apitypes.Reply, rest ...[]byte) error {
	reply, rest, size := c.settle(reply, rest)
	if c.trail.status = reply.Status; reply.Status >= http.StatusBadRequest {
		c.trail.reason = reply.Body
	}
	header := c.writer.Header()
	header["Content-Type"] = jsonType
	header["X-Content-Type-Options"] = noSniff
	header["Cache-Control"] = noStore
	header["Content-Length"] = []string{strconv.Itoa(size)}
	switch reply.Status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	c.writer.WriteHeader(reply.Status)
	c.writer.Write(reply.Body)
	for _, part := range rest {
		_, _ = c.writer.Write(part)
	}
	return nil
}

// settle has admission's last word on a reply, and returns it with its size.
func (c *call) settle(reply apitypes.Reply, rest [][]byte) (apitypes.Reply, [][]byte, int) {
	if c.admitted != nil {
		if revoked := c.admitted.Revoked(c.server.Catalog.View()); revoked != nil {
			c.jobMayLive = c.submitsJob()
			reply, rest = c.explain(revoked).Reply(), nil
		} else if reply.Status == http.StatusServiceUnavailable && c.ended() == admission.ErrDeadline {
			reply = c.explain(admission.ErrDeadline).Reply()
		}
		if reply.Status == http.StatusBadRequest {
			c.admitted.Faulty()
		}
	}
	size := len(reply.Body)
	for _, part := range rest {
		size += len(part)
	}
	if c.admitted != nil {
		c.admitted.Replying(c.ctx, size)
	}
	return reply, rest, size
}

// dataset returns the dataset that the path's {name} names, unless all of it is hidden from the caller.
func (c *call) dataset() (*catalog.Dataset, error) {
	dataset, err := c.server.checks().Dataset(c.context(), c.request.PathValue("name"))
	if err != nil || c.hiddenIn(dataset) == nil {
		return dataset, err
	}
	return pipeline.CheckAccess(c.context(), c.server.Catalog, c.user, dataset)
}

var rangeParameters = []parameter{
	{"from", "First day, included. Default: the oldest loaded day.", day.Day(0)},
	{"to", "Last day, included. Default: the newest loaded day.", day.Day(0)},
}

// datasetDays reads the path's dataset and rangeParameters, and cuts the range
// to the span of the loaded days. That may leave it empty.
func (c *call) datasetDays() (*catalog.Dataset, day.Range, error) {
	dataset, asked, err := c.askedDays()
	if err != nil {
		return nil, day.Range{}, err
	}
	return dataset, asked.Intersect(dataset.LoadedDays()), nil
}

// askedDays is datasetDays with the days that are not loaded left in.
func (c *call) askedDays() (*catalog.Dataset, day.Range, error) {
	dataset, err := c.dataset()
	if err != nil {
		return nil, day.Range{}, err
	}
	asked := day.All
	query := c.request.URL.Query()
	for name, bound := range map[string]*day.Day{"from": &asked.First, "to": &asked.Last} {
		if text := query.Get(name); text != "" && bound.UnmarshalText([]byte(text)) != nil {
			return nil, day.Range{}, badRequest("bad_date", "%s must be a date like 2026-12-01", name)
		}
	}
	if err := pipeline.CheckOrder(asked); err != nil {
		return nil, day.Range{}, err
	}
	if err := c.confirmDays(asked); err != nil {
		return nil, day.Range{}, err
	}
	return c.server.Catalog.View().DatasetByID(dataset.ID), asked, nil
}
