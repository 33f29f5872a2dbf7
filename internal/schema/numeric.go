package schema

// NumericColumns returns the positions of the columns that hold numbers.
func (s *Schema) NumericColumns() (positions []int) {
	for i := range s.Columns {
		if s.Columns[i].Numeric() {
			positions = append(positions, i)
		}
	}
	return positions
}
