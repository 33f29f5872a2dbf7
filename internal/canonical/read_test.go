package canonical

import "testing"

func TestAnySpellingGivesOneForm(t *testing.T) {
	var reader Reader
	got := reader.Read([]byte(` {"z": [1e-06, 3.0, -0.0, 1E+21, 0.10000000000000001, true, null], "a": {"\u00e9": "\n\/\ud83d\ude00", "b": {}}} `)).Append(nil)
	if want := `{"a":{"b":{},"é":"\u000a/😀"},"z":[0.000001,3,0,1000000000000000000000,0.1,true,null]}`; string(got) != want || reader.Err() != nil {
		t.Errorf("got %s, %v", got, reader.Err())
	}
}

func TestFaultsAreKeptUntilTheNextObject(t *testing.T) {
	var reader Reader
	for _, text := range []string{`[]`, `{"n":1`, `{}`, `{"n":"1"}`, `{"n":1.5}`, `{"n":-1}`, `{"n":256}`, `{"n":1e999}`, `{"n":NaN}`, `{"n":1,"a":[{"b":1,"\u0062":2}]}`} {
		if reader.Read([]byte(text)).Get("n").Whole(8); reader.Err() == nil {
			t.Errorf("%s was read", text)
		}
	}
	if n := reader.Read([]byte(`{"n":2.55e2}`)).Get("n").Whole(8); n != 255 || reader.Err() != nil {
		t.Errorf("got %d, %v", n, reader.Err())
	}
}
