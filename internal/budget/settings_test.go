package budget

import "testing"

func TestValidate(t *testing.T) {
	for _, good := range []*Settings{nil, DefaultSettings(), {Policy: PolicyDPFN, Parameter: 5, Limits: map[uint32]int64{1: 0}}} {
		if err := good.Validate(); err != nil {
			t.Errorf("%v: %v", good, err)
		}
	}
	for _, bad := range []*Settings{
		{Policy: "lottery"}, {HorizonDays: 1e6}, {DaySeconds: 1e6}, {Reuse: 9}, {DefaultLimit: new(int64(-1))},
		{Weights: map[uint32]uint32{1: 0}}, {Weights: map[uint32]uint32{1: MaxWeight + 1}}, {Limits: map[uint32]int64{1: -1}},
	} {
		if bad.Validate() == nil {
			t.Errorf("%v was accepted", bad)
		}
	}
}
