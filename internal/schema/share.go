package schema

import (
	"errors"
	"fmt"
	"math"

	"go.yaml.in/yaml/v3"

	"ration/internal/day"
)

// A job that bounds a whole patient may pay a wide charge: a part of its loss on every day within a year of
// the days that it reads. Unit.PatientShare limits such charges. journal/wide-charge.md has the argument.

// SharePercent returns PatientShare in hundredths.
func (u Unit) SharePercent() int { return int(math.Round(100 * u.PatientShare)) }

// WideDivisor returns the number of days over which a wide charge spreads a patient's loss. It is
// the most kept days in any 365. DaysPerYear has room for one 1 January more than those can hold.
func (u Unit) WideDivisor() int {
	if u.KeepsNewYears {
		return u.DaysPerYear - 1
	}
	return u.DaysPerYear
}

// WideDays returns the days that pay the wide charge of a job that reads some days. A span's
// row is kept on 1 January, but may be of a history that starts as late as 31 December.
func WideDays(read day.Range, readsSpans bool) day.Range {
	if readsSpans {
		read.Last = read.Last.NewYear(1) - 1
	}
	return day.Range{First: read.First - (YearDays - 1), Last: read.Last + (YearDays - 1)}
}

// Exposure returns how many times one day's cap can be lost by a patient with so many kept days, which lie within so many years.
// Wide charges can take their share of a whole year's cap from a patient with one day in that year.
// A patient-day's price ignores that j days can add to one cell, which then costs j² times as much.
func (u Unit) Exposure(days, years int) int {
	if !u.ProtectsPatient() {
		return days * days
	}
	others := max(0, years*u.DaysPerYear-days)
	return days + (u.SharePercent()*others+99)/100
}

var errPatientShare = errors.New("unit.patient_share is the most of each day's cap that questions about whole patients may spend; give 0 to 1 in hundredths, such as 0.5")

func (p *parser) patientShare(node *yaml.Node) float64 {
	if node == nil {
		return 0
	}
	percent, err := parseScaled(p.text(node), 2)
	if err != nil {
		p.fail(node, "%v", errPatientShare)
	}
	return float64(percent) / 100
}

func (u Unit) validateShare() error {
	switch {
	case u.PatientShare < 0 || u.PatientShare > 1 || u.PatientShare != float64(u.SharePercent())/100:
		return errPatientShare
	case u.PatientShare > 0 && !u.ProtectsPatient():
		return errors.New("unit.patient_share goes only with days_per_year")
	}
	return nil
}

// DescribeShare says what a dataset's share means for a patient with few visits, beside an earlier share.
func (d *Dataset) DescribeShare(earlier float64) string {
	epsilon := func(share float64, days int) float64 {
		unit := d.Unit
		unit.PatientShare = share
		bound, _ := d.Cap.Guarantee(d.DayCap(), unit.Exposure(days, 1))
		return math.Ceil(10*bound) / 10
	}
	share := d.Unit.PatientShare
	return fmt.Sprintf("Questions about whole patients may spend %d%% of each day's cap. A patient who is seen on one day can then lose ε = %v, and not %v. "+
		"Any patient's loss over a year stays within ε = %v.", d.Unit.SharePercent(), epsilon(share, 1), epsilon(earlier, 1), epsilon(share, d.Unit.DaysPerYear))
}

// raiseShare takes a newer file's share. A lower one would promise patients a bound that earlier jobs may have passed.
func (d *Dataset) raiseShare(newer Unit) error {
	if newer.PatientShare < d.Unit.PatientShare {
		return fmt.Errorf("patient_share can be raised but not lowered, since jobs may have spent it; the dataset's is %v", d.Unit.PatientShare)
	}
	d.Unit.PatientShare = newer.PatientShare
	for _, table := range d.Tables {
		table.Unit.PatientShare = newer.PatientShare
	}
	return nil
}
