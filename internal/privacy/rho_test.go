package privacy

import (
	"encoding/json"
	"testing"

	"pgregory.net/rapid"
)

func TestParseRho(t *testing.T) {
	for text, want := range map[string]string{
		"0": "0", "0.1": "0.1", "1.0": "1", "100": "100", "1e6": "1000000", "1E-6": "0.000001", ".5": "0.5",
		"1e-12": "0.000000000001", "1e-30": "0.000000000001", "0.1000000000001": "0.100000000001",
		"999999.999999999999": "999999.999999999999", "0e9999": "0",
	} {
		if got, err := ParseRho(text); err != nil || got.String() != want {
			t.Errorf("ParseRho(%q) = %v, %v; want %s", text, got, err, want)
		}
	}
	for _, text := range []string{"", ".", "-1", "+1", "NaN", "Inf", "1e", "e1", "0x1p-2", "1_0", "1.2.3", "1e7", "1e99999", " 1", `"1"`} {
		if got, err := ParseRho(text); err == nil {
			t.Errorf("ParseRho(%q) = %v; want an error", text, got)
		}
	}
}

func TestRhoSurvivesJSON(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := Rho(rapid.Int64Range(0, int64(MaxRho)).Draw(t, "rho"))
		text, _ := json.Marshal(want)
		var got Rho
		if err := json.Unmarshal(text, &got); err != nil || got != want {
			t.Fatalf("%d became %s and then %d, %v", want, text, got, err)
		}
	})
}

func TestACapOrALimitInJSONIsRoundedDown(t *testing.T) {
	var limit Cap
	if err := json.Unmarshal([]byte(`{"rho":0.30000000000000004}`), &limit); err != nil || limit.Rho != 3*One/10 {
		t.Errorf("got %v, %v; want 0.3", limit.Rho, err)
	}
}
