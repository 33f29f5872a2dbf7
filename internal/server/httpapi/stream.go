package httpapi

import "net/http"

// streamedBody commits to a 200 only with its first byte.
type streamedBody struct {
	*call
	contentType []string
	started     bool
}

func (b *streamedBody) Write(data []byte) (int, error) {
	if err := b.admitted.Streaming(b.ctx, len(data)); err != nil {
		return 0, err
	}
	if !b.started {
		b.started = true
		header := b.writer.Header()
		header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = b.contentType, noSniff, noStore
	}
	return b.writer.Write(data)
}

// finish returns the error that ended the body, unless it is too late for a 503. A broken connection is how HTTP says that a body is not whole.
func (b *streamedBody) finish(err error) error {
	if err != nil && b.started {
		b.server.Logger.Warn("a reply was cut short", "path", b.request.URL.Path, "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}
