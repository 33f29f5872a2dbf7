package jobs

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

func (p *memberPlan) loseAllRows() {
	p.AwaitMerged(1)
	p.Kill(1)
	for _, path := range p.RowFiles(1, "*.segment") {
		clustertest.Must(p.t, os.Remove(path))
	}
	p.Restart(1)
	clustertest.Await(p.t, func() error {
		if status, err := p.Admin.Status(p.t.Context()); err != nil || !strings.Contains(fmt.Sprint(status.Problems), "every copy of plan") {
			return fmt.Errorf("%q, %w", status.Problems, err)
		}
		return nil
	})
}

func TestLostDaysOfSeveralTablesComeBackFromTheirFiles(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	p.loseAllRows()
	restoring := func(what string) []string { return slices.Concat(bothYears, []string{"--restore", what}) }
	p.refuses("--restore prepare", append([]string{"load", "plan", p.file(spans), "--table", "enrolment"}, restoring("all")...)...)
	p.refuses("fewer rows", append([]string{"load", "plan", p.file("patient_id,day,urgent\n1,2025-01-02,t\n"), "--table", "visits"}, restoring("prepare")...)...)
	wantPrinted(t, p.load("visits", membersVisits, append(restoring("prepare"), "--dry-run")...), "stores no rows")
	wantPrinted(t, p.load("visits", membersVisits, restoring("prepare")...), "stored no rows")
	p.load("enrolment", spans, restoring("all")...)
	p.load("visits", membersVisits, restoring("all")...)
	p.load("patients", members)
	p.expect(visitsBySex, `[["F",2],["M",1]]`)
	p.expect(membersBySex, `[["F",2],["M",2]]`)
	p.audit()
}

// Patient 1 has no day in hand after 31 December 2025, so of their two further visits only September's fits.
func TestRetiredDaysStillCountAfterTheirRecordIsLost(t *testing.T) {
	t.Parallel()
	for name, retiresFirst := range map[string]bool{"retired before the loss": true, "retired during the restore": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startMemberPlan(t, 1)
			retire := func() { p.Run("dataset", "retire", "plan", "--through", "2025-12-31", "--yes") }
			if retiresFirst {
				retire()
				p.Run("erase", "plan", "--status", "--wait")
			}
			p.loseAllRows()
			if !retiresFirst {
				p.load("visits", membersVisits, slices.Concat(bothYears, []string{"--restore", "prepare"})...)
				retire()
			}
			const visits = membersVisits + "1,2026-01-02,t\n1,2026-09-01,t\n"
			restoring := func(what string) []string {
				return []string{"--from", "2026-01-01", "--to", "2026-12-31", "--allow-fewer", "--restore", what}
			}
			p.load("visits", visits, restoring("prepare")...)
			p.load("enrolment", spans, restoring("all")...)
			p.load("visits", visits, restoring("all")...)
			p.load("patients", members)
			p.expect("SELECT COUNT(*) FROM visits WHERE urgent", `[[1]]`, restoring("")[:4]...)
		})
	}
}

func TestAPreparationDoesNotLowerTheBoundOnLosses(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	var crowded strings.Builder
	for row := range 600 {
		fmt.Fprintf(&crowded, "%d,2026-06-0%d,f\n", 100+row/2, 1+row%2)
	}
	p.load("visits", membersVisits+crowded.String(), slices.Concat(bothYears, []string{"--max-loss", "60%"})...)
	p.load("visits", membersVisits, slices.Concat(bothYears, []string{"--max-loss", "2%", "--allow-fewer", "--restore", "prepare"})...)
	wantPrinted(t, p.Run("dataset", "show", "plan"), "up to 60%")
}
