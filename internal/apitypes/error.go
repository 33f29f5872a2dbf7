// Package apitypes holds the JSON types of the HTTP API. The server, the Go client
// and the OpenAPI document are all built from them; the doc tags feed the
// document.
package apitypes

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
)

// Reason says why a job waits or was not answered.
type Reason struct {
	Code        string  `json:"code" doc:"Stable name of the cause, for programs."`
	Message     string  `json:"message" doc:"The cause and what to do about it, for people."`
	Position    int     `json:"position,omitempty" doc:"Place of a fault in the SQL text, counted in characters from 1."`
	WaitSeconds float64 `json:"wait_seconds,omitempty" doc:"The least time until there can be room for the job, unless a steward steps in. It may take much longer. Absent if the scheduler's next step may make room."`
}

// Error is a request that was refused or could not be served.
type Error struct {
	Status   int // 429 and 5xx leave the outcome unknown; any other means that this request charged nothing, unless State is Unavailable
	Code     string
	Message  string
	Position int    // in the SQL text, or among the pairs of a merge, from 1; 0 if the fault has no place
	Offer    *Offer // what would run instead, if known
	State    State  // Cancelled or Expired for a job that ended so; otherwise Status implies it
}

// Errorf returns an Error with a formatted message.
func Errorf(status int, code, format string, args ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// Retryable reports whether sending the same request again may succeed.
func (e *Error) Retryable() bool { return Retryable(e.Status) }

// Retryable reports whether a reply with this status leaves the outcome open.
func Retryable(status int) bool {
	return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

// Failure is the body of every reply that reports an Error.
type Failure struct {
	State  State  `json:"state" enum:"refused,unavailable" doc:"refused: this request charged nothing. unavailable: the outcome may be unknown, so retry with the same ID."`
	Reason Reason `json:"reason"`
	Offer  *Offer `json:"offer,omitempty"`
}

// Failure returns the body that reports e.
func (e *Error) Failure() Failure {
	state := cmp.Or(e.State, Refused)
	if e.Retryable() {
		state = Unavailable
	}
	return Failure{State: state, Reason: Reason{Code: e.Code, Message: e.Message, Position: e.Position}, Offer: e.Offer}
}

// Reply returns the finished reply that reports e.
func (e *Error) Reply() Reply { return NewReply(e.Status, e.Failure()) }

// Reply is a finished HTTP reply. Answers are stored as bytes and sent as they
// are, which is what makes every retry identical.
type Reply struct {
	Status int
	Body   []byte // JSON
}

// NewReply encodes body, which must be a type that always encodes.
func NewReply(status int, body any) Reply {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(body); err != nil {
		panic(fmt.Sprintf("wire: encode %T: %v", body, err))
	}
	return Reply{Status: status, Body: bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))}
}

// Err returns the *Error that r reports, or nil if r is a success.
func (r Reply) Err() error {
	if r.Status < http.StatusMultipleChoices {
		return nil
	}
	var failure Failure
	if json.Unmarshal(r.Body, &failure) != nil || failure.Reason.Code == "" {
		return NotRation(r.Status)
	}
	reason := failure.Reason
	return &Error{
		Status: r.Status, Code: reason.Code, Message: reason.Message,
		Position: reason.Position, Offer: failure.Offer, State: failure.State,
	}
}

// NoVerdict returns what a client tells in place of a reply that would falsely pass for a job's outcome.
func NoVerdict(reply *Error) *Error {
	return Errorf(http.StatusServiceUnavailable, reply.Code, "%s\nThat is no verdict on the job, whose outcome is unknown.", reply.Message)
}

// NotRation reports a reply that is not a node's.
func NotRation(status int) *Error {
	if status == http.StatusRequestEntityTooLarge {
		return Errorf(status, CodeNotRation, "a proxy refused the request as too large; let it pass bodies of %d MiB, "+
			"as with nginx's client_max_body_size", MaxUploadBytes>>20)
	}
	return Errorf(status, CodeNotRation, "the server replied %d %s, and not as a Ration node does; check the URL", status, http.StatusText(status))
}

// Codes that decide what a reply says of a job.
const (
	// CodeNotRation is a client's, for a reply from something other than a node.
	CodeNotRation = "not_ration"
	// CodeIDReused means that the ledger has another request under the job's ID.
	CodeIDReused = "id_reused"
)

// HasCode reports whether err is, or wraps, an Error with this code.
func HasCode(err error, code string) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == code
}

// Codes of 503 that say more than "retry".
const (
	// CodeFinishing means that the job is charged, and its answer is on the way.
	CodeFinishing = "finishing"
	// CodeNotInForce means that a change is recorded, and some shards have yet to log it.
	CodeNotInForce = "not_in_force"
)
