package catalog

import (
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

// Every node keeps every schema in memory, for good. As with views, the node that proposes a change checks that there is room.

// schemaBytes estimates the memory of all schemas on a node that has both a copy of the catalog and a replica.
func (v *View) schemaBytes() (bytes int64) {
	const valueBytes, mappingBytes = 16, 128
	counted := map[*string]bool{}
	count := func(values []string) {
		if len(values) > 0 && !counted[&values[0]] { // equal lists are kept once
			counted[&values[0]], bytes = true, bytes+valueBytes*int64(len(values))
		}
	}
	countRevision := func(s *schema.Dataset) {
		for _, column := range s.Columns() {
			count(column.Values)
			bytes += mappingBytes * int64(len(column.Map)+len(column.Missing))
		}
		for _, lookup := range s.Lookups {
			for _, column := range lookup.Columns {
				count(column.Values)
			}
		}
	}
	for _, d := range v.AllDatasets() {
		bytes += int64(3*len(d.schemaJSON) + 2*len(d.schemaLog.created)) // the third is for the values' texts
		for _, patch := range d.schemaLog.patches {
			bytes += 2 * int64(len(patch))
		}
		countRevision(d.Schema)
		for _, r := range d.earlier {
			countRevision(r.schema)
		}
	}
	return bytes
}

// checkRoomForSchema refuses a new or updated schema that would take all of them past some memory, unless it adds little.
func (v *View) checkRoomForSchema(entry *catalogpb.Entry, mostBytes int64) error {
	const littleBytes = 64 << 10
	if mostBytes == 0 {
		return nil
	}
	trial := *v
	trial.datasets = slices.Clip(v.datasets) // or else Apply would append in place
	next, err := trial.Apply(entry)
	if err != nil {
		return nil //nolint:nilerr // the log judges it
	}
	if needed := next.schemaBytes(); needed > mostBytes && needed > v.schemaBytes()+littleBytes {
		return refuse(CodeBadSchema, "the schemas of all datasets would take %d MiB, and this node has %d MiB for them: "+
			"use shorter code lists and lookups, or ask the operator for nodes with more memory", needed>>20, mostBytes>>20)
	}
	return nil
}
