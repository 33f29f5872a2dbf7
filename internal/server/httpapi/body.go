package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
)

const (
	// maxBodyBytes bounds the JSON bodies of handleJSON. Schemas with long code lists are the largest.
	maxBodyBytes = 8 << 20
	// firstReadBytes is enough for most jobs.
	firstReadBytes = 4 << 10
	// decodeTime is what decoding takes for each byte.
	decodeTime = 30 * time.Nanosecond
)

var errSlowBody = apitypes.Errorf(http.StatusRequestTimeout, "body_too_slow",
	"the body stopped arriving; send at least %d KiB of it every %v", admission.ProgressBytes>>10, admission.ProgressTimeout)

// steadyBody is a request's body, which fails if it stalls or the request ends.
type steadyBody struct {
	*call
	due int // the bytes that are still to come by the present deadline
}

func (b *steadyBody) Read(data []byte) (int, error) {
	if err := b.ended(); err != nil {
		return 0, err
	}
	if b.due <= 0 && b.request.ContentLength != 0 {
		// The server lifts the deadline at the body's end. It fails only if there is no socket.
		_ = http.NewResponseController(b.writer).SetReadDeadline(time.Now().Add(admission.ProgressTimeout))
		b.due = admission.ProgressBytes
	}
	count, err := b.request.Body.Read(data)
	if err == nil {
		b.due -= count
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errSlowBody
	}
	return count, err
}

// readBody counts a body's memory as it arrives, so that announcing one costs nothing.
func (c *call) readBody(limitBytes int64) ([]byte, error) {
	if c.body != nil {
		return c.body, nil
	}
	c.trail.hasBody = true
	if c.request.ContentLength > limitBytes {
		return nil, &http.MaxBytesError{Limit: limitBytes}
	}
	room := limitBytes + 1 // with a byte in which to find the end
	if c.request.ContentLength >= 0 {
		room = c.request.ContentLength + 1
	}
	body, data := http.MaxBytesReader(c.writer, io.NopCloser(&steadyBody{call: c}), limitBytes), make([]byte, 0, min(firstReadBytes, room))
	for {
		count, err := body.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		if err == io.EOF {
			return data, nil
		}
		if err != nil && err == c.ended() {
			return nil, err
		}
		if err != nil {
			return nil, explainJSON(err)
		}
		if len(data) == cap(data) {
			if err := c.admitted.Receiving(c.ctx, int64(len(data))); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, max(len(data)+1, int(min(2*int64(len(data)), room)))), data...)
		}
	}
}

// decode reads a body that is one JSON object with no unknown or repeated field.
func (c *call) decode(into any, limitBytes int64) error {
	data, err := c.readBody(limitBytes)
	if err != nil {
		return err
	}
	return c.decodeBytes(data, into)
}

func (c *call) decodeBytes(data []byte, into any) (err error) {
	ended := c.server.Admission.Cores.Compute(c.ctx, time.Duration(len(data))*decodeTime, func() {
		err = decodeObject(data, into)
	})
	if ended != nil {
		return ended
	}
	return err
}

func decodeObject(data []byte, into any) error {
	if err := checkListSizes(data, into); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return explainJSON(err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return badRequest("bad_json", "the body must be one JSON object, with nothing after it")
	}
	return checkNames(data, into)
}
