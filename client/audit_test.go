package client

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const wholeExport = `{"type":"header"}` + "\n" + `{"type":"end","sha256":"00"}` + "\n"

func TestAnExportWithoutItsEndIsCutShort(t *testing.T) {
	for length := range len(wholeExport) {
		node := newScript(t, Reply{Status: http.StatusOK, Body: []byte(wholeExport[:length])})
		cluster, _ := New(Config{URLs: []string{node.URL}})
		if err := cluster.ExportAudit(t.Context(), "visits", io.Discard); !errors.Is(err, ErrCutShort) {
			t.Errorf("%d bytes: got %v", length, err)
		}
	}
}

func TestAnExportWaitsOutA503(t *testing.T) {
	node := newScript(t, Reply{Status: http.StatusServiceUnavailable, Body: []byte("{}")}, Reply{Status: http.StatusOK, Body: []byte(wholeExport)})
	cluster, _ := New(Config{URLs: []string{node.URL}})
	var export strings.Builder
	if err := cluster.ExportAudit(t.Context(), "visits", &export); err != nil || export.String() != wholeExport {
		t.Errorf("got %q, %v", &export, err)
	}
}

func TestADownloadThatFallsSilentIsCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, "part")
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
		cluster := connectByPipes(t, Config{}, node)
		var export strings.Builder
		err := cluster.sender.download(t.Context(), request{method: http.MethodGet, path: "/", timeout: 200 * time.Millisecond}, &export)
		if !errors.Is(err, ErrCutShort) || export.String() != "part" {
			t.Errorf("got %q, %v", &export, err)
		}
	})
}
