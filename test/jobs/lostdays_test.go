package jobs

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestLostDaysOfSeveralTablesComeBackFromTheirFiles(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	p.AwaitMerged(1)
	p.Kill(1)
	for _, path := range p.RowFiles(1, "*.segment") {
		clustertest.Must(t, os.Remove(path))
	}
	p.Restart(1)
	clustertest.Await(t, func() error {
		if status, err := p.Admin.Status(t.Context()); err != nil || !strings.Contains(fmt.Sprint(status.Problems), "every copy of plan") {
			return fmt.Errorf("%q, %w", status.Problems, err)
		}
		return nil
	})
	restoring := func(what string) []string { return slices.Concat(bothYears, []string{"--restore", what}) }
	p.refuses("--restore prepare", append([]string{"load", "plan", p.file(spans), "--table", "enrolment"}, restoring("all")...)...)
	p.refuses("fewer rows", append([]string{"load", "plan", p.file("patient_id,day,urgent\n1,2025-01-02,t\n"), "--table", "visits"}, restoring("prepare")...)...)
	wantPrinted(t, p.load("visits", membersVisits, restoring("prepare")...), "stored no rows")
	p.load("enrolment", spans, restoring("all")...)
	p.load("visits", membersVisits, restoring("all")...)
	p.load("patients", members)
	p.expect(visitsBySex, `[["F",2],["M",1]]`)
	p.expect(membersBySex, `[["F",2],["M",2]]`)
	p.audit()
}
