package pgwire

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/apitypes"
	"ration/internal/server/securitylog"
)

// A trail is what the security log needs to know of the message that a session is answering.
type trail struct {
	sql   string   // that it sends or refers to, with the values of any parameters once those are known
	noted []string // the kinds of event that it has had, as it may hold many statements
}

// trailOf is empty for a message about a statement or a portal that doesn't exist.
func (s *session) trailOf(message pgproto3.FrontendMessage) (t trail) {
	var prepared *statement
	var bound *portal
	switch m := message.(type) {
	case *pgproto3.Query:
		t.sql = m.String
	case *pgproto3.Parse:
		t.sql = m.Query
	case *pgproto3.Bind:
		prepared = s.statements[m.PreparedStatement]
	case *pgproto3.Execute:
		bound = s.portals[m.Portal]
	case *pgproto3.Describe:
		if m.ObjectType == 'P' {
			bound = s.portals[m.Name]
		} else {
			prepared = s.statements[m.Name]
		}
	}
	if prepared != nil {
		t.sql = prepared.text
	} else if bound != nil {
		t.sql = bound.text
	}
	return t
}

func (s *session) event(kind string) securitylog.Event {
	event := securitylog.Event{Kind: kind, Door: securitylog.Postgres, Address: s.socket.RemoteAddr().String(), SQL: s.trail.sql}
	if s.user != nil {
		event.User = s.user.Name
	}
	return event
}

// noteRun records a command that has run, unless it concerns only the session, as SET does.
func (s *session) noteRun(ran command) {
	if strings.HasSuffix(ran.tag, " VIEW") {
		s.noteOnce(apitypes.EventChange)
	} else if ran.columns != nil {
		s.noteOnce(apitypes.EventRead)
	}
}

// noteOnce records an event of the message that is being answered, unless that has had one of its kind.
func (s *session) noteOnce(kind string) {
	if !slices.Contains(s.trail.noted, kind) {
		s.trail.noted = append(s.trail.noted, kind)
		s.SecurityLog.Note(s.event(kind))
	}
}

func (s *session) noteRefusal(told *refusal) {
	event := s.event(apitypes.EventRefusal)
	event.Code = cmp.Or(told.reason(), told.state)
	if slices.Contains([]string{stateBusy, stateStopping, stateOutOfReach}, told.state) {
		event.Kind = apitypes.EventFailure
	}
	if told.state == stateBadPassword && told.reason() != "" || s.user == nil && s.token != "" { // the token was refused
		event.User, event.DeadToken = s.SignOn.FormerOwnerOf(s.token)
	}
	s.SecurityLog.Note(event)
}

// reason returns Ration's own code for a refusal, if its detail has one.
func (r *refusal) reason() string {
	rest, hasReason := strings.CutPrefix(r.detail, "Reason: ")
	if code, _, _ := strings.Cut(rest, "."); hasReason {
		return code
	}
	return ""
}
