package vault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

// wholeWriteBytes is the most of a request that is given to the system in one piece.
const wholeWriteBytes = 64 << 10

// s3Transport sends a small file together with its headers. MinIO locks a file once it has the headers of a conditional write. If the
// machine then died before it sent the body, its shard's next leader could not read the record until MinIO gave up on the connection.
type s3Transport struct {
	*http.Transport
	// hasHidden says that a deletion has only added a version, which the library does not report.
	hasHidden *atomic.Bool
}

func newS3Transport(isSecure bool) (s3Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return s3Transport{}, err
	}
	transport.MaxIdleConnsPerHost = 2 * mostCallsOfNode // or a record's write could find no open connection during a load
	transport.WriteBufferSize = wholeWriteBytes
	return s3Transport{transport, new(atomic.Bool)}, nil
}

// RoundTrip asks again for a later page of a listing, since the library would give up all the pages before it.
func (t s3Transport) RoundTrip(request *http.Request) (reply *http.Response, err error) {
	if request.Method != http.MethodGet || !strings.Contains(request.URL.RawQuery, "continuation-token=") {
		return t.tryOnce(request)
	}
	err = repeat(request.Context(), patientTries, func() error {
		reply, err = t.tryOnce(request) //nolint:bodyclose // the caller does, unless it is closed here
		if err == nil && (reply.StatusCode >= http.StatusInternalServerError || reply.StatusCode == http.StatusTooManyRequests) {
			err = errors.Join(errors.New("a page of a listing failed with "+reply.Status), reply.Body.Close())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// tryOnce passes on no success but S3's own.
func (t s3Transport) tryOnce(request *http.Request) (*http.Response, error) {
	reply, err := t.send(request)
	if err != nil {
		return nil, err
	}
	if err := checkReply(request, reply); err != nil {
		_ = reply.Body.Close()
		return nil, err
	}
	if reply.StatusCode == http.StatusPreconditionFailed {
		// MinIO now closes the connection without saying so, which would fail the next write. An unread body keeps it out of the pool.
		_ = reply.Body.Close()
		reply.Body = http.NoBody
	}
	if request.Method == http.MethodDelete && reply.Header.Get("X-Amz-Delete-Marker") == "true" && isVersion(reply.Header.Get("X-Amz-Version-Id")) {
		t.hasHidden.Store(true)
	}
	return reply, nil
}

// send gives net/http a body that it knows to be in memory, since it sends the headers of any other ahead.
func (t s3Transport) send(request *http.Request) (*http.Response, error) {
	isSwap := request.Header.Get("If-Match") != "" || request.Header.Get("If-None-Match") != ""
	if isGuarded(request.Context()) && request.ContentLength > 0 && !isSwap {
		guarded := *request
		guarded.Body = &guardedBody{request.Body, request.Context(), request.ContentLength}
		return t.Transport.RoundTrip(&guarded)
	}
	if request.ContentLength <= 0 || request.ContentLength > wholeWriteBytes {
		return t.Transport.RoundTrip(request)
	}
	defer request.Body.Close()
	body := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, body); err != nil {
		return nil, err
	}
	whole := *request
	whole.Body = io.NopCloser(bytes.NewReader(body))
	return t.Transport.RoundTrip(&whole)
}

// A guardedBody passes its context's guard after the request's headers have left, and only then gives its last byte. So a process
// that is paused before the guard fails it, and one that is paused for long after it finds that the store has closed the connection.
type guardedBody struct {
	io.ReadCloser
	ctx       context.Context
	leftBytes int64
}

func (b *guardedBody) Read(into []byte) (int, error) {
	if b.leftBytes > 1 {
		into = into[:min(int64(len(into)), b.leftBytes-1)]
	} else if b.leftBytes == 1 {
		if err := passGuard(b.ctx); err != nil {
			return 0, err
		}
	}
	count, err := b.ReadCloser.Read(into)
	b.leftBytes -= int64(count)
	return count, err
}
