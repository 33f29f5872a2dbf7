package node

import (
	"fmt"

	"ration/internal/catalog"
)

// answersReport is answerstore.Status as it travels.
type answersReport struct {
	Version          uint64
	Missing, Surplus int
	Fault            string
}

func (n *node) reportAnswers() *answersReport {
	status := n.answers.Status()
	r := &answersReport{Version: status.Version, Missing: status.Missing, Surplus: status.Surplus}
	if status.Fault != nil {
		r.Fault = diskFault(status.Fault)
	}
	return r
}

// answerProblems says why some answer may be short of copies. No list of all answers
// exists, so a node that is leaving must itself say that it has handed its own over.
func answerProblems(view *catalog.View, reports []report) (problems []string) {
	allUp := true
	for _, node := range view.NodesIn(catalog.Active) {
		allUp = allUp && reports[node.ID-1].Node.Up
	}
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining) {
		var problem string
		answers := reports[node.ID-1].Answers
		switch {
		case answers == nil:
			continue
		case answers.Fault != "" && node.State == catalog.Active:
			problem = "cannot store answers: " + answers.Fault
		case answers.Fault != "" && answers.Surplus == 0:
			continue // as with one that is down, the other copies must do
		case !allUp:
			continue // the rest follows from that
		case answers.Missing > 0:
			problem = fmt.Sprintf("is fetching %d answers", answers.Missing)
		case answers.Surplus > 0:
			problem = fmt.Sprintf("is handing over %d answers", answers.Surplus)
		case answers.Version < view.Arranged:
			problem = "has yet to compare its answers with the other nodes'"
		default:
			continue
		}
		problems = append(problems, fmt.Sprint("node ", node.ID, " ", problem))
	}
	return problems
}
