package health

import (
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/store/answerstore"
)

func TestHealthWaitsForAnswersOnActiveAndDrainingNodes(t *testing.T) {
	view := &catalog.View{Members: catalog.Members{Replicas: 3, Arranged: 5, Nodes: []catalog.Node{{ID: 1}, {ID: 2, State: catalog.Draining}}}}
	settled := AnswersReport{Version: 5}
	for want, states := range map[string][2]AnswersReport{
		"":                                 {settled, settled},
		"node 1 is fetching 3 answers":     {{Version: 5, Missing: 3}, settled},
		"node 2 is handing over 4 answers": {settled, {Version: 5, Surplus: 4}},
		"node 2 has yet to compare its answers with the other nodes'": {settled, {Version: 4}},
		"node 1 cannot store answers: full":                           {{Fault: "full"}, {Fault: "full"}},
	} {
		up := apitypes.NodeStatus{Up: true}
		found := checkAnswers(view, []Report{{Node: up, Answers: states[0]}, {Node: up, Answers: states[1]}})
		if got := strings.Join(found.Texts(), "; "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestARefillForOtherAnswersDoesNotMakeTheseLost(t *testing.T) {
	view := &catalog.View{Vault: new(catalog.Vault), Members: catalog.Members{Nodes: []catalog.Node{{ID: 1}}}}
	sought, later := answerstore.Missing{Count: 64, First: 1, Last: 64}, answerstore.Missing{Count: 3, First: 65, Last: 67}
	reports := []Report{{Node: apitypes.NodeStatus{Up: true}, Answers: AnswersReport{RefilledForLoss: sought.Loss()}}}
	for missing, want := range map[answerstore.Missing]bool{sought: false, later: true} {
		if got := vaultMayHave(view, reports, MissingAnswers{Count: missing.Count, Loss: missing.Loss()}); got != want {
			t.Errorf("the vault may have %v: got %v", missing, got)
		}
	}
}
