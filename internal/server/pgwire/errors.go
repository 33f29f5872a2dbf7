package pgwire

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/catalog"
	"ration/internal/ledger/scheduler"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/door"
	"ration/internal/server/pipeline"
)

// PostgreSQL's codes of errors, which it calls SQLSTATEs.
const (
	stateProtocol          = "08P01"
	stateUnsupported       = "0A000"
	stateNoSavepoint       = "3B001"
	stateOutOfRange        = "22003"
	stateBadValue          = "22023"
	stateFailedTransaction = "25P02"
	stateNoStatement       = "26000"
	stateNotAuthorized     = "28000"
	stateBadPassword       = "28P01"
	stateNoPortal          = "34000"
	stateDenied            = "42501"
	stateSyntax            = "42601"
	stateNoObject          = "42704"
	stateNoTable           = "42P01"
	stateNoParameter       = "42P02"
	statePortalExists      = "42P03"
	stateNameTaken         = "42P05"
	stateBusy              = "53000"
	stateNoBudget          = "53400"
	stateTooLarge          = "54000"
	stateNotReady          = "55000"
	stateCancelled         = "57014"
	stateStopping          = "57P01"
	stateOutOfReach        = "58000"
)

var (
	statesByCode = map[string]string{
		syntax.BadSyntax: stateSyntax, syntax.Unsupported: stateUnsupported, syntax.CrossesPatients: stateUnsupported, syntax.Subquery: stateUnsupported,
		query.AccessDenied: stateDenied, syntax.RawRows: stateDenied, syntax.ProtectedColumn: stateDenied, syntax.UnknownDataset: stateNoTable, syntax.UnknownColumn: "42703",
		syntax.UnknownFunction: "42883", syntax.WrongType: "42804", syntax.Ungrouped: "42803", syntax.Misplaced: "42803", syntax.AmbiguousName: "42702",
		catalog.CodeViewExists: "42P07", catalog.CodeUnknownView: stateNoTable, catalog.CodeViewInUse: "2BP01",
		scheduler.CodeNotInProject: stateDenied, catalog.CodeUnknownProject: stateDenied,
	}
	statesByClass = map[int]string{
		http.StatusBadRequest: "42000", http.StatusUnauthorized: stateBadPassword, http.StatusForbidden: stateNotAuthorized,
		http.StatusTooManyRequests: stateBusy, http.StatusServiceUnavailable: stateOutOfReach,
	}
)

// refusal is an error that has its SQLSTATE.
type refusal struct{ state, message, detail string }

func (r *refusal) Error() string { return r.message }

func refuse(state, format string, args ...any) error {
	return &refusal{state: state, message: fmt.Sprintf(format, args...)}
}

var (
	errGone         = errors.New("the client has gone")
	errOtherColumns = refuse(stateUnsupported, "cached plan must not change result type")
	errStopping     = refuse(stateStopping, "this node is stopping: send the same query at the same cost to another, and it will not pay twice")
	errMalformed    = refuse(stateProtocol, "a message is malformed, or of a kind that Ration does not take")
)

func (s *session) explain(err error) *refusal {
	if known, ok := errors.AsType[*refusal](err); ok {
		return known
	}
	failure := door.Explain(err, s.Logger, "postgres")
	detail := "Reason: " + failure.Code + "."
	if failure.Code == pipeline.CodeNoRange {
		detail += " Give them as in SET ration.from = '2026-01-01'; SET ration.to = '2026-12-31'."
	}
	if failure.Retryable() {
		detail += " Send the same query at the same cost again, to any node. It will not pay twice."
	}
	return &refusal{cmp.Or(statesByCode[failure.Code], statesByClass[failure.Status], stateNotReady), failure.Message, detail}
}

func (r *refusal) deniesAccess() bool {
	return r.state == stateBadPassword || r.state == stateNotAuthorized
}

func (s *session) isFatal(err error) bool {
	return err != nil && (errors.Is(err, errGone) || errors.Is(err, errStopping) || s.explain(err).deniesAccess())
}

func (s *session) report(err error, severity string) {
	told := s.explain(err)
	if s.noteRefusal(told); told.deniesAccess() {
		s.Refused(s.token, s.socket.RemoteAddr())
	}
	// The classes from 53 up are the server's troubles, and those below are the client's faults.
	if s.request != nil && told.state < "53" {
		s.request.Faulty()
	}
	reply := &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: told.state, Message: told.message, Detail: told.detail}
	if errors.Is(err, errOtherColumns) {
		reply.Routine = "RevalidateCachedQuery" // by which JDBC and asyncpg know to prepare the statement again
	}
	s.send(reply)
}

func (s *session) notice(format string, args ...any) {
	s.send(&pgproto3.NoticeResponse{Severity: "NOTICE", SeverityUnlocalized: "NOTICE", Code: "00000", Message: fmt.Sprintf(format, args...)})
}
