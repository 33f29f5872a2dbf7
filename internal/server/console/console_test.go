package console_test

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/server/console"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	handler := console.Handler()
	err := filepath.WalkDir("static", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		target := strings.Replace(path, "static", "/console", 1)
		if entry.Name() == "index.html" {
			target = "/"
		}
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil))
		if w.Code != http.StatusOK || !strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'none';") {
			t.Errorf("%s: got %d with %v", target, w.Code, w.Header())
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
