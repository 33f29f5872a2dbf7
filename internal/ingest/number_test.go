package ingest

import (
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"ration/internal/schema"
)

var cents = &field{header: "cost", column: &schema.Column{Type: schema.Decimal, Places: 2}}

func TestNumbersWithOneMeaning(t *testing.T) {
	for text, want := range map[string]int64{
		"0": 0, "007": 700, "12.5": 1250, ".5": 50, "5.": 500, "+3": 300, "-0.005": -1, "0.00499": 0, "1.5E+3": 150_000, "25e-2": 25,
		"12,5": 1250, "0,125": 13, "1,234.50": 123_450, "1.234,50": 123_450, "1,234,567": 123_456_700, "1 234,5": 123_450, "1'234.5": 123_450,
		"$1,200.00": 120_000, "$ -": 0, "-$5": -500, "$-5": -500, "(12.50)": -1250, "12,50 €": 1250, "−4": -400, "4-": -400, "49112.87100000001": 4_911_287,
	} {
		reader := numberReader{}
		if got, ok := reader.read([]byte(text), cents, 1); !ok || got != want || reader.settle().line != 0 {
			t.Errorf("%s: got %d, %v, %v; want %d", text, got, ok, reader.settle(), want)
		}
	}
	for _, text := range []string{"", ".", "-", "NaN", "Infinity", "-inf", "e5", "1e", "0x10", "1.2.3", "12,34,5", "1 2", "12%", "--1", "<5", "2024-01-01"} {
		if got, ok := new(numberReader).read([]byte(text), cents, 1); ok {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}

func TestNumbersWithTwoMeanings(t *testing.T) {
	for _, c := range []struct {
		texts string
		mark  byte
		want  int64 // of the first; 0 if the load must stop
	}{
		{"1.234", 0, 0},
		{"1.234 2.5", 0, 123},
		{"1.234 2,5", 0, 0},
		{"1,234", 0, 0},
		{"1,234 2.50", 0, 123_400},
		{"1,234 2,5", 0, 0},
		{"1,234 1,234,567", 0, 123_400},
		{"1,234", ',', 123},
		{"1.234 2,5", ',', 123_400},
		{"1,234", '.', 123_400},
		{"3.250 2.5", ',', 0},
		{"2.5", ',', 250},
	} {
		var values []int64
		whole := numberReader{mark: c.mark}
		for i, text := range strings.Fields(c.texts) {
			reader := numberReader{mark: c.mark}
			value, _ := reader.read([]byte(text), cents, int64(i+1))
			values = append(values, value)
			whole.merge(&reader)
		}
		open := whole.settle()
		if stopped := open.line != 0; stopped != (c.want == 0) || !stopped && values[0] != c.want {
			t.Errorf("%+v: got %d, %v", c, values[0], open)
		}
	}
}

func TestNumbersAgreeWithExactArithmetic(t *testing.T) {
	column := &schema.Column{Type: schema.Decimal, Min: -2e9, Max: 2e9 - 1}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`-?[0-9]{1,22}(\.[0-9]{1,22})?(e-?[0-9]{1,2})?`).Draw(t, "text")
		column.Places = rapid.IntRange(0, schema.MaxPlaces).Draw(t, "places")
		exact, _ := new(big.Rat).SetString(text)
		want, _ := new(big.Int).SetString(strings.Replace(exact.FloatString(column.Places), ".", "", 1), 10)
		if !want.IsInt64() {
			want.SetInt64(int64(want.Sign()) << 62)
		}
		value, ok := new(numberReader).read([]byte(text), &field{column: column}, 1)
		got, _ := clamp(column, value)
		if wanted, _ := clamp(column, want.Int64()); !ok || got != wanted {
			t.Fatalf("got %d, %v; want %v", value, ok, want)
		}
	})
}
