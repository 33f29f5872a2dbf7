package audit

import (
	"maps"
	"math"
	"slices"

	"github.com/go-json-experiment/json"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// A wide charge is paid on the neighbours of the days that its job reads too, and counts against the patient share.
// journal/wide-charge.md says why each of its checks is needed.

// patientShare adds up the wide charges.
type patientShare struct {
	// spent counts each job once on all its days, with any that the ledger has lost or forgotten.
	spent totals
	// stated is the most that any block says of itself, which includes what restores have written off.
	stated privacy.Rho
}

// paying returns every day that pays for a job.
func (t terms) paying() day.Range { return budget.Claim{Days: t.days, Wide: t.wide}.Charged() }

// within returns the terms of a job on some of its charged days.
func (t terms) within(days day.Range) terms {
	t.days, t.wide.Days = t.days.Intersect(days), t.wide.Days.Intersect(days)
	return t
}

// missesADay reports whether a job has a wide part on other days than the rule gives.
func (t terms) missesADay() bool {
	return t.wide.Cost != 0 && t.wide.Days != schema.WideDays(t.days, false) && t.wide.Days != schema.WideDays(t.days, true)
}

// addJob adds a job's whole cost, as if it had no slice.
func (t totals) addJob(job terms) {
	t.add(job.days, job.cost-job.wide.Cost)
	t.addWide(job)
}

// addBase adds the part of a job's cost that is on no slice.
func (t totals) addBase(job terms) {
	job.cost -= job.sliced.Cost
	t.addJob(job)
}

func (t totals) addWide(job terms) {
	if job.wide.Cost != 0 {
		t.add(job.wide.Days, job.wide.Cost)
	}
}

// takeShare notes the share in a schema. The largest that the dataset has had bounds all its charges.
func (h *history) takeShare(declared []byte) error {
	var updated struct {
		Unit schema.Unit `json:"unit"`
	}
	if err := json.Unmarshal(declared, &updated); err != nil {
		return err
	}
	if share := updated.Unit.PatientShare; share < 0 || share > 1 || share > 0 && !h.schema.Unit.ProtectsPatient() {
		return errShare
	}
	h.schema.Unit.PatientShare = max(h.schema.Unit.PatientShare, updated.Unit.PatientShare)
	return nil
}

func (h *history) wideLimit() privacy.Rho {
	return (&budget.Settings{PatientPercent: uint32(h.schema.Unit.SharePercent())}).WideLimit(h.schema.DayCap())
}

// checkShare holds each day's wide charges to the patient share.
func (v *verifier) checkShare() {
	spent, limit := v.share.spent.byDay(), v.wideLimit()
	for _, d := range slices.Sorted(maps.Keys(spent)) {
		if spent[d] > limit {
			v.fail(CodeOverShare, "the wide charges on %s come to %s, over the patient share of %s", d, spent[d], limit)
		}
	}
}

// mostWide returns the most that wide charges can have spent of any day.
func (v *verifier) mostWide() privacy.Rho {
	most := v.share.stated
	for _, spent := range v.share.spent.byDay() {
		most = max(most, spent)
	}
	if len(v.unseen.days) > 0 {
		most = max(most, v.wideLimit())
	}
	return most
}

// yearsFor returns the fewest years in which a patient can have so many kept days, up to as many as are loaded.
func (h *history) yearsFor(days int) (years int) {
	for years = 1; years*schema.YearDays < h.loaded.Len() && h.schema.Unit.MostDays(years*schema.YearDays) < days; {
		years++
	}
	return years
}

// spentOnPatient is Unit.Exposure for what has been spent so far. It returns an amount that a patient has lost so many
// times, if no day has spent more than most, nor more than wide of that on wide charges.
func spentOnPatient(unit schema.Unit, days, years int, most, wide privacy.Rho) (spent privacy.Rho, times int) {
	if wide == 0 {
		return most, unit.Exposure(days, 0)
	}
	const largest = 9e18
	spread := math.Ceil(float64(wide) * float64(max(0, years*unit.DaysPerYear-days)) / float64(days))
	return privacy.Rho(min(float64(most)+spread, largest)), days
}
