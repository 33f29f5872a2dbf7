package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAnExportWaitsOutA503(t *testing.T) {
	node := newScript(t, Reply{Status: http.StatusServiceUnavailable, Body: []byte("{}")}, Reply{Status: http.StatusOK, Body: []byte("whole")})
	cluster, _ := New(Config{URLs: []string{node.URL}})
	var export strings.Builder
	if err := cluster.ExportAudit(t.Context(), "visits", &export); err != nil || export.String() != "whole" {
		t.Errorf("got %q, %v", &export, err)
	}
}

func TestADownloadThatFallsSilentIsCutShort(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "part")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer node.Close()
	cluster, _ := New(Config{URLs: []string{node.URL}})
	var export strings.Builder
	err := cluster.download(t.Context(), request{method: http.MethodGet, path: "/", timeout: 200 * time.Millisecond}, &export)
	if !errors.Is(err, ErrCutShort) || export.String() != "part" {
		t.Errorf("got %q, %v", &export, err)
	}
}
