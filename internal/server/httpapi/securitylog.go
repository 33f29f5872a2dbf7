package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query/syntax"
	"ration/internal/server/door"
	"ration/internal/server/securitylog"
)

// A trail is what the security log needs to know of a call, besides its request.
type trail struct {
	sql     string
	hasBody bool   // it has been read, or that has been tried
	status  int    // 0 if the handler wrote its own reply
	reason  []byte // the body of a reply that is no success
}

// record notes a call that has ended. A job that was passed on is noted by the node that knows its address.
func (c *call) record(r route) {
	status := cmp.Or(c.trail.status, http.StatusOK)
	event := securitylog.Event{Kind: kindOf(r, status), Door: securitylog.HTTP, Status: status, SQL: c.trail.sql}
	if event.Kind == "" || c.request.Context().Value(forwardedKey{}) != nil {
		return
	}
	if event.Kind == apitypes.EventRead && r.method == http.MethodPut && syntax.IsDefinition(event.SQL) {
		event.Kind = apitypes.EventChange
	}
	event.Address, event.ForwardedFor = c.request.RemoteAddr, strings.Join(c.request.Header["X-Forwarded-For"], ", ")
	event.Request = c.request.Method + " " + c.request.URL.Path
	if c.user != nil {
		event.User = c.user.Name
	} else if r.roles != public {
		event.User, event.DeadToken = c.server.SignOn.FormerOwnerOf(bearerToken(c.request))
	}
	if c.trail.reason != nil {
		var body struct{ Reason struct{ Code string } } // and not the message, which may quote a loaded row
		_ = json.Unmarshal(c.trail.reason, &body)       // the status then says enough
		event.Code = body.Reason.Code
	}
	c.server.SecurityLog.Note(event)
}

// kindOf is empty for a call that the log leaves out.
func kindOf(r route, status int) string {
	switch {
	case apitypes.Retryable(status) && (r.roles == public || r.followsRows):
		return ""
	case apitypes.Retryable(status):
		return apitypes.EventFailure
	case status >= http.StatusBadRequest:
		return apitypes.EventRefusal
	case r.roles == public || r.followsRows:
		return ""
	case r.method == http.MethodGet || r.roles == catalog.Analyst:
		return apitypes.EventRead
	}
	return apitypes.EventChange
}

// findSQL reads a job that is refused before its handler has, as for its sender's role. Admission counts that against them.
func (c *call) findSQL(r route) {
	if _, takesJob := r.request.(apitypes.JobRequest); takesJob && c.user != nil && c.admitted != nil && !c.trail.hasBody && c.request.ContentLength > 0 {
		body, _ := c.readBody(door.MaxRequestBytes) // the refusal stands either way
		_ = c.server.Admission.Cores.Compute(c.ctx, time.Duration(len(body))*decodeTime, func() { c.trail.sql = sqlIn(body) })
	}
}

// sqlIn is for a job that is not otherwise decoded here.
func sqlIn(body []byte) string {
	var job struct{ SQL string }
	_ = json.Unmarshal(body, &job) // the event then has none
	return job.SQL
}

func addSecurityLogRoute(s *Server) {
	s.handle(route{
		name: "exportSecurityLog", method: http.MethodGet, path: "/v1/security-log", roles: catalog.Auditor, witness: anyShard,
		summary: "Export every node's sign-ins, reads, changes and refusals, in order of time", response: mediaType(jsonLines),
		query: []parameter{
			{"since", "The first moment, as a date or as in 2026-12-01T08:00:00Z.", ""}, {"until", "The first moment that is left out.", ""},
			{"user", "Only this user's events.", ""}, {"kind", "Only these kinds, with commas: sign_in, read, change, refusal, failure.", ""},
			{"partial", "If true, a node that does not answer is marked absent, and does not fail the export.", false},
		},
		wait: bulkWait, timeout: exportTimeout, refusesUnknownParameters: true,
	}, exportSecurityLog)
}

func exportSecurityLog(c *call) error {
	s, query := c.server, c.request.URL.Query()
	filter := securitylog.Filter{User: query.Get("user")}
	for name, bound := range map[string]*time.Time{"since": &filter.Since, "until": &filter.Until} {
		text := query.Get(name)
		if len(text) == len(time.DateOnly) {
			text += "T00:00:00Z"
		}
		if text != "" && bound.UnmarshalText([]byte(text)) != nil {
			return badRequest("bad_time", "%s must be a date like 2026-12-01, or a time like 2026-12-01T08:00:00Z", name)
		}
	}
	for kind := range strings.FieldsFuncSeq(strings.Join(query["kind"], ","), func(r rune) bool { return r == ',' }) {
		if filter.Kinds = append(filter.Kinds, kind); !slices.Contains(apitypes.SecurityEventKinds, kind) {
			return badRequest("bad_kind", "the kinds of event are %s", strings.Join(apitypes.SecurityEventKinds, ", "))
		}
	}
	turn, err := s.Admission.Exports.Take(c.context(), 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	body := &streamedBody{call: c, contentType: []string{jsonLines}}
	return body.finish(securitylog.Export(c.context(), s.Nodes, s.Catalog.View().Nodes, filter, query.Get("partial") == "true", body))
}
