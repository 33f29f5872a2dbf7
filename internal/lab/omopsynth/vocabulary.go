package omopsynth

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"ration/internal/day"
)

// Each domain has a root, chapters below that, and families below those. A family has a head, such as an ingredient, groups, and leaves.
// Some heads are in two chapters and some leaves in two groups, but no concept is in two families. So the study's concepts, which are
// heads, have no descendant in common with each other or with those of ordinary care.

type domain int

const (
	conditions domain = iota
	drugs
	procedures
	measurements
	observations
	devices
	domainCount
)

var (
	domainNames  = [domainCount]string{"Condition", "Drug", "Procedure", "Measurement", "Observation", "Device"}
	domainShares = [domainCount]float64{0.4, 0.3, 0.15, 0.05, 0.08, 0.02}
	// studyFamilies counts the first families of a domain, which only the study uses.
	studyFamilies = [domainCount]int{conditions: Diseases + Outcomes, drugs: 2}
)

// The slots of a family. Every fourth leaf has a source's concept that maps to it. A chapter is kept in its first family, as the root is.
const (
	headSlot, firstGroup, firstLeaf, firstSource, chapterSlot, rootSlot, slots = 0, 1, 8, 64, 78, 79, 80

	groups, leaves, leavesPerSource, familiesPerChapter = firstLeaf - firstGroup, firstSource - firstLeaf, 4, 16
)

type concept struct {
	domain       domain
	family, slot int
}

func diseaseFamily(disease int) concept { return concept{conditions, disease, headSlot} }

func outcomeFamily(outcome int) concept { return concept{conditions, Diseases + outcome, headSlot} }

func studyDrug(isTarget bool) concept {
	if isTarget {
		return concept{drugs, 0, headSlot}
	}
	return concept{drugs, 1, headSlot}
}

func (c concept) at(slot int) concept { return concept{c.domain, c.family, slot} }

func (c concept) number() int64 {
	return int64((c.family*int(domainCount)+int(c.domain))*slots + c.slot)
}

func conceptOf(number int64) concept {
	return concept{domain(number / slots % int64(domainCount)), int(number / slots / int64(domainCount)), int(number % slots)}
}

// id scatters the concepts above the model's own, in the same way for every seed and size. The factor is odd, so no two get one ID.
func (c concept) id() int64 { return 100_000_000 + (c.number()+1)*663_608_943%(1<<30) }

// sourceID returns that of the source's concept for a leaf, or 0.
func (c concept) sourceID() int64 {
	if c.slot < firstLeaf || c.slot%leavesPerSource != 0 {
		return 0
	}
	return c.at(firstSource + (c.slot-firstLeaf)/leavesPerSource).id()
}

func (c concept) isSource() bool { return c.slot >= firstSource && c.slot < chapterSlot }

func (c concept) name() string {
	family := fmt.Sprintf("%s %d", domainNames[c.domain], c.family+1)
	switch {
	case c.slot == rootSlot:
		return "Any " + domainNames[c.domain]
	case c.slot == chapterSlot:
		return fmt.Sprintf("%s chapter %d", domainNames[c.domain], c.family/familiesPerChapter+1)
	case c.family >= studyFamilies[c.domain]:
	case c.domain == drugs:
		family = []string{"Target drug", "Comparator drug"}[c.family]
	case c.family < Diseases:
		family = fmt.Sprint("Disease ", c.family+1)
	default:
		family = fmt.Sprint("Outcome ", c.family-Diseases+1)
	}
	if c.slot == headSlot {
		return family
	}
	return fmt.Sprintf("%s %s %d", family, c.class(), c.slot)
}

func (c concept) class() string {
	switch {
	case c.slot >= chapterSlot:
		return "Chapter"
	case c.isSource():
		return "Code"
	case c.slot >= firstLeaf:
		return "Form"
	case c.slot >= firstGroup:
		return "Group"
	case c.domain == drugs:
		return "Ingredient"
	}
	return "Family"
}

// A vocabulary has the number of each domain's families.
type vocabulary [domainCount]int

func newVocabulary(concepts int) (v vocabulary) {
	for domain, share := range domainShares {
		v[domain] = int(math.Ceil(share * float64(concepts) / chapterSlot))
	}
	return v
}

// parents returns one or two, or none for a root or a source's concept.
func (v *vocabulary) parents(c concept) []concept {
	var first, second concept
	switch draw := int(mix(uint64(c.number())) >> 33); {
	case c.slot == rootSlot || c.isSource():
		return nil
	case c.slot == chapterSlot:
		return []concept{{c.domain, 0, rootSlot}}
	case c.slot == headSlot:
		first = concept{c.domain, c.family / familiesPerChapter * familiesPerChapter, chapterSlot}
		second = concept{c.domain, draw % v[c.domain] / familiesPerChapter * familiesPerChapter, chapterSlot}
	case c.slot < firstLeaf:
		return []concept{c.at(headSlot)}
	default:
		first, second = c.at(firstGroup+c.slot%groups), c.at(firstGroup+draw%groups)
	}
	return slices.Compact([]concept{first, second})
}

// ordinary draws a leaf that the study doesn't use. A few families, and a few leaves of each, are far more common than the rest.
func (v *vocabulary) ordinary(r random, of domain) concept {
	return r.leaf(concept{domain: of, family: studyFamilies[of] + r.zipf(v[of]-studyFamilies[of])})
}

func (r random) leaf(family concept) concept { return family.at(firstLeaf + r.zipf(leaves)) }

// zipf returns a rank below count, with a chance of about 1/(rank+1).
func (r random) zipf(count int) int {
	return min(int(math.Exp(r.Float64()*math.Log(float64(count+1))))-1, count-1)
}

// The model's own concepts that the rows need.
const (
	male, female                     = 8507, 8532
	inpatient, outpatient, emergency = 9201, 9202, 9203
	fromRecord                       = 32817
	milligramsPerDecilitre           = 8840
)

// standard concepts have negative numbers, from -1 on.
var standard = []struct {
	id           int64
	name, domain string
}{
	{0, "No matching concept", "Metadata"}, {male, "MALE", "Gender"}, {female, "FEMALE", "Gender"},
	{8527, "White", "Race"}, {8516, "Black or African American", "Race"}, {8515, "Asian", "Race"},
	{38003563, "Hispanic or Latino", "Ethnicity"}, {38003564, "Not Hispanic or Latino", "Ethnicity"},
	{inpatient, "Inpatient Visit", "Visit"}, {outpatient, "Outpatient Visit", "Visit"}, {emergency, "Emergency Room Visit", "Visit"},
	{fromRecord, "EHR", "Type Concept"}, {milligramsPerDecilitre, "milligram per deciliter", "Unit"},
}

// describing returns a column of text about the concept whose number is in its cell.
func describing(name string, ofStandard func(position int) string, ofInvented func(concept) string) column {
	return column{name: name, kind: textKind, text: func(number int64) string {
		if number < 0 {
			return ofStandard(int(-number - 1))
		}
		return ofInvented(conceptOf(number))
	}}
}

func oneOf(name string, texts ...string) column {
	return column{name: name, kind: textKind, text: func(position int64) string { return texts[position] }}
}

const (
	conceptTable = iota
	ancestorTable
	relationshipTable
)

var validity = append(columns("valid_start_date valid_end_date"), oneOf("invalid_reason"))

var vocabularyTables = []layout{
	conceptTable: {"concept", slices.Concat(columns("concept_id"), []column{
		describing("concept_name", func(at int) string { return standard[at].name }, concept.name),
		describing("domain_id", func(at int) string { return standard[at].domain }, func(c concept) string { return domainNames[c.domain] }),
		oneOf("vocabulary_id", "OMOP", "Invented", "Invented source"),
		describing("concept_class_id", func(at int) string { return standard[at].domain }, concept.class),
		oneOf("standard_concept", "S"),
		{name: "concept_code", kind: textKind, text: func(id int64) string { return "C" + strconv.FormatInt(id, 10) }},
	}, validity)},
	ancestorTable:     {"concept_ancestor", columns("ancestor_concept_id descendant_concept_id min_levels_of_separation max_levels_of_separation")},
	relationshipTable: {"concept_relationship", slices.Concat(columns("concept_id_1 concept_id_2"), []column{oneOf("relationship_id", "Maps to", "Mapped from")}, validity)},
}

var validFrom, validTo = int64(day.Date(1970, 1, 1)), int64(day.Date(2099, 12, 31))

// batches returns the steps that generate the vocabulary's tables.
func (v *vocabulary) batches() []func() tables {
	const batchFamilies = 2000
	all := []func() tables{func() tables {
		rows := newTables(vocabularyTables)
		for at, c := range standard {
			number, isStandard := int64(-at-1), int64(0)
			if c.id == 0 {
				isStandard = null
			} else {
				rows[ancestorTable].add(c.id, c.id, 0, 0)
			}
			rows[conceptTable].add(c.id, number, number, 0, number, isStandard, c.id, validFrom, validTo, null)
		}
		return rows
	}}
	for of, families := range v {
		for first := 0; first < families; first += batchFamilies {
			all = append(all, func() tables {
				rows := newTables(vocabularyTables)
				for family := first; family < min(first+batchFamilies, families); family++ {
					for slot := range slots {
						v.add(rows, concept{domain(of), family, slot})
					}
				}
				return rows
			})
		}
	}
	return all
}

func (v *vocabulary) add(rows tables, c concept) {
	id, number := c.id(), c.number()
	switch {
	case c.slot == rootSlot && c.family > 0, c.slot == chapterSlot && c.family%familiesPerChapter > 0:
		return
	case c.isSource():
		rows[conceptTable].add(id, number, number, 2, number, null, id, validFrom, validTo, null)
		return
	}
	rows[conceptTable].add(id, number, number, 1, number, 0, id, validFrom, validTo, null)
	for _, from := range []int64{id, c.sourceID()} {
		if from != 0 {
			rows[relationshipTable].add(from, id, 0, validFrom, validTo, null)
			rows[relationshipTable].add(id, from, 1, validFrom, validTo, null)
		}
	}
	// Every path to an ancestor is as long as any other.
	for level, ancestors := int64(0), []concept{c}; len(ancestors) > 0; level++ {
		var above []concept
		for _, ancestor := range ancestors {
			rows[ancestorTable].add(ancestor.id(), id, level, level)
			for _, parent := range v.parents(ancestor) {
				if !slices.Contains(above, parent) {
					above = append(above, parent)
				}
			}
		}
		ancestors = above
	}
}
