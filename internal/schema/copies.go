package schema

import "slices"

// A header is a column of a table's own file, or of the patient file if table is empty.
type header struct {
	table, name string
	ofPatients  bool // the file has one row for each patient
}

// mayBe reports whether two headers can be of one file. That of a table of patients may also be given as the patient file.
func (h header) mayBe(other header) bool {
	return h.name == other.name && (h.table == other.table || h.ofPatients && other.ofPatients && (h.table == "" || other.table == ""))
}

// headersOf returns what a column is read from, apart from the row's dates, which a job's range shows anyway.
func (s *Schema) headersOf(c *Column) (headers []header) {
	for _, source := range c.Sources() {
		if name, found := PatientHeader(source); found {
			headers = append(headers, header{"", Identifier(name), true})
		} else if !s.datesRows(source) {
			headers = append(headers, header{s.Name, Identifier(source), s.IsUndated()})
		}
	}
	return headers
}

// datesRows reports whether a source is that of the table's day, or of the start or the end of its spans.
func (s *Schema) datesRows(source string) bool {
	return s.HasEvents() && s.IsDayHeader(source) || slices.ContainsFunc(s.Columns, func(c Column) bool {
		return (c.Name == s.Day.Span.Start || c.Name == s.Day.Span.End) && Identifier(c.Sources()[0]) == Identifier(source)
	})
}

// ShowsInRanges reports whether a column has nothing but the dates by which a job's range picks rows.
func (d *Dataset) ShowsInRanges(column Part) bool {
	table := d.Table(column.Table)
	if table == nil {
		return false
	}
	at := table.Index(column.Column)
	return at >= 0 && table.headersOf(&table.Columns[at]) == nil
}

// Readings has each way in which each column of a dataset has been read from files. Stored rows may come from any of them.
type Readings map[Part][][]header

// ReadingsOf collects the readings of all of a dataset's revisions.
func ReadingsOf(revisions []*Dataset) Readings {
	readings := Readings{}
	for _, revision := range revisions {
		for _, table := range revision.Tables {
			for i := range table.Columns {
				column, headers := Part{table.Name, table.Columns[i].Name}, table.headersOf(&table.Columns[i])
				if headers != nil && !slices.ContainsFunc(readings[column], func(known []header) bool { return slices.Equal(known, headers) }) {
					readings[column] = append(readings[column], headers)
				}
			}
		}
	}
	return readings
}

// CopiesOf returns a column's copies, and theirs in turn, since a copy may have followed a header through a change of its name.
func (r Readings) CopiesOf(original Part) map[Part]bool {
	copies := map[Part]bool{}
	for found := []Part{original}; len(found) > 0; found = found[1:] {
		for column := range r {
			if column != original && !copies[column] && r.isCopy(column, found[0]) {
				copies[column], found = true, append(found, column)
			}
		}
	}
	return copies
}

// isCopy reports whether a column has been read from all the headers that another has been read from.
func (r Readings) isCopy(column, original Part) bool {
	for _, own := range r[column] {
		for _, originals := range r[original] {
			if !slices.ContainsFunc(originals, func(h header) bool { return !slices.ContainsFunc(own, h.mayBe) }) {
				return true
			}
		}
	}
	return false
}
