package jobs

import (
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestKnownASourceThatHasLeftMustLoadItsSpansEachYear(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	const header = "patient_id,first_day,last_day\n"
	p.load("enrolment", header+"1,2025-03-01,2025-06-30\n", "--source", "gone", "--from", "2025-01-01", "--to", "2025-12-31")
	p.load("enrolment", header+"2,2025-03-01,\n", "--source", "staying", "--from", "2025-01-01", "--to", "2026-12-31")
	output, err := p.Command("query", "SELECT COUNT(*) FROM enrolment", "--rho", "1", "--from", "2026-01-01", "--to", "2026-01-01").CombinedOutput()
	if err == nil {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	} else if !strings.Contains(string(output), "--source gone") {
		t.Fatalf("the job failed for another reason: %s", output)
	}
	t.Skip("KNOWN BUG: a job on 2026 is refused for a source whose spans all ended in 2025")
}
