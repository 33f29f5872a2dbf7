package deploy

import "testing"

func TestParseSite(t *testing.T) {
	for text, want := range map[string]Site{
		"a.example.org":        {"a.example.org", 7400, 7401, "", false, 0},
		"192.0.2.1:9000@east":  {"192.0.2.1", 9000, 9001, "east", false, 0},
		"[2001:db8::1]:9000":   {"2001:db8::1", 9000, 9001, "", false, 0},
		"2001:db8::1@west":     {"2001:db8::1", 7400, 7401, "west", false, 0},
		"":                     {},
		"https://example.org":  {},
		"example.org:65535":    {},
		"example.org:http@one": {},
	} {
		if got, err := ParseSite(text); (err != nil) != (want == Site{}) || err == nil && got != want {
			t.Errorf("%q: got %+v and %v, want %+v", text, got, err, want)
		}
	}
}
