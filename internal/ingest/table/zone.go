package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"ration/internal/schema/zones"
)

// A Clock says what Parquet's INT96 timestamps mean. The type itself doesn't:
// Spark writes instants in it, and pandas and Impala write wall-clock times.
type Clock string

// The clocks. With the zero Clock, the file has to say which it is.
const (
	UTC   Clock = "utc"
	Local Clock = "local"
)

// clockOf returns the clock of an INT96 column, from the notes that its writer left in the file.
func clockOf(file *parquet.File, column string) (Clock, error) {
	if _, bySpark := file.Lookup(sparkNotes); bySpark {
		return UTC, nil
	}
	switch pandasColumnOf(file, column).Type {
	case "datetime":
		return Local, nil
	case "datetimetz":
		return UTC, nil
	}
	return "", fmt.Errorf("column %s holds INT96 timestamps, and the file doesn't say in which zone; "+
		"give --int96 utc if they are in UTC, or --int96 local if they are in the schema's zone", column)
}

const sparkNotes = "org.apache.spark.sql.parquet.row.metadata"

// countsTime matches the names that Spark and pandas have for types that they store as a bare count of some unit of time.
var countsTime = regexp.MustCompile(`^"?(interval|timedelta|duration|period|time\b)`)

// isNotedAsDuration reports whether the writer's notes say that a column's numbers are such counts.
func isNotedAsDuration(file *parquet.File, column string) bool {
	var row struct {
		Fields []struct {
			Name string
			Type json.RawMessage
		}
	}
	notes, _ := file.Lookup(sparkNotes)
	_ = json.Unmarshal([]byte(notes), &row) // most files have none
	for _, field := range row.Fields {
		if field.Name == column && countsTime.Match(field.Type) {
			return true
		}
	}
	return countsTime.MatchString(pandasColumnOf(file, column).StoredType)
}

// A pandasColumn is what pandas notes about a column.
type pandasColumn struct {
	Name       string `json:"field_name"`
	Type       string `json:"pandas_type"`
	StoredType string `json:"numpy_type"`
	Metadata   struct{ Timezone string }
}

func pandasColumnOf(file *parquet.File, column string) pandasColumn {
	var frame struct{ Columns []pandasColumn }
	if notes, byPandas := file.Lookup("pandas"); byPandas && json.Unmarshal([]byte(notes), &frame) == nil {
		for _, described := range frame.Columns {
			if described.Name == column {
				return described
			}
		}
	}
	return pandasColumn{}
}

// zoneOf returns the zone in which a column's instants were written, or UTC if the file names no known one.
func zoneOf(file *parquet.File, column, byArrow string) *time.Location {
	name := cmp.Or(byArrow, pandasColumnOf(file, column).Metadata.Timezone)
	if fixed, err := time.Parse("-07:00", strings.TrimPrefix(name, "UTC")); err == nil {
		_, offset := fixed.Zone()
		return time.FixedZone(name, offset)
	}
	if zone, err := zones.Load(name); err == nil {
		return zone
	}
	return time.UTC
}
