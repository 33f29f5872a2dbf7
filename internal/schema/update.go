package schema

import (
	"errors"
	"fmt"
	"slices"

	"ration/internal/day"
)

// Updated returns the schema that a dataset has once it takes a newer file. The file may add
// columns and values, and change how files are read. All that a price or a stored patient rests
// on stays. loadedThrough is the newest loaded day, or nil.
func (s *Schema) Updated(file *Schema, loadedThrough *day.Day) (*Schema, error) {
	if err := s.checkSameGuarantee(file); err != nil {
		return nil, err
	}
	for i := range s.Columns {
		if file.Index(s.Columns[i].Name) < 0 {
			return nil, fmt.Errorf("the file lacks the column %s; a column can't be removed", s.Columns[i].Name)
		}
	}
	next := *s
	next.Unit.Source, next.Day, next.PatientKey, next.Columns = file.Unit.Source, file.Day, file.PatientKey, slices.Clone(file.Columns)
	for i := range next.Columns {
		column := &next.Columns[i]
		column.Added = nil
		addition, isAdded := Addition{}, true
		if at := s.Index(column.Name); at >= 0 {
			var err error
			addition.Values, err = s.Columns[at].addedValues(column)
			if err != nil {
				return nil, fmt.Errorf("column %s: %w", column.Name, err)
			}
			column.Added, isAdded = slices.Clip(s.Columns[at].Added), len(addition.Values) > 0
		}
		if isAdded && loadedThrough != nil {
			addition.After = *loadedThrough
			column.Added = append(column.Added, addition)
		}
	}
	if !slices.EqualFunc(s.Columns, next.Columns, sameCodes) {
		next.Revision++
	}
	return &next, next.Validate()
}

func (s *Schema) checkSameGuarantee(file *Schema) error {
	sameCap := s.Cap.Epsilon == file.Cap.Epsilon && s.Cap.Delta == file.Cap.Delta && (s.Cap.Epsilon != 0 || s.Cap.Rho == file.Cap.Rho)
	was, now := s.Unit, file.Unit
	switch {
	case !sameCap:
		return errors.New("the cap can't be changed; put back the one that the dataset has")
	case was.Column != now.Column || was.RowsPerDay != now.RowsPerDay || was.DaysPerYear != now.DaysPerYear || was.Burst != now.Burst:
		return fmt.Errorf("the unit and its limits can't be changed; the dataset's is the %v", was)
	case s.Day.Column != file.Day.Column || s.Day.Zone != file.Day.Zone:
		return fmt.Errorf("the day can't be changed; the dataset's is %s, in %s", s.Day.Column, s.Day.Zone)
	}
	return nil
}

// addedValues returns the values that a newer declaration of the column has and c lacks.
func (c *Column) addedValues(newer *Column) ([]string, error) {
	if c.Type != newer.Type || c.Min != newer.Min || c.Max != newer.Max || c.Places != newer.Places {
		return nil, errors.New("its type, bounds and places can't be changed; add a column of another name with the same source")
	}
	had, has := c.Coder(), newer.Coder()
	for _, value := range c.Values {
		if _, kept := has(value); !kept {
			return nil, fmt.Errorf("the file lacks the value %q; a value can't be removed", value)
		}
	}
	return slices.DeleteFunc(slices.Clone(newer.Values), func(value string) bool {
		_, old := had(value)
		return old
	}), nil
}

// sameCodes reports whether blocks and queries see no difference between two declarations of a column.
func sameCodes(a, b Column) bool {
	return a.Name == b.Name && a.Nullable == b.Nullable && slices.Equal(a.Values, b.Values)
}

// AddedAfter returns the additions to the column that came after a day was first loaded.
func (c *Column) AddedAfter(of day.Day) []Addition {
	first := slices.IndexFunc(c.Added, func(addition Addition) bool { return addition.After >= of })
	if first < 0 {
		return nil
	}
	return c.Added[first:]
}
