package door

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/server/pipeline"
	"ration/internal/vocabulary"
)

// catalogStatuses holds the status of each catalog refusal that isn't a 400.
var catalogStatuses = map[string]int{
	catalog.CodeUnknownToken:   http.StatusUnauthorized,
	catalog.CodeTokenRevoked:   http.StatusUnauthorized,
	catalog.CodeTokenExpired:   http.StatusUnauthorized,
	catalog.CodeNoRole:         http.StatusForbidden,
	catalog.CodeAccessChanged:  http.StatusServiceUnavailable,
	catalog.CodeUnknownUser:    http.StatusNotFound,
	catalog.CodeUnknownDataset: http.StatusNotFound,
	catalog.CodeUnknownView:    http.StatusNotFound,
	catalog.CodeUnknownProject: http.StatusNotFound,
	catalog.CodeProjectExists:  http.StatusConflict,
	catalog.CodeViewExists:     http.StatusConflict,
	apitypes.CodeIDReused:      http.StatusConflict,
	catalog.CodeViewInUse:      http.StatusConflict,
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
	catalog.CodeNeedsRestore:   http.StatusServiceUnavailable,
	catalog.CodeStale:          http.StatusServiceUnavailable,
}

// Explain turns an error into what the caller is told. Its Status is its class, such as forbidden or overloaded.
// The text of an unexpected error goes only to the log, as nobody has checked what it reveals.
func Explain(err error, logger *slog.Logger, route string) *apitypes.Error {
	failure := classify(err, logger, route)
	if len(failure.Message) <= mostMessageBytes {
		return failure
	}
	short, end := *failure, len(failure.Message)-mostMessageBytes/2
	short.Message = strings.ToValidUTF8(failure.Message[:mostMessageBytes/2]+" … "+failure.Message[end:], "")
	return &short
}

// mostMessageBytes bounds a refusal that quotes its request. Its start says what is wrong, and its end what to do.
const mostMessageBytes = 8 << 10

func classify(err error, logger *slog.Logger, route string) *apitypes.Error {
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
	if errors.Is(err, vocabulary.ErrUnavailable) {
		return pipeline.ErrNoVocabulary
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return apitypes.Errorf(http.StatusServiceUnavailable, "timed_out", "the cluster did not answer in time; try again")
	}
	logger.Error("request failed", "route", route, "error", err)
	return apitypes.Errorf(http.StatusServiceUnavailable, "node_failure", "this node could not serve the request; try another, and tell an operator to read its log")
}
