package catalog_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

func TestALayoutSaysWhatItSurvives(t *testing.T) {
	for _, c := range []struct {
		hosts, zones string // a letter for each node; a space is no zone
		replicas     int
		want         apitypes.Survives
		warning      string
	}{
		{"a", " ", 1, apitypes.Survives{}, ""},
		{"aaa", "   ", 3, apitypes.Survives{Nodes: 1}, ""},
		{"abc", "xyz", 3, apitypes.Survives{Nodes: 1, Machines: 1, Zone: true}, ""},
		{"abcde", "xxyyz", 5, apitypes.Survives{Nodes: 2, Machines: 2, Zone: true}, ""},
		{"aabcd", "     ", 5, apitypes.Survives{Nodes: 2, Machines: 1}, ""},
		{"abcde", "xxxyz", 5, apitypes.Survives{Nodes: 2, Machines: 2}, `losing zone "x" would leave the catalog and every shard without`},
		{"abcdefghi", "xxxyyyzzz", 3, apitypes.Survives{Nodes: 1, Machines: 1, Zone: true}, "ration cluster replicas 5"},
	} {
		var nodes []catalog.Node
		for i, host := range c.hosts {
			address := fmt.Sprintf("%c:%d", host, 7400+i)
			nodes = append(nodes, catalog.Node{ID: transport.NodeID(i + 1), PeerAddress: address, Zone: strings.TrimSpace(c.zones[i : i+1])})
		}
		founding, _, err := catalog.Found(nodes, 2, c.replicas)
		if err != nil {
			t.Fatal(err)
		}
		view, err := new(catalog.View).Apply(founding)
		if err != nil {
			t.Fatal(err)
		}
		if view.SpreadsOverZones() != c.want.Zone {
			t.Errorf("zones %q: whether a write needs two differs from whether one can be spared", c.zones)
		}
		warnings := strings.Join(view.Warnings(), ";")
		if view.Survives(nil) != c.want || !strings.Contains(warnings, c.warning) || c.warning == "" && warnings != "" {
			t.Errorf("hosts %q in zones %q give %+v and %q", c.hosts, c.zones, view.Survives(nil), warnings)
		}
	}
}
