package schema

import (
	"bytes"
	"cmp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// dataset reads a schema file, which has either the settings of its one table, or tables.
func (p *parser) dataset(document *yaml.Node) *Dataset {
	top := p.fields(document, "the schema", "name cap unit", "day unlock columns patients key tables lookups size")
	several := top["tables"] != nil
	if several {
		p.fields(document, "a schema with tables", "name cap unit tables", "unlock lookups size")
	} else {
		p.fields(document, "the schema", "name cap unit day", "unlock columns patients key lookups size")
	}
	packed := Packed{
		Name: p.name(top["name"]), Cap: p.cap(top["cap"]), Unit: p.unit(top["unit"], several),
		Unlock: Unlock(cmp.Or(p.text(top["unlock"]), string(Paced))), Size: p.size(top["size"]),
	}
	if !several {
		only := p.table(top)
		only.Name, only.RowsPerDay = packed.Name, packed.Unit.RowsPerDay
		packed.Tables = append(packed.Tables, only)
	}
	for pair := range slices.Chunk(p.content(top["tables"], yaml.MappingNode, "a name and a declaration for each table"), 2) {
		what := "table " + pair[0].Value
		fields := p.fields(pair[1], what, "day rows_per_day", "columns unit patients key")
		table := p.table(fields)
		table.Name, table.RowsPerDay = p.name(pair[0]), p.integer(fields["rows_per_day"])
		table.UnitSource = p.text(p.fields(fields["unit"], "the unit of "+what, "source", "")["source"])
		packed.Tables = append(packed.Tables, table)
	}
	if len(packed.Tables) == 0 {
		p.fail(top["tables"], "tables is empty; declare at least one")
	}
	for pair := range slices.Chunk(p.content(top["lookups"], yaml.MappingNode, "a name and a declaration for each lookup"), 2) {
		packed.Lookups = append(packed.Lookups, p.lookup(pair[0], pair[1]))
	}
	dataset := packed.Unpack()
	dataset.NumberColumns()
	return dataset
}

func (p *parser) table(fields map[string]*yaml.Node) PackedTable {
	day := p.fields(fields["day"], "day", "column", "zone format source")
	table := PackedTable{
		Day:        Day{Column: p.name(day["column"]), Zone: cmp.Or(p.text(day["zone"]), "UTC"), Format: p.text(day["format"]), Source: p.text(day["source"])},
		PatientKey: p.text(p.fields(fields["patients"], "patients", "key", "")["key"]),
		Key:        p.name(fields["key"]),
		Columns:    []Column{},
	}
	for pair := range slices.Chunk(p.content(fields["columns"], yaml.MappingNode, "a name and a declaration for each column"), 2) {
		table.Columns = append(table.Columns, p.column(pair[0], pair[1]))
	}
	return table
}

func (p *parser) lookup(name, node *yaml.Node) *Lookup {
	fields := p.fields(node, "lookup "+name.Value, "file columns", "")
	lookup := &Lookup{Name: p.name(name)}
	for pair := range slices.Chunk(p.content(fields["columns"], yaml.MappingNode, "a name and a type for each column, such as {code: text}"), 2) {
		lookup.Columns = append(lookup.Columns, LookupColumn{Name: p.name(pair[0]), Type: Type(p.text(pair[1])), Values: []string{}})
	}
	if p.err != nil {
		return lookup
	}
	if err := lookup.validate(); err != nil {
		p.fail(name, "lookup %s: %v", name.Value, err)
		return lookup
	}
	var names []string
	for _, column := range lookup.Columns {
		names = append(names, column.Name)
	}
	text, err := p.readLookup(p.text(fields["file"]), names)
	if err == nil {
		err = lookup.readCSV(bytes.NewReader(text))
	}
	if err != nil {
		p.fail(name, "%s: %v", fields["file"].Value, err)
	}
	return lookup
}
