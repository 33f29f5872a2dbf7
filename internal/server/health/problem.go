package health

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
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

// A problem is a reason why the cluster is not healthy.
type problem struct {
	text   string
	stakes Stakes   // while it lasts
	nodes  []uint32 // the only nodes whose removal has those stakes; nil is all
}

// Problems are all that a check has found.
type Problems []problem

// Add notes a problem that concerns the removal of any node.
func (p *Problems) Add(stakes Stakes, format string, arguments ...any) {
	p.AddOn(nil, stakes, format, arguments...)
}

// AddOn notes a problem that concerns the removal of only some nodes.
func (p *Problems) AddOn(nodes []uint32, stakes Stakes, format string, arguments ...any) {
	*p = append(*p, problem{fmt.Sprintf(format, arguments...), stakes, nodes})
}

// Texts describes the problems for people.
func (p Problems) Texts() []string {
	texts := []string{}
	for _, each := range p {
		texts = append(texts, each.text)
	}
	return texts
}

// CheckRemoval returns what the removal of a node could lose, and refuses it if that
// is more than the operator has accepted.
func (p Problems) CheckRemoval(id uint32, accepted Stakes) (atStake Stakes, err error) {
	var obstacle string
	for _, each := range p {
		if each.nodes != nil && !slices.Contains(each.nodes, id) {
			continue
		}
		atStake |= each.stakes
		if obstacle == "" && each.stakes&^accepted != Nothing {
			obstacle = each.text
		}
	}
	if obstacle == "" {
		return atStake, nil
	}
	return atStake, apitypes.Errorf(http.StatusConflict, catalog.CodeNotDrained,
		`node %d may still be needed, because %s. Try again once that has passed. If it never will, "--lose %s" removes the node with whatever of that only it has`,
		id, obstacle, atStake)
}
