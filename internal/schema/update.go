package schema

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Updated returns the dataset that d becomes when it takes a newer schema file, which is valid.
//
// Stored rows and the ledger know values, columns and tables by their positions. So whatever the
// file adds goes at the end, wherever the file lists it, and a value that the file has dropped stays.
// Lookups, the size, and the settings that say how files are read, become the file's.
func (d *Dataset) Updated(file *Dataset) (*Dataset, error) {
	was, now := d.Unit.Stated(), file.Unit.Stated()
	switch {
	case d.Cap.Epsilon != file.Cap.Epsilon || d.Cap.Delta != file.Cap.Delta || d.Cap.Epsilon == 0 && d.Cap.Rho != file.Cap.Rho:
		return nil, errors.New("the cap can't be changed; put back the one that the dataset has")
	case was.Column != now.Column || was.DaysPerYear != now.DaysPerYear || was.Burst != now.Burst:
		return nil, fmt.Errorf("the unit and its limits can't be changed; the dataset protects a %v", was)
	case was.IDForm != now.IDForm:
		return nil, fmt.Errorf("id_form can't be changed by an update; the dataset's is %q", was.IDForm)
	}
	next := d.clone()
	if err := next.raiseShare(now); err != nil {
		return nil, err
	}
	next.Vocabulary = file.Vocabulary
	next.Unit.Source, next.Lookups, next.Size = now.Source, file.Lookups, file.Size
	for _, table := range next.Tables {
		newer := file.Table(table.Name)
		if newer == nil {
			return nil, fmt.Errorf("the file lacks the table %s, and a table can't be removed; put it back", table.Name)
		}
		if err := next.updateTable(table, newer); err != nil {
			return nil, fmt.Errorf("table %s: %w", table.Name, err)
		}
		if !table.KnowsRowsAs(d.Tables[table.Position]) {
			table.Moves = MayMoveRows
		}
	}
	for _, name := range file.MovesNoRows {
		if d.Table(name) == nil {
			return nil, fmt.Errorf("--moves-no-rows takes the name of a table, and %s has none called %q", d.Name, name)
		}
		table := next.Table(name)
		if table.Moves = MovesNoRows; table.KnowsRowsAs(d.Table(name)) {
			table.Moves = NeverMovedRows
		}
	}
	for _, newer := range file.Tables {
		if d.Table(newer.Name) == nil {
			added := next.add(*newer)
			added.Columns = []Column{}
			for _, column := range newer.Columns {
				next.addColumn(added, column)
			}
		}
	}
	return next, errors.Join(next.Validate(), next.CheckSize())
}

func (d *Dataset) updateTable(table, newer *Schema) error {
	switch {
	case table.Day.Span != newer.Day.Span || table.HasEvents() != newer.HasEvents():
		return fmt.Errorf("its kind and its span can't be changed; it keeps %s", table.DescribeRows())
	case table.Unit.RowsPerDay != newer.Unit.RowsPerDay:
		return fmt.Errorf("rows_per_day can't be changed; the dataset's is %d", table.Unit.RowsPerDay)
	case table.RowLimits != newer.RowLimits:
		return fmt.Errorf("rows_per_year, rows_per_patient and slots_per_day can't be changed; the dataset's are %d, %d and %d, where 0 is left out",
			table.RowsPerYear, table.RowsPerPatient, table.SlotsPerDay)
	case table.Day.Column != newer.Day.Column || table.HasEvents() && table.Day.Zone != newer.Day.Zone:
		return fmt.Errorf("the day's column and zone can't be changed; the dataset's are %s and %s", table.Day.Column, table.Day.Zone)
	case !slices.Equal(table.KeyNames(), newer.KeyNames()):
		return fmt.Errorf("the key can't be changed; the dataset's is %q", table.DescribeKey())
	}
	zone := table.Day.Zone // without a day, a table has it from whichever other came first in the file
	table.Unit.Source, table.Day, table.PatientKey = newer.Unit.Source, newer.Day, newer.PatientKey
	table.Day.Zone, table.Files = zone, newer.Files
	for i := range table.Columns {
		column := &table.Columns[i]
		at := newer.Index(column.Name)
		if at < 0 {
			return fmt.Errorf("the file lacks the column %s, and a column can't be removed; put it back", column.Name)
		}
		if err := column.update(newer.Columns[at], d.Unit.IDRules); err != nil {
			return fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	for _, column := range newer.Columns {
		if table.Index(column.Name) >= 0 {
			continue
		}
		if !column.Nullable {
			return fmt.Errorf("column %s is new, so the stored rows have no value in it; give it nullable: true", column.Name)
		}
		column.Optional = true
		d.addColumn(table, column)
	}
	return nil
}

func (d *Dataset) addColumn(table *Schema, column Column) {
	table.Columns = append(table.Columns, column)
	table.number(len(table.Columns)-1, uint32(d.ColumnCount()))
}

func (c *Column) update(newer Column, rules IDRules) error {
	if c.Type != newer.Type || c.Min != newer.Min || c.Max != newer.Max || c.Places != newer.Places {
		return errors.New("its type, bounds and places can't be changed; add a column of another name with the same source")
	}
	if c.Nullable && c.declaresNulls() { // which may be all that made it nullable
		newer.Nullable = true
	}
	if c.Nullable && !newer.Nullable {
		return errors.New("stored rows may have no value in it; keep nullable: true")
	}
	if c.Shared && !newer.Shared {
		return errors.New("stored rows of several patients may have the same value in it; keep shared: true")
	}
	if newer.IgnoresCase(rules) {
		if err := c.checkCaseIsKept(&newer); err != nil {
			return err
		}
	}
	stored := c.Coder()
	added := slices.DeleteFunc(slices.Clone(newer.Values), func(value string) bool {
		_, has := stored(value)
		return has
	})
	newer.Number, newer.Optional, newer.Values = c.Number, c.Optional, append(slices.Clip(c.Values), added...)
	*c = newer
	return nil
}

// checkCaseIsKept refuses a list that has a stored value only in another case. The stored one
// would stay, so loads would split between the two what the file says is one value.
func (c *Column) checkCaseIsKept(newer *Column) error {
	listed, byLowerCase := newer.Coder(), map[string]string{}
	for _, value := range newer.Values {
		byLowerCase[strings.ToLower(value)] = value
	}
	for _, value := range c.Values {
		_, isListed := listed(value)
		if respelled, found := byLowerCase[strings.ToLower(value)]; found && !isListed {
			return fmt.Errorf("the dataset has the value %q, which can't be respelled as %q; keep %[1]q in the list, since it matches in any case", value, respelled)
		}
	}
	return nil
}

// IgnoresCase reports whether a category's values match in any case. Datasets of releases
// 0.1 and 0.2 had no such setting, and were promised that.
func (c *Column) IgnoresCase(rules IDRules) bool { return c.IgnoreCase || rules < OneFormIDRules }

// declaresNulls reports whether a column names texts that become NULL.
func (c *Column) declaresNulls() bool {
	return len(c.Missing) > 0 || c.Other != nil && *c.Other == "" || slices.Contains(slices.Collect(maps.Values(c.Map)), "")
}

// IsReadAs reports whether two revisions of a column make the same of each field of a file, apart from the codes that one lacks.
func (c *Column) IsReadAs(other *Column) bool {
	return c.Source == other.Source && c.Format == other.Format && c.IgnoreCase == other.IgnoreCase && c.Literal == other.Literal && reflect.DeepEqual(c.Other, other.Other) &&
		slices.Equal(c.YearsBetween, other.YearsBetween) && slices.Equal(c.DaysBetween, other.DaysBetween) && slices.Equal(c.Missing, other.Missing) && maps.Equal(c.Map, other.Map)
}

// CodesStoredRowsAs is IsReadAs for the files that an earlier revision has loaded. A new value for undeclared codes can only take
// the place of NULL, as any added value can.
func (c *Column) CodesStoredRowsAs(earlier *Column) bool {
	later := *c
	if c.OtherIsRare && earlier.Other == nil && !slices.Contains(earlier.Values, *c.Other) {
		later.Other = nil
	}
	return later.IsReadAs(earlier)
}

// Share makes d use the memory of each code list and lookup that an earlier revision has too.
// Nobody else may have d yet.
func (d *Dataset) Share(earlier *Dataset) {
	var grown [][]string
	for position, table := range earlier.Tables {
		for i, column := range table.Columns {
			if later := &d.Tables[position].Columns[i]; len(later.Values) == len(column.Values) {
				later.Values = column.Values
			} else if same := slices.IndexFunc(grown, func(list []string) bool { return slices.Equal(list, later.Values) }); same >= 0 {
				later.Values = grown[same]
			} else {
				copy(later.Values, column.Values) // an update only appends
				grown = append(grown, later.Values)
			}
		}
	}
	if d.Vocabulary.equals(earlier.Vocabulary) {
		d.Vocabulary = earlier.Vocabulary
	}
	for i, lookup := range d.Lookups {
		if same := earlier.Lookup(lookup.Name); same != nil && same.Digest() == lookup.Digest() {
			d.Lookups[i] = same
		}
	}
}

// ChangesSince says what a query or a load can see in d that differs from an earlier revision, with a sentence for each change.
func (d *Dataset) ChangesSince(earlier *Dataset) []string {
	changes := []string{}
	if was, now := earlier.Unit.PatientShare, d.Unit.PatientShare; now != was {
		changes = append(changes, fmt.Sprintf("Raised patient_share from %v to %v. %s", was, now, d.DescribeShare(was)))
	}
	for _, table := range d.Tables {
		before := earlier.Table(table.Name)
		if before == nil {
			changes = append(changes, fmt.Sprintf("Added the table %s.", table.Name))
			continue
		}
		switch {
		case table.Moves == MayMoveRows && !table.KnowsRowsAs(before):
			changes = append(changes, fmt.Sprintf("Changed how the days, patients or keys of %s are read. Its stored rows must be loaded again before it takes new ones, "+
				"unless you repeat this update with --moves-no-rows %[1]s.", table.Name))
		case table.Moves == MovesNoRows && !table.KnowsRowsAs(before):
			changes = append(changes, fmt.Sprintf("Noted that this update leaves the stored rows of %s their days, patients and keys.", table.Name))
		case table.Moves == NeverMovedRows && before.Moves != NeverMovedRows:
			changes = append(changes, fmt.Sprintf("Noted that all updates so far leave the stored rows of %s their days, patients and keys.", table.Name))
		}
		if !reflect.DeepEqual(table.Files, before.Files) {
			changes = append(changes, fmt.Sprintf("Changed the setting files of %s, for later loads.", table.Name))
		}
		for i := range table.Columns {
			column := &table.Columns[i]
			if i >= len(before.Columns) {
				changes = append(changes, fmt.Sprintf("Added the column %s, which is NULL in the stored rows.", d.NameOf(table, column)))
			} else if added := column.Values[len(before.Columns[i].Values):]; len(added) > 1 {
				changes = append(changes, fmt.Sprintf("Added %q and %d more to the values of %s.", added[0], len(added)-1, d.NameOf(table, column)))
			} else if len(added) == 1 {
				changes = append(changes, fmt.Sprintf("Added %q to the values of %s.", added[0], d.NameOf(table, column)))
			}
			if i < len(before.Columns) && column.Nullable && !before.Columns[i].Nullable {
				changes = append(changes, fmt.Sprintf("Made %s nullable, so GROUP BY has a group for NULL.", d.NameOf(table, column)))
			}
			if i < len(before.Columns) && column.Shared && !before.Columns[i].Shared {
				changes = append(changes, fmt.Sprintf("Made %s shared, so queries no longer take it for one patient's.", d.NameOf(table, column)))
			}
			if i < len(before.Columns) && column.Global != before.Columns[i].Global {
				changes = append(changes, fmt.Sprintf("Changed the setting global of %s.", d.NameOf(table, column)))
			}
			if i < len(before.Columns) && column.Domain != before.Columns[i].Domain {
				changes = append(changes, fmt.Sprintf("Changed the domain of %s, whose concepts GROUP BY lists.", d.NameOf(table, column)))
			}
		}
	}
	if now := d.Vocabulary; now != nil && !now.equals(earlier.Vocabulary) {
		changes = append(changes, fmt.Sprintf("Took a new vocabulary, of %d concepts.", now.Concepts))
	}
	for _, lookup := range d.Lookups {
		if before := earlier.Lookup(lookup.Name); before == nil {
			changes = append(changes, fmt.Sprintf("Added the lookup %s.", lookup.Name))
		} else if before.Digest() != lookup.Digest() {
			changes = append(changes, fmt.Sprintf("Replaced the lookup %s.", lookup.Name))
		}
	}
	for _, lookup := range earlier.Lookups {
		if d.Lookup(lookup.Name) == nil {
			changes = append(changes, fmt.Sprintf("Removed the lookup %s.", lookup.Name))
		}
	}
	return changes
}
