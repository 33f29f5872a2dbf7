package receipt

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"testing"

	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/privacy"
)

const answer = `"columns":["n"],"rows":[],"intervals":[],"unit":"patient-day","notes":["clamped"]`

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	noises  = []privacy.Noise{{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: 70.71067811868303}}
	example = Receipt{
		Analyst: "ada", Job: "a\"b", Request: []byte(`{"rho":0.0001,"sql":"SELECT\u000a1"}`),
		Charge: &Charge{Chain: bytes.Repeat([]byte{7}, 32), Charges: 12, Shard: 3},
		Release: Release{
			AnswerSHA256: sha256.Sum256([]byte("{" + answer + "}")), Cost: 1e8, DataVersion: 5, Dataset: "visits",
			Days: day.Range{First: day.Date(2026, 12, 1), Last: day.Date(2026, 12, 7)}, Noise: AppendNoise(nil, noises),
		},
	}
)

func TestAReceiptIsWrittenInCanonicalForm(t *testing.T) {
	var reader canonical.Reader
	written, before := strings.CutPrefix(string(example.AppendSigned([]byte("before"), key)), "before")
	if rebuilt := reader.Read([]byte(written)).Append(nil); !before || string(rebuilt) != written {
		t.Errorf("wrote\n%s, not\n%s", written, rebuilt)
	}
}
