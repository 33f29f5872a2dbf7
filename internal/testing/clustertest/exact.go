package clustertest

import (
	"encoding/json"
	"testing"

	"ration/internal/privacy"
)

// At these scales, fewer than one draw in 10^12 is anything but zero.
var silentScales = map[privacy.Mechanism]float64{privacy.Gaussian: 0.13, privacy.Laplace: 0.035}

// MustBeExact ends the test unless an answer's receipt shows that its noise is too narrow to have changed a cell.
// A test that compares rows with the truth calls it, so that too low a cost fails every time and not now and then.
func MustBeExact(t testing.TB, answer []byte) {
	t.Helper()
	var job struct {
		Receipt struct {
			Release struct{ Noise []privacy.Noise }
		}
	}
	Must(t, json.Unmarshal(answer, &job))
	if len(job.Receipt.Release.Noise) == 0 {
		t.Fatalf("no receipt states the noise of %s", answer)
	}
	for _, noise := range job.Receipt.Release.Noise {
		if noise.Scale > silentScales[noise.Mechanism] {
			t.Fatalf("noise of scale %.3g can change a cell, so the test must pay more for %s", noise.Scale, answer)
		}
	}
}
