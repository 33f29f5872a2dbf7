package canonical

import (
	"encoding/json"
	"math"
	"testing"
)

func TestStringsReadBack(t *testing.T) {
	const text = "a\"b\\c\n<é>\u2028"
	written := AppendString(nil, text)
	var read string
	if err := json.Unmarshal(written, &read); err != nil || read != text || string(written) != `"a\"b\\c\u000a<é>`+"\u2028\"" {
		t.Fatalf("wrote %s, read %q, %v", written, read, err)
	}
}

func TestNumbersArePlainDecimals(t *testing.T) {
	for value, want := range map[float64]string{1e-7: "0.0000001", 1e21: "1000000000000000000000", 12.50: "12.5", math.Copysign(0, -1): "0"} {
		if got := string(AppendFloat(nil, value)); got != want {
			t.Errorf("%v is written %s, want %s", value, got, want)
		}
	}
}
