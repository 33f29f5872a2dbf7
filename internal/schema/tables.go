package schema

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"
)

// dataset reads a schema file, which has either the settings of its one table, or tables.
func (p *parser) dataset(document *yaml.Node) *Dataset {
	top := p.fields(document, "the schema", "name cap unit", "day unlock columns patients key files tables lookups vocabulary size")
	several := top["tables"] != nil
	if several {
		p.fields(document, "a schema with tables", "name cap unit tables", "unlock lookups vocabulary size")
	} else {
		p.fields(document, "the schema", "name cap unit day", "unlock columns patients key files lookups vocabulary size")
	}
	packed := Packed{
		Name: p.name(top["name"]), Cap: p.cap(top["cap"]), Unit: p.unit(top["unit"], several),
		Unlock: Unlock(cmp.Or(p.text(top["unlock"]), string(Paced))), Size: p.size(top["size"]), Vocabulary: p.vocabulary(top["vocabulary"]),
	}
	if !several {
		only := p.table(top)
		only.Name, only.RowsPerDay = packed.Name, packed.Unit.RowsPerDay
		only.RowLimits = p.rowLimits(p.fields(top["unit"], "unit", "", unitSettings+" column rows_per_day "+rowLimitSettings))
		packed.Tables = append(packed.Tables, only)
	}
	for pair := range slices.Chunk(p.content(top["tables"], yaml.MappingNode, "a name and a declaration for each table"), 2) {
		what := "table " + pair[0].Value
		table, fields := p.tableOfAnyKind(pair[1], what)
		table.Name = p.name(pair[0])
		table.UnitSource = p.text(p.fields(fields["unit"], "the unit of "+what, "source", "")["source"])
		packed.Tables = append(packed.Tables, table)
	}
	packed.settleKinds()
	if len(packed.Tables) == 0 {
		p.fail(top["tables"], "tables is empty; declare at least one")
	}
	for pair := range slices.Chunk(p.content(top["lookups"], yaml.MappingNode, "a name and a declaration for each lookup"), 2) {
		packed.Lookups = append(packed.Lookups, p.lookup(pair[0], pair[1], packed.Tables))
	}
	dataset := packed.Unpack()
	dataset.NumberColumns()
	return dataset
}

// tableOfAnyKind reads a table of events, of patients or of spans.
func (p *parser) tableOfAnyKind(node *yaml.Node, what string) (table PackedTable, fields map[string]*yaml.Node) {
	switch fields = p.fields(node, what, "", "day rows_per_day one_row_per span columns unit patients key files "+rowLimitSettings); {
	case fields["one_row_per"] != nil:
		p.fields(node, what+", which has one row for each patient,", "one_row_per", "columns unit files")
		if p.text(fields["one_row_per"]) != "patient" {
			p.fail(fields["one_row_per"], "write one_row_per: patient")
		}
		table = p.table(fields)
		table.RowsPerDay = 1
	case fields["span"] != nil:
		p.fields(node, what+", which has spans,", "span rows_per_year columns", "unit patients key files")
		ends := p.fields(fields["span"], "span", "start end", "overlap")
		table = p.table(fields)
		table.RowsPerDay, table.Day.Span = p.integer(fields["rows_per_year"]), Span{Start: p.name(ends["start"]), End: p.name(ends["end"])}
		table.Day.Span.Disjoint = ends["overlap"] != nil && !p.boolean(ends["overlap"], "overlap")
	default:
		p.fields(node, what, "day rows_per_day", "columns unit patients key files "+rowLimitSettings)
		table = p.table(fields)
		table.RowLimits = p.rowLimits(fields)
		if table.RowsPerDay = p.integer(fields["rows_per_day"]); !table.hasEvents() {
			p.fail(node, "%s needs the name of its day's column", what)
		}
	}
	return table, fields
}

func (t PackedTable) hasEvents() bool { return t.Day.Column != "" }

// settleKinds gives the tables without a day the zone of the first with one, and makes room for spans in the limit on days.
func (p *Packed) settleKinds() {
	first := slices.IndexFunc(p.Tables, PackedTable.hasEvents)
	for i, table := range p.Tables {
		if !table.hasEvents() && first >= 0 {
			p.Tables[i].Day.Zone = p.Tables[first].Day.Zone
		}
		if table.Day.Span != (Span{}) && !p.Unit.KeepsNewYears {
			p.Unit = p.Unit.withNewYears()
		}
	}
}

func (p *parser) table(fields map[string]*yaml.Node) PackedTable {
	day := p.fields(fields["day"], "day", "column", "zone format source")
	table := PackedTable{
		Day:        Day{Column: p.name(day["column"]), Zone: cmp.Or(p.text(day["zone"]), "UTC"), Format: p.text(day["format"]), Source: p.text(day["source"])},
		PatientKey: p.text(p.fields(fields["patients"], "patients", "key", "")["key"]),
		Columns:    []Column{},
		Files:      p.files(fields["files"]),
	}
	if key := p.names(fields["key"]); len(key) == 1 {
		table.Key = key[0]
	} else {
		table.KeyColumns = key
	}
	for pair := range slices.Chunk(p.content(fields["columns"], yaml.MappingNode, "a name and a declaration for each column"), 2) {
		table.Columns = append(table.Columns, p.column(pair[0], pair[1]))
	}
	return table
}

func (p *parser) lookup(name, node *yaml.Node, tables []PackedTable) *Lookup {
	fields := p.fields(node, "lookup "+name.Value, "file columns", "quotes multiline encoding decimal_mark format missing")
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
	file := LookupFile{
		Columns: lookup.Columns, Quotes: p.text(fields["quotes"]), Multiline: p.boolean(fields["multiline"], "multiline"),
		Encoding: p.text(fields["encoding"]), DecimalMark: p.text(fields["decimal_mark"]), Format: p.text(fields["format"]), Zone: time.UTC,
	}
	if fields["missing"] != nil {
		file.Missing = append([]string{""}, p.texts(fields["missing"])...)
	}
	for _, table := range slices.Backward(tables) {
		if zone, err := table.Day.location(); err == nil && table.Day.Zone != "" { // validation names one that is unknown
			file.Zone = zone
		}
	}
	if !slices.Contains([]string{"", "backslash", "none"}, file.Quotes) || !slices.Contains([]string{"", "point", "comma"}, file.DecimalMark) {
		p.fail(name, "lookup %s: quotes is backslash or none, and decimal_mark is point or comma", name.Value)
	}
	text, err := p.readLookup(p.text(fields["file"]), file)
	if err == nil {
		err = lookup.readCSV(bytes.NewReader(text))
	}
	if err != nil {
		p.fail(name, "%s: %v", fields["file"].Value, err)
	}
	return lookup
}
