package ingest

import (
	"os"
	"strings"
	"testing"
)

func TestSpillLeavesNoFileAndBoundsADay(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	s, err := newSpill(nil, december)
	if err != nil {
		t.Fatal(err)
	}
	defer s.file.Close()
	if names, err := os.ReadDir(dir); err != nil || len(names) > 0 {
		t.Errorf("the temporary folder shows %v, %v", names, err)
	}
	if _, err := s.reserve([]int{5, maxDayBytes / hashBytes}); err != nil {
		t.Errorf("a day at the limit: %v", err)
	}
	if _, err := s.reserve([]int{5, 1}); err == nil || !strings.Contains(err.Error(), "2026-12-02 has more than") {
		t.Errorf("a day past the limit: got %v", err)
	}
}
