package audit

import (
	"crypto/sha256"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"ration/internal/privacy"
)

func TestAFullBlockIsReportedAtItsCap(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.answer("all", weekOn(0), privacy.Ask{Rho: "1.354061173917"})
	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers})
	untouched, full := report.Blocks[0], report.Blocks[-loaded.First]
	if untouched.Epsilon != 0 || full.Epsilon > 10 || full.Epsilon < 9.999999 || full.Delta != 1e-7 || !strings.Contains(report.Unit, "patient_id") {
		t.Errorf("got %+v and %+v, of %s", untouched, full, report.Unit)
	}
	// Seven days have 49 times the divergence of one.
	if week, want := report.Patients[1], 10+48*b.limit.Order*1.354061173917; math.Abs(week.Epsilon-want) > 1e-6 || week.EpsilonAtCap != week.Epsilon {
		t.Errorf("got %+v, want %v", week, want)
	}
}

func TestSpendThatARollbackLostIsCounted(t *testing.T) {
	b := newBooks(t, privacy.Cap{Rho: privacy.One})
	lost := b.answer("lost", weekOn(0), privacy.Ask{Rho: "0.5"})
	b.reply("reused", lost, nil)
	b.answer("lost too", weekOn(0), privacy.Ask{Rho: "0.4"})
	earlier, lostAnswers := b.export(), b.answers
	b.logs[0], b.chains[0], b.answers = nil, [sha256.Size]byte{}, nil
	b.answer("since", weekOn(0), privacy.Ask{Rho: "1"})

	for _, e := range []evidence{
		{answers: lostAnswers},
		{answers: lostAnswers[1:], moreAnswers: b.answers},
		{earlier: earlier},
		{earlier: earlier, answers: lostAnswers, moreAnswers: lostAnswers},
	} {
		e.export = b.export()
		report := verifyBoth(t, e, CodeRolledBack, CodeOverCap)
		block := report.Blocks[-loaded.First]
		if block.Spent.String() != "1.9" || block.Lost.String() != "0.9" || report.LostJobs != 2 || report.ProblemCounts[CodeOverCap] != 7 {
			t.Errorf("got %+v of %d lost jobs, and %v", block, report.LostJobs, report.ProblemCounts)
		}
	}
}

func TestAPatientsLossGrowsInStepWithTheirDays(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.protectPatients()
	b.answer("all", loaded, privacy.Ask{Rho: json.Number(b.dayCap().String())})
	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers, usualDays: true})
	// The 168 loaded days can hold 14 of one patient, which is 14/24 of the cap's ρ.
	most, unspent := report.Patients[len(report.Patients)-1], b.limit.Order*b.limit.Rho.Float64()*10/24
	if most.Days != 14 || math.Abs(most.Epsilon-(10-unspent)) > 1e-6 || math.Abs(most.EpsilonChanged-most.Epsilon-3*1.4*unspent) > 1e-6 {
		t.Errorf("got %+v", report.Patients)
	}
	b.answer("more", weekOn(0), privacy.Ask{Rho: "0.000001"})
	verifyBoth(t, evidence{export: b.export()}, CodeOverCap)
}
