package table

import (
	"encoding/json"
	"fmt"

	"github.com/parquet-go/parquet-go"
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
	if _, bySpark := file.Lookup("org.apache.spark.sql.parquet.row.metadata"); bySpark {
		return UTC, nil
	}
	var frame struct {
		Columns []struct {
			Name string `json:"field_name"`
			Type string `json:"pandas_type"`
		}
	}
	if notes, byPandas := file.Lookup("pandas"); byPandas && json.Unmarshal([]byte(notes), &frame) == nil {
		for _, described := range frame.Columns {
			switch {
			case described.Name == column && described.Type == "datetime":
				return Local, nil
			case described.Name == column && described.Type == "datetimetz":
				return UTC, nil
			}
		}
	}
	return "", fmt.Errorf("column %s holds INT96 timestamps, and the file doesn't say in which zone; "+
		"give --int96 utc if they are in UTC, or --int96 local if they are in the schema's zone", column)
}
