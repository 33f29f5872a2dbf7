package audit

import (
	"os/exec"
	"strings"
	"testing"
)

func TestTheVerifierLinksNothingOfACluster(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "ration/internal/audit").Output()
	if err != nil || !strings.Contains(string(output), "crypto/ed25519") {
		t.Fatalf("got %s, %v", output, err)
	}
	for _, name := range strings.Fields(string(output)) {
		for _, unwanted := range []string{"raft", "pebble", "internal/catalog", "internal/cluster"} {
			if strings.Contains(name, unwanted) {
				t.Errorf("ration/internal/audit links %s", name)
			}
		}
	}
}
