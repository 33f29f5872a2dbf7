package node

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// stakes is a set of the kinds of data that the removal of a node could lose.
type stakes int

const (
	answers stakes = 1 << iota
	blocks
	replicas
	secrecy // of what is written to the vault afterwards

	nothing stakes = 0
)

var stakeNames = []string{"answers", "blocks", "replicas", "secrecy"}

func parseStakes(names []string) (set stakes, err error) {
	for _, name := range names {
		i := slices.Index(stakeNames, name)
		if i < 0 {
			return nothing, apitypes.Errorf(http.StatusBadRequest, "bad_loss", "what a removal may lose is answers, blocks, replicas or secrecy")
		}
		set |= 1 << i
	}
	return set, nil
}

func (s stakes) String() string {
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
	stakes stakes   // while it lasts
	nodes  []uint32 // the only nodes whose removal has those stakes; nil is all
}

type problems []problem

func (p *problems) add(stakes stakes, format string, arguments ...any) {
	p.addOn(nil, stakes, format, arguments...)
}

func (p *problems) addOn(nodes []uint32, stakes stakes, format string, arguments ...any) {
	*p = append(*p, problem{fmt.Sprintf(format, arguments...), stakes, nodes})
}

func (p problems) texts() []string {
	texts := []string{}
	for _, each := range p {
		texts = append(texts, each.text)
	}
	return texts
}

// checkRemoval returns what the removal of a node could lose, and refuses it if that
// is more than the operator has accepted.
func (p problems) checkRemoval(id uint32, accepted stakes) (atStake stakes, err error) {
	var obstacle string
	for _, each := range p {
		if each.nodes != nil && !slices.Contains(each.nodes, id) {
			continue
		}
		atStake |= each.stakes
		if obstacle == "" && each.stakes&^accepted != nothing {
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
