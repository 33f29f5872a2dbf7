package catalog

import (
	"math"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/schema"
)

// A column's rule would guard nothing if its values could be read under another name, or through a job's range.
// So it also binds those parts of the dataset. journal/access.md has the argument.

// extendRules works out Extensions, and drops each rule for everyone that lifts none.
func (d *Dataset) extendRules() {
	d.Extensions = nil
	if len(d.Rules) == 0 {
		return
	}
	readings, lifting := schema.ReadingsOf(d.RevisionsUpTo(math.MaxUint64)), map[schema.Part]bool{}
	for _, rule := range d.Rules {
		if rule.Everyone || rule.Column == "" {
			continue
		}
		extendTo := func(part schema.Part) {
			extended := rule
			extended.Table, extended.Column = part.Table, part.Column
			d.Extensions = append(d.Extensions, apitypes.Extension{Rule: extended, From: rule.Table + "." + rule.Column})
		}
		if d.Schema.ShowsInRanges(partOf(rule)) {
			extendTo(schema.Part{Table: rule.Table})
		}
		copies := readings.CopiesOf(partOf(rule))
		for _, table := range d.Schema.Tables {
			for _, column := range table.Columns {
				part := schema.Part{Table: table.Name, Column: column.Name}
				switch {
				case !copies[part]:
				case slices.ContainsFunc(d.Rules, func(own Rule) bool { return partOf(own) == part }):
					lifting[part] = true
				default:
					extendTo(part)
				}
			}
		}
	}
	d.Rules = slices.DeleteFunc(slices.Clone(d.Rules), func(rule Rule) bool { return rule.Everyone && !lifting[partOf(rule)] })
}

// AsShardsKnow returns a dataset under the rules that can cancel a job. Those lack Extensions
// until every node is upgraded, since all replicas must agree on standings.
func (v *View) AsShardsKnow(dataset *Dataset) *Dataset {
	if v.Allows(Release050) {
		return dataset
	}
	plain := *dataset
	plain.Extensions = nil
	return &plain
}

func partOf(rule Rule) schema.Part { return schema.Part{Table: rule.Table, Column: rule.Column} }
