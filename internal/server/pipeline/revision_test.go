package pipeline

import "testing"

func TestHasWord(t *testing.T) {
	for sql, want := range map[string]bool{
		"age": true, `v."age">1`: true, "average, age": true, "1age": true, "(age)": true,
		"average": false, "age_band": false, "age2": false, "max_age": false, "": false,
	} {
		if hasWord(sql, "age") != want {
			t.Errorf("%q: want %v", sql, want)
		}
	}
}
