package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// maxBodyBytes bounds the JSON bodies of handleJSON. Schemas with long code lists are the largest.
const maxBodyBytes = 8 << 20

// call is one request, from a user with the right role.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	user    *catalog.User // nil on a public route
}

func (c *call) context() context.Context { return c.request.Context() }

// Header values are shared between replies, to spare an allocation each.
var (
	jsonType = []string{"application/json"}
	noSniff  = []string{"nosniff"}
	noStore  = []string{"no-store"}
)

// reply sends a JSON reply. It returns nil, so that a handler can end with it:
// a failed write means that the client has gone, and a retry gets the same reply.
func (c *call) reply(reply apitypes.Reply) error {
	header := c.writer.Header()
	header["Content-Type"] = jsonType
	header["X-Content-Type-Options"] = noSniff
	header["Cache-Control"] = noStore
	header["Content-Length"] = []string{strconv.Itoa(len(reply.Body))}
	switch reply.Status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	c.writer.WriteHeader(reply.Status)
	c.writer.Write(reply.Body)
	return nil
}

// body returns the request's body, which fails with a 413 once past limitBytes.
func (c *call) body(limitBytes int64) io.Reader {
	return http.MaxBytesReader(c.writer, c.request.Body, limitBytes)
}

// decode reads a body that is one JSON object with no unknown field.
func (c *call) decode(into any, limitBytes int64) error {
	if c.request.ContentLength > limitBytes {
		return &http.MaxBytesError{Limit: limitBytes}
	}
	decoder := json.NewDecoder(c.body(limitBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return explainJSON(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return badRequest("bad_json", "the body must be one JSON object, with nothing after it")
	}
	return nil
}

// dataset returns the dataset that the path's {name} names.
func (s *Server) dataset(c *call) (*catalog.Dataset, error) {
	return s.datasetNamed(c.context(), c.request.PathValue("name"))
}

func (s *Server) datasetNamed(ctx context.Context, name string) (*catalog.Dataset, error) {
	name = strings.ToLower(name)
	if dataset := s.Catalog.View().Dataset(name); dataset != nil {
		return dataset, nil
	}
	doubt := s.Catalog.Recheck(ctx, "dataset")
	if dataset := s.Catalog.View().Dataset(name); dataset != nil {
		return dataset, nil
	}
	if doubt != nil {
		return nil, doubt
	}
	return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, `there is no dataset %.80q; "ration dataset list" shows those that exist`, name)
}

var rangeParameters = []parameter{
	{"from", "First day, included. Default: the oldest loaded day.", day.Day(0)},
	{"to", "Last day, included. Default: the newest loaded day.", day.Day(0)},
}

// datasetDays reads the path's dataset and rangeParameters, and cuts the range
// to the span of the loaded days. That may leave it empty.
func (s *Server) datasetDays(c *call) (*catalog.Dataset, day.Range, error) {
	dataset, err := s.dataset(c)
	if err != nil {
		return nil, day.Range{}, err
	}
	asked := day.Range{First: day.Date(0, 1, 1), Last: day.Date(9999, 12, 31)}
	query := c.request.URL.Query()
	for name, bound := range map[string]*day.Day{"from": &asked.First, "to": &asked.Last} {
		if text := query.Get(name); text != "" && bound.UnmarshalText([]byte(text)) != nil {
			return nil, day.Range{}, badRequest("bad_date", "%s must be a date like 2026-12-01", name)
		}
	}
	if err := checkOrder(asked); err != nil {
		return nil, day.Range{}, err
	}
	spans := dataset.Spans()
	if len(spans) == 0 {
		return dataset, day.Range{First: 1}, nil
	}
	return dataset, asked.Intersect(day.Range{First: spans[0].Days.First, Last: dataset.Newest}), nil
}

func checkOrder(days day.Range) error {
	if days.Len() == 0 {
		return badRequest("bad_range", "from (%s) is after to (%s); swap them", days.First, days.Last)
	}
	return nil
}
