package table

// IsMissing reports whether text is empty, or one of the words that databases
// and statistics packages write for a missing value.
func IsMissing(text []byte) bool {
	switch string(text) {
	case "", ".", `\N`, "NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "NaN", "nan", "NaT", "None":
		return true
	}
	return false
}
