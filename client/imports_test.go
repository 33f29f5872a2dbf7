package client

import (
	"os/exec"
	"strings"
	"testing"
)

func TestAnAnalystLinksNoReaderOfFiles(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "ration/client").Output()
	if err != nil || !strings.Contains(string(output), "net/http") {
		t.Fatalf("got %s, %v", output, err)
	}
	for _, name := range strings.Fields(string(output)) {
		for _, unwanted := range []string{"parquet", "ration/internal/ingest", "klauspost"} {
			if strings.Contains(name, unwanted) {
				t.Errorf("ration/client links %s", name)
			}
		}
	}
}
