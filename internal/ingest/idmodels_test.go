package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

func TestAnIDThatFollowsAModelIsSpelledAndJudgedAsAnyOther(t *testing.T) {
	random, followers := rand.New(rand.NewPCG(1, 1)), 0
	forms := []string{"", "", "", "<any>", "<number>", "P<digits:3>", "P1<digits:2>", "<digits:1><number>", "<alnum:4>", "<hex:4>", "P<number>|<digits:4>"}
	prefixes := []string{"", "P", "p", "E", "ab", "P-", "0x", "1e", "é"}
	for round := range 3000 {
		s := testSchema(t, "")
		s.Unit.IDRules = schema.IDRules(random.IntN(int(schema.OneFormIDRules) + 1))
		options := Options{Days: december, NewIDForm: forms[round%len(forms)], ExactIDs: random.IntN(4) == 0}
		var coders []*coder
		for range 2 {
			if plan, err := newPlan(s, testKey, options); err == nil {
				coders = append(coders, newCoder(plan, &plan.visits))
			}
		}
		usual := random.IntN(len(prefixes))
		for i := 0; i < 40 && coders != nil; i++ {
			written := fmt.Appendf(nil, "%s%0*d", prefixes[(usual+random.IntN(9)/8)%len(prefixes)], 1+random.IntN(4), random.IntN([]int{10, 1000, 10000}[random.IntN(3)]))
			if slices.ContainsFunc(coders[0].idModels[len(written)][:], func(model idModel) bool {
				return model.spelled != nil && bytes.HasPrefix(written, model.prefix)
			}) {
				followers++
			}
			got, gotErr := coders[0].identifyQuickly(written, table.Text)
			want, wantErr := coders[1].identify(written, table.Text)
			if !bytes.Equal(got, want) || (gotErr == nil) != (wantErr == nil) || coders[0].plan.guess.best() != coders[1].plan.guess.best() {
				t.Fatalf("under %+v, %s is %s (%v), and should be %s (%v)", options, written, got, gotErr, want, wantErr)
			}
			if errors.Is(wantErr, errNoDefaultForm) { // no form is left, and the load stops
				break
			}
		}
	}
	if followers < 1000 {
		t.Errorf("only %d IDs met a model", followers)
	}
}
