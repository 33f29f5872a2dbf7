package health

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
)

// Stakes is a set of the kinds of data that the removal of a node could lose.
type Stakes int

// The kinds of data.
const (
	Answers Stakes = 1 << iota
	Blocks
	Replicas
	Secrecy // of what is written to the vault afterwards

	Nothing Stakes = 0
)

var stakeNames = []string{"answers", "blocks", "replicas", "secrecy"}

// ParseStakes reads the values of --lose.
func ParseStakes(names []string) (set Stakes, err error) {
	for _, name := range names {
		i := slices.Index(stakeNames, name)
		if i < 0 {
			return Nothing, apitypes.Errorf(http.StatusBadRequest, "bad_loss", "what a removal may lose is answers, blocks, replicas or secrecy")
		}
		set |= 1 << i
	}
	return set, nil
}

func (s Stakes) String() string {
	var names []string
	for i, name := range stakeNames {
		if s&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// A Problem is a reason why the cluster is not healthy.
type Problem struct {
	kind   Kind
	text   string
	advice string   // which takes the place of its kind's remedy
	node   uint32   // that it is about, or 0
	needs  []uint32 // the only nodes whose removal has its kind's stakes; nil is all
}

// Advise gives a problem a remedy of its own.
func (p *Problem) Advise(format string, arguments ...any) *Problem {
	p.advice = fmt.Sprintf(format, arguments...)
	return p
}

// About names the node on which the problem is.
func (p *Problem) About(node transport.NodeID) *Problem {
	p.node = uint32(node)
	return p
}

// Needs says that the problem holds up the removal of only these nodes.
func (p *Problem) Needs(nodes ...uint32) { p.needs = nodes }

func (p *Problem) String() string {
	if p.advice == "" {
		return p.text
	}
	return p.text + ": " + p.advice
}

// Problems are all that a check has found.
type Problems []*Problem

// Add notes a problem.
func (p *Problems) Add(kind Kind, format string, arguments ...any) *Problem {
	added := &Problem{kind: kind, text: fmt.Sprintf(format, arguments...)}
	*p = append(*p, added)
	return added
}

// addOnNode notes a problem whose text goes on from "node N".
func (p *Problems) addOnNode(kind Kind, node transport.NodeID, format string, arguments ...any) *Problem {
	return p.Add(kind, "node %d %s", node, fmt.Sprintf(format, arguments...)).About(node)
}

// Texts describes the problems for people.
func (p Problems) Texts() []string {
	texts := []string{}
	for _, each := range p {
		texts = append(texts, each.String())
	}
	return texts
}

// Details describes them for programs, in the same order.
func (p Problems) Details() []apitypes.Problem {
	details := []apitypes.Problem{}
	for _, each := range p {
		remedy := cmp.Or(each.advice, each.kind.remedy)
		details = append(details, apitypes.Problem{Code: each.kind.code, Text: each.text, Remedy: remedy, Node: each.node, Passing: remedy == wait})
	}
	return details
}
