// Package omopsynth invents an OMOP database of version 5.4, with a study of two drugs planted in it.
//
// A patient follows from the seed, the days and their number alone. So the rows don't depend on the
// number of cores, the format or the parts, and Cohort gives a database's study without writing it.
package omopsynth

import (
	"fmt"
	"iter"
	"math/rand/v2"

	"ration/internal/day"
)

// Limits on a Spec, and the values that its zeros stand for.
const (
	MaxDays     = 50_000
	MaxPatients = 1_000_000_000
	MaxConcepts = 20_000_000

	DefaultConcepts  = 20_000 // which is also the least
	DefaultUserShare = 0.2
)

// A Spec says which database to generate.
type Spec struct {
	Days     day.Range
	Patients int
	Seed     uint64
	// Rows is about how many all parts have in the tables about patients. With 0, a patient has about 25 for each observed year.
	Rows     int
	Concepts int // about how many the vocabulary has
	// UserShare is the part of the patients who are in the study.
	UserShare float64
	// The patients are dealt out to Parts parts, and Part counts from 0. With no Parts, there is one.
	Part, Parts int
}

// A Database produces the rows of one Spec. It is safe for concurrent use.
type Database struct {
	spec       Spec
	vocabulary vocabulary
	// care multiplies everybody's visits, apart from those that the study needs.
	care           float64
	rowsPerPatient float64 // about
}

// New checks a spec.
func New(spec Spec) (*Database, error) {
	if spec.Parts = max(spec.Parts, 1); spec.Concepts == 0 {
		spec.Concepts = DefaultConcepts
	}
	if spec.UserShare == 0 {
		spec.UserShare = DefaultUserShare
	}
	switch {
	case spec.Days.Len() <= WashoutDays+1 || spec.Days.Len() > MaxDays:
		return nil, fmt.Errorf("can't generate %d days; ask for %d to %d, since the study looks back a year", spec.Days.Len(), WashoutDays+2, MaxDays)
	case spec.Patients < 1 || spec.Patients > MaxPatients:
		return nil, fmt.Errorf("can't generate %d patients; ask for 1 to %d", spec.Patients, MaxPatients)
	case spec.Concepts < DefaultConcepts || spec.Concepts > MaxConcepts:
		return nil, fmt.Errorf("can't generate %d concepts; ask for %d to %d", spec.Concepts, DefaultConcepts, MaxConcepts)
	case !(spec.UserShare > 0 && spec.UserShare <= 1):
		return nil, fmt.Errorf("the share of new users is %v; give one above 0 and up to 1", spec.UserShare)
	case spec.Part < 0 || spec.Part >= spec.Parts:
		return nil, fmt.Errorf("there is no such part; ask for one of the %d", spec.Parts)
	}
	d := &Database{spec: spec, vocabulary: newVocabulary(spec.Concepts), care: 1}
	if d.rowsPerPatient = d.pilot(1); spec.Rows == 0 {
		return d, nil
	}
	const mostCare = 4 // beyond which ordinary patients have more days than a schema keeps
	least, wanted := d.pilot(0), float64(spec.Rows)/float64(spec.Patients)
	perCare := d.rowsPerPatient - least
	if d.care, d.rowsPerPatient = (wanted-least)/perCare, wanted; !(d.care >= 0 && d.care <= mostCare) {
		return nil, fmt.Errorf("can't generate %d rows; so many patients and days have from %.0f to %.0f",
			spec.Rows, least*float64(spec.Patients)+1, (least+mostCare*perCare)*float64(spec.Patients)-1)
	}
	return d, nil
}

// pilot returns the mean rows of the first patients, with some amount of care.
func (d *Database) pilot(care float64) float64 {
	const pilotPatientDays = 40_000_000
	trial, patients, rows := *d, min(d.spec.Patients, pilotPatientDays/d.spec.Days.Len()), 0
	trial.care = care
	p := newPatient(&trial)
	for number := range patients {
		p.generate(number)
		rows += p.rows.count()
		p.rows.reset()
	}
	return float64(rows) / float64(patients)
}

// Rows returns about how many rows the part has in the tables about patients.
func (d *Database) Rows() int {
	first, end := d.part()
	return int(d.rowsPerPatient * float64(end-first))
}

// part returns the numbers of the part's patients. They are consecutive, since a load would take every tenth ID for rounded.
func (d *Database) part() (first, end int) {
	return d.spec.Patients * d.spec.Part / d.spec.Parts, d.spec.Patients * (d.spec.Part + 1) / d.spec.Parts
}

// Cohort yields the study's members in the database with a seed and days, and every patient a member, without end. With any other
// share of users, the members are some of these. A Member is valid until the next. The days are as a Spec requires.
func Cohort(seed uint64, days day.Range) iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		var member Member
		for random, number := newRandom(), 0; ; number++ {
			if member.draw(random, seed, number, days); !yield(&member) {
				return
			}
		}
	}
}

// isMember reports whether a patient is in the study.
func (d *Database) isMember(number int) bool {
	return float64(mix(mix(d.spec.Seed)+uint64(number))>>11)/(1<<53) < d.spec.UserShare
}

// A random is a stream that starts again for each patient and purpose.
type random struct {
	*rand.Rand
	stream *rand.PCG
}

// The purposes.
const (
	forStudy = iota + 1
	forLife
	forCare
)

func newRandom() random {
	stream := new(rand.PCG)
	return random{rand.New(stream), stream}
}

func (r random) start(seed uint64, number int, purpose uint64) {
	r.stream.Seed(mix(mix(seed)^purpose), mix(uint64(number)+mix(seed+purpose)))
}

func (r random) chance(of float64) bool { return r.Float64() < of }

// wait returns the days until an event that happens at a rate a year, which are at least 1.
func (r random) wait(yearlyRate float64) day.Day {
	return 1 + day.Day(min(r.ExpFloat64()*daysInYear/yearlyRate, 10*MaxDays))
}

func (r random) dayIn(days day.Range) day.Day { return days.First + day.Day(r.IntN(days.Len())) }

const daysInYear = 365.25

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
