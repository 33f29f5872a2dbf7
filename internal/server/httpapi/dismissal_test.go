package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// Among many strangers, its connection can be closed before its handler has returned.
func TestAStrangersRefusalIsSentAtOnce(t *testing.T) {
	reply := httptest.NewRecorder()
	newFixture(t).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/jobs/a", strings.NewReader("{}")))
	if reply.Code != http.StatusUnauthorized || !reply.Flushed {
		t.Errorf("got %d, flushed %t", reply.Code, reply.Flushed)
	}
}
