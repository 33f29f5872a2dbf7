package planes

import (
	"errors"
	"math/bits"

	"ration/internal/day"
	"ration/internal/schema"
)

// Period is the rows of consecutive days, as a segment stores them. The rows are in order of
// their days, with no gap between one day and the next, so a tile may hold several days.
type Period struct {
	Shape  Shape
	Orders []Order // Shape.Orders()
	Index  *Index  // IndexOf the period
	Days   day.Range
	// DayStarts has each day's first row, and then the number of rows.
	DayStarts []uint32
	// Patients is above every patient's number.
	Patients uint32

	hiddenDays int // that DayStarts and the sections have before Days
}

// DayAs returns a period with the same sections, and only one of the days under another date. It has no index, which mixes the days.
func (p *Period) DayAs(stored, counted day.Day) *Period {
	moved := *p
	moved.Days, moved.Index, moved.hiddenDays = day.Range{First: counted, Last: counted}, nil, int(stored-p.Days.First)
	return &moved
}

// Sections supplies the stored parts of a Period. A scan asks only for those that it reads.
type Sections interface {
	PlaneSections
	// Index returns the bytes of the period's Index, if it has one.
	Index() ([]byte, error)
	// BeforeLongStep is called among a scan's rows, before a step that cannot pause. It must hide when those rows ended.
	BeforeLongStep()
}

// PlaneSections supplies a period's rows in the order of their days.
type PlaneSections interface {
	// Column returns a column's planes in one order. Their stride is ScanStride.
	Column(order, column int) (Planes, error)
	// Patients returns the planes of the patients' numbers, in the first order.
	Patients() (Planes, error)
	// RunStarts returns the first row of each run of each day, and then the number of rows.
	RunStarts(order int) ([]uint32, error)
}

// ErrNoRoom is how Sections decline to fetch one ahead of its scan, because they could not keep it, or will fetch it later.
var ErrNoRoom = errors.New("there is no room to keep the section")

// UnlessNoRoom returns any error but ErrNoRoom.
func UnlessNoRoom(err error) error {
	if errors.Is(err, ErrNoRoom) {
		return nil
	}
	return err
}

// Shape is all that a stored period needs to know of its table's columns.
type Shape []ColumnShape

// ColumnShape says how a column is stored.
//
// A row's value number is 0 for NULL, and otherwise its code plus 1. A category is stored as value
// numbers, so that adding a value changes no stored row. Any other column has a fixed size, and
// is stored as codes, which can be summed as they are.
type ColumnShape struct {
	Size     uint32
	Category bool
}

// ShapeOf returns the shape of one revision of a table.
func ShapeOf(table *schema.Schema) Shape {
	shape := make(Shape, len(table.Columns))
	for c := range shape {
		shape[c] = ColumnShape{table.Columns[c].Size(), table.Columns[c].Type == schema.Category}
	}
	return shape
}

// Planes returns the number of planes that the column takes.
func (c ColumnShape) Planes() int { return bits.Len32(c.Size) }

// ToStored turns value numbers into what the planes hold.
func (c ColumnShape) ToStored(numbers []uint32) {
	if !c.Category {
		for i, value := range numbers {
			numbers[i] = min(value-1, c.Size)
		}
	}
}

// ToValues is the inverse of ToStored. It doesn't branch on the numbers.
func (c ColumnShape) ToValues(numbers []uint32) {
	if !c.Category {
		for i, code := range numbers {
			numbers[i] = (code + 1) & uint32((int64(code)-int64(c.Size))>>63)
		}
	}
}

// PatientPlanes returns the number of planes for patients' numbers that are below a limit.
func PatientPlanes(limit uint32) int { return bits.Len32(max(2, limit) - 1) }
