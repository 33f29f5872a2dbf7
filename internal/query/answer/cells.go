package answer

import (
	"ration/internal/canonical"
	"ration/internal/privacy"
)

// Cells is the answer that buys a shared table: each noisy statistic of each group, as it is.
type Cells struct {
	Heading // has no columns
	Name    string
	Groups  int
	// Statistics all have terms.
	Statistics []Statistic
}

// Errors is that of Form.
func (c *Cells) Errors([]privacy.Noise) []ColumnError { return []ColumnError{} }

// PicksRows is that of Form.
func (c *Cells) PicksRows() bool { return false }

// Release writes one column of the table's name, and one row for each statistic.
func (c *Cells) Release(job Job) []byte {
	noisy, _ := drawTotals(c.Statistics, nil, c.Groups, c.Rules, job)
	text := canonical.AppendString([]byte(`{"columns":[`), c.Name)
	text = append(text, `],"rows":[`...)
	for _, cells := range noisy {
		text = append(text, '[')
		for _, cell := range cells {
			// A JSON reader keeps only a double, and the noise is far above its last digit.
			text = append(canonical.AppendFloat(text, cell.Float64()), ',')
		}
		text = append(closeList(text), ',')
	}
	text = append(closeList(text), `,"intervals":[],"unit":`...)
	return append(canonical.AppendString(text, c.unit()), '}')
}
