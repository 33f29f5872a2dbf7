package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/door"
)

func badRequest(code, format string, args ...any) error {
	return apitypes.Errorf(http.StatusBadRequest, code, format, args...)
}

// explain turns a handler's error into what the caller is told.
func (c *call) explain(err error) *apitypes.Error {
	failure := *c.classify(err)
	tokenEnded := failure.Code == catalog.CodeTokenExpired || failure.Code == catalog.CodeTokenRevoked
	if c.jobMayLive && failure.Code != apitypes.CodeIDReused || tokenEnded && c.submitsJob() && c.isProxied() {
		failure.State = apitypes.Unavailable
	}
	return &failure
}

func (c *call) classify(err error) *apitypes.Error {
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return apitypes.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "the body is over the limit of %d KiB; shorten it", tooLarge.Limit>>10)
	}
	return door.Explain(err, c.server.Logger, c.request.Pattern)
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
