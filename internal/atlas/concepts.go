package atlas

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A conceptSet has the concepts of one selection that are not in another.
type conceptSet struct {
	name               string
	included, excluded selection
	step               string // once it is written
}

// A selection has some concepts, and also the source codes that map to some of those.
type selection struct{ own, mapped family }

// A family is some concepts, and the valid descendants of some of them.
type family struct{ concepts, ancestors []int64 }

func (f *family) add(concept int64, withDescendants bool) {
	if f.concepts = append(f.concepts, concept); withDescendants {
		f.ancestors = append(f.ancestors, concept)
	}
}

func (c *compiler) readConceptSets(definition *object) {
	c.conceptSets = map[int64]*conceptSet{}
	for _, o := range definition.list("ConceptSets") {
		set := &conceptSet{name: o.text("name")}
		for _, item := range o.object("expression").list("items") {
			concept, descends, side := conceptOf(item.required("concept")), item.flag("includeDescendants"), &set.included
			if item.flag("isExcluded") {
				side = &set.excluded
			}
			if side.own.add(concept, descends); item.flag("includeMapped") {
				side.mapped.add(concept, descends)
			}
		}
		if _, taken := c.conceptSets[o.id("id")]; taken {
			o.refuse("id", "is that of another concept set too")
		}
		c.conceptSets[o.id("id")] = set
	}
}

// conceptOf reads a concept's ID. Its other fields only repeat what the vocabulary says of it.
func conceptOf(o *object) int64 {
	if o.skip(o.names()...); !o.has("CONCEPT_ID") {
		o.refuse("CONCEPT_ID", "is missing")
	}
	return o.id("CONCEPT_ID")
}

func idList(ids []int64) string {
	const perLine = 12
	var lines []string
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ids))), perLine) {
		var texts []string
		for _, id := range some {
			texts = append(texts, strconv.FormatInt(id, 10))
		}
		lines = append(lines, strings.Join(texts, ", "))
	}
	return "(" + strings.Join(lines, ",\n  ") + ")"
}

func (f family) query() string {
	query := "SELECT concept_id FROM concept WHERE concept_id IN " + idList(f.concepts)
	if f.ancestors == nil {
		return query
	}
	return query + "\nUNION SELECT concept_id FROM concept_ancestor JOIN concept ON concept_id = descendant_concept_id\n" +
		"  WHERE invalid_reason IS NULL AND ancestor_concept_id IN " + idList(f.ancestors)
}

func (s selection) query() string {
	if s.mapped.concepts == nil {
		return s.own.query()
	}
	return s.own.query() + "\nUNION SELECT concept_id_1 FROM concept_relationship\n" +
		"  WHERE relationship_id = 'Maps to' AND invalid_reason IS NULL AND concept_id_2 IN (\n    " + indented(s.mapped.query(), 4) + ")"
}

// inConceptSet tests a column against the set whose ID is in a field. As in ATLAS, an ID that no set has stands for an empty one.
func (c *compiler) inConceptSet(column string, o *object, field string) string {
	id := o.id(field)
	set := c.conceptSets[id]
	if set == nil || set.included.own.concepts == nil {
		c.note("The concept set with the ID %d is missing or includes nothing, so no row is in it.", id)
		return "FALSE"
	}
	if set.step == "" {
		c.checkVocabulary(o, field, set.included)
		c.checkVocabulary(o, field, set.excluded)
		query := set.included.query()
		if set.excluded.own.concepts != nil {
			query += "\nEXCEPT (\n  " + indented(set.excluded.query(), 2) + ")"
		}
		set.step = c.steps.add(strings.ReplaceAll(fmt.Sprint("concept_set_", id), "-", "minus_"), set.name, query)
	}
	return fmt.Sprintf("%s IN (SELECT concept_id FROM %s)", column, set.step)
}

// checkVocabulary refuses a field whose selection needs a table of the vocabulary that was not given.
func (c *compiler) checkVocabulary(o *object, field string, s selection) {
	switch given := c.dataset.Vocabulary; {
	case given == nil:
	case s.own.ancestors != nil && given.Ancestors == 0:
		o.refuse(field, "includes descendants, which needs the table concept_ancestor, and %s has none", c.dataset.Name)
	case s.mapped.concepts != nil && given.Relationships == 0:
		o.refuse(field, "includes mapped codes, which needs the table concept_relationship, and %s has none", c.dataset.Name)
	case s.own.ancestors != nil && !given.Has("concept", "invalid_reason"):
		o.refuse(field, "includes descendants, which needs the column invalid_reason of concept, and %s has none", c.dataset.Name)
	case s.mapped.concepts != nil && !given.Has("concept_relationship", "invalid_reason"):
		o.refuse(field, "includes mapped codes, which needs the column invalid_reason of concept_relationship, and %s has none", c.dataset.Name)
	}
}

// amongConcepts tests a column against the list of concepts in a field, and against the concept set in the field's twin, whose name ends in CS.
func (c *compiler) amongConcepts(column string, o *object, field string, excludes bool) (tests []string) {
	var ids []int64
	for _, concept := range o.list(field) {
		ids = append(ids, conceptOf(concept))
	}
	if ids != nil {
		tests = append(tests, column+when(excludes, " NOT")+" IN "+idList(ids))
	}
	if !o.has(field + "CS") {
		return tests
	}
	chosen := o.required(field + "CS")
	if excludes = chosen.flag("IsExclusion"); !chosen.has("CodesetId") { // which asks for any concept, or for none
		return append(tests, column+" IS"+when(!excludes, " NOT")+" NULL")
	}
	return append(tests, when(excludes, "NOT ")+c.inConceptSet(column, chosen, "CodesetId"))
}
