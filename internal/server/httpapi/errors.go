package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/server/admission"
)

func badRequest(code, format string, args ...any) error {
	return apitypes.Errorf(http.StatusBadRequest, code, format, args...)
}

// catalogStatuses holds the status of each catalog refusal that isn't a 400.
var catalogStatuses = map[string]int{
	catalog.CodeUnknownToken:   http.StatusUnauthorized,
	catalog.CodeTokenRevoked:   http.StatusUnauthorized,
	catalog.CodeTokenExpired:   http.StatusUnauthorized,
	catalog.CodeUnknownUser:    http.StatusNotFound,
	catalog.CodeUnknownDataset: http.StatusNotFound,
	catalog.CodeUnknownNode:    http.StatusNotFound,
	catalog.CodeNoRollback:     http.StatusNotFound,
	catalog.CodeUserExists:     http.StatusConflict,
	catalog.CodeDatasetExists:  http.StatusConflict,
	catalog.CodeLastOperator:   http.StatusConflict,
	catalog.CodeTooFewNodes:    http.StatusConflict,
	catalog.CodeNotDrained:     http.StatusConflict,
	catalog.CodeVaultExists:    http.StatusConflict,
	catalog.CodeNoVault:        http.StatusConflict,
	catalog.CodeUpgrading:      http.StatusServiceUnavailable,
	catalog.CodeConflict:       http.StatusConflict,
	catalog.CodeGuardNeeded:    http.StatusConflict,
	catalog.CodeUnavailable:    http.StatusServiceUnavailable,
	catalog.CodeStale:          http.StatusServiceUnavailable,
}

// explain turns a handler's error into what the caller is told. The text of an
// unexpected error goes only to the log, as nobody has checked what it reveals.
func (s *Server) explain(c *call, err error) *apitypes.Error {
	failure := *s.classify(c, err)
	tokenEnded := failure.Code == catalog.CodeTokenExpired || failure.Code == catalog.CodeTokenRevoked
	if c.jobMayLive && failure.Code != apitypes.CodeIDReused || tokenEnded && c.submitsJob() && c.isProxied() {
		failure.State = apitypes.Unavailable
	}
	return &failure
}

func (s *Server) classify(c *call, err error) *apitypes.Error {
	if failure, ok := errors.AsType[*apitypes.Error](err); ok {
		return failure
	}
	if refusal, ok := errors.AsType[*catalog.Error](err); ok {
		status, listed := catalogStatuses[refusal.Code]
		if !listed {
			status = http.StatusBadRequest
		}
		return &apitypes.Error{Status: status, Code: refusal.Code, Message: refusal.Message}
	}
	if refusal, ok := errors.AsType[*admission.Error](err); ok {
		status := http.StatusTooManyRequests
		if refusal == admission.ErrDeadline {
			status = http.StatusServiceUnavailable
		}
		return &apitypes.Error{Status: status, Code: refusal.Code, Message: refusal.Message}
	}
	if fault, ok := errors.AsType[*query.Error](err); ok {
		return &apitypes.Error{Status: http.StatusBadRequest, Code: fault.Code, Message: fault.Message, Position: fault.Position}
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return apitypes.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "the body is over the limit of %d KiB; shorten it", tooLarge.Limit>>10)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return apitypes.Errorf(http.StatusServiceUnavailable, "timed_out", "the cluster did not answer in time; try again")
	}
	s.Logger.Error("request failed", "route", c.request.Pattern, "error", err)
	return apitypes.Errorf(http.StatusServiceUnavailable, "node_failure", "this node could not serve the request; try another, and tell an operator to read its log")
}

// explainJSON words a decoder's error without Go's type names.
func explainJSON(err error) error {
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok || err == errSlowBody {
		return err
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return badRequest("bad_json", "the body is not JSON at byte %d: %v (JSON has no NaN or Infinity)", syntax.Offset, syntax)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mismatch.Field == "" {
			return badRequest("bad_json", "the body must be a JSON object")
		}
		field := mismatch.Field[strings.LastIndexByte(mismatch.Field, '.')+1:]
		return badRequest("bad_field", "the field %s cannot take this %.40s; %s gives its type", field, mismatch.Value, openAPIPath)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return badRequest("bad_json", "the body is empty or cut short; send a JSON object")
	}
	if field, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
		return badRequest("unknown_field", "the field %.80s is not known; check its spelling against %s", field, openAPIPath)
	}
	return badRequest("bad_field", "%.200s", strings.TrimPrefix(err.Error(), "json: "))
}
