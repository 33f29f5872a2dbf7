package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// GroupName names a Raft group for people.
func GroupName(group replica.GroupID) string {
	if group == Group {
		return "the catalog"
	}
	return fmt.Sprint("shard ", ShardOf(group))
}

// Survives says which failures leave every group a majority, and every block and answer a copy.
// addresses has those of the nodes that have moved, if any.
func (v *Members) Survives(addresses map[transport.NodeID]string) apitypes.Survives {
	s := apitypes.Survives{Nodes: (v.Replicas - 1) / 2, Zone: len(v.endangeredByZone()) == 0}
	// Placement knows nothing of machines, so the fullest ones may hold a replica on each node.
	onMachine := map[string]int{}
	for _, node := range v.NodesIn(Active) {
		onMachine[v.MachineOf(node.ID, addresses)]++
	}
	lost := 0
	for _, nodes := range slices.Backward(slices.Sorted(maps.Values(onMachine))) {
		lost += nodes
		if lost <= s.Nodes {
			s.Machines++
		}
	}
	return s
}

// MachineOf names a node's machine. Malformed addresses count as one machine, with any node that is newer than the view.
func (v *Members) MachineOf(id transport.NodeID, addresses map[transport.NodeID]string) (host string) {
	if node := v.Node(id); node != nil {
		host, _, _ = net.SplitHostPort(cmp.Or(addresses[id], node.PeerAddress))
	}
	return host
}

// endangeredByZone lists, for each zone, the groups that its loss would leave without a majority.
func (v *Members) endangeredByZone() map[string][]string {
	endangered := map[string][]string{}
	for _, group := range slices.Sorted(maps.Keys(v.Placement)) {
		members := map[string]int{}
		for _, id := range v.Placement[group] {
			members[v.Node(id).Zone]++
		}
		for zone, count := range members {
			if 2*count >= len(v.Placement[group]) {
				endangered[zone] = append(endangered[zone], GroupName(group))
			}
		}
	}
	return endangered
}

// twoFailures is the fewest replicas of which a majority outlives two.
const twoFailures = 5

// Warnings names the risks of the layout that an operator may not expect.
func (v *Members) Warnings() []string {
	warnings, active := []string{}, v.NodesIn(Active)
	if len(active) >= twoFailures && v.Replicas < twoFailures {
		warnings = append(warnings, fmt.Sprintf(
			`two lost disks could end a shard, although there are %d nodes: run "ration cluster replicas %d"`, len(active), twoFailures))
	}
	// A cluster that was given no zones makes no claim to survive one.
	if !slices.ContainsFunc(active, func(node Node) bool { return node.Zone != "" }) {
		return warnings
	}
	endangered := v.endangeredByZone()
	for _, zone := range slices.Sorted(maps.Keys(endangered)) {
		groups := strings.Join(endangered[zone], ", ")
		if len(endangered[zone]) == len(v.Placement) {
			groups = "the catalog and every shard"
		}
		warnings = append(warnings, fmt.Sprintf("losing zone %q would leave %s without a majority: add nodes in other zones", zone, groups))
	}
	return warnings
}

// SpreadsOverZones reports whether a write must reach two zones. That takes three zones, and enough
// nodes outside each for a majority. Otherwise one zone holds a ledger majority, and writes must go
// on without the others.
func (v *Members) SpreadsOverZones() bool {
	active, zones, largest := v.NodesIn(Active), map[string]int{}, 0
	for _, node := range active {
		zones[node.Zone]++
		largest = max(largest, zones[node.Zone])
	}
	return len(zones) > 2 && v.Replicas > 1 && len(active)-largest > v.Replicas/2
}
