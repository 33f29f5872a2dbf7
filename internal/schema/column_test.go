package schema

import "testing"

func TestAppendText(t *testing.T) {
	money := Column{Type: Decimal, Min: -105, Max: 1000, Places: 2}
	for _, c := range []struct {
		column Column
		code   uint32
		want   string
	}{
		{money, 0, "-1.05"}, {money, 100, "-0.05"}, {money, 105, "0.00"}, {money, 1105, "10.00"}, {money, money.Null(), ""},
		{Column{Type: Integer, Min: 18, Max: 20}, 2, "20"},
		{Column{Type: Boolean}, 1, "true"},
		{Column{Type: Category, Values: []string{"007"}}, 0, "007"},
	} {
		if got := string(c.column.AppendText(nil, c.code)); got != c.want {
			t.Errorf("code %d of %+v: got %q, want %q", c.code, c.column, got, c.want)
		}
	}
}
