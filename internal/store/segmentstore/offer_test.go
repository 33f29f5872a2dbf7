package segmentstore

import (
	"testing"

	"ration/internal/cluster/transport"
)

func TestALongScanGoesToAnIdleHolderOrElseToTheLeastBusy(t *testing.T) {
	simulate(t, 40, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		if p.groups <= mostDirectCalls {
			c.t.Fatalf("%d groups need no node to pass calls on", p.groups)
		}
		for rank, fewest := range []int64{0, 4} {
			isWanted := map[transport.NodeID]bool{}
			for group := range p.groups {
				for i, id := range p.Rankings[group][:p.Holders] {
					s := c.node(id).store
					s.Advanced()
					if s.scansUnderWay.Store(10); i == rank {
						s.scansUnderWay.Store(fewest)
						isWanted[id] = true
					}
				}
			}
			c.must(c.scan(p.Rankings[0][rank], c.view(), oldDays))
			for _, id := range c.ids() {
				if hasScanned := c.node(id).store.Advanced(); hasScanned != isWanted[id] {
					c.t.Errorf("with %d scans on the holders of rank %d, it is %t that node %d scanned", fewest, rank, hasScanned, id)
				}
			}
		}
		c.cutOff(p.Rankings[1][1], true)
		c.must(c.scan(p.Rankings[0][0], c.view(), oldDays))
	}, func(c *cluster) { c.limits.firstClassRows, c.limits.longScan = 25, 0 })
}

func TestASparedHolderTakesALongScanOnlyFromABacklog(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		spared, asker := c.node(p.Rankings[0][0]).store, p.Rankings[1][0]
		c.spared.Store(uint32(spared.self))
		for _, one := range []struct {
			own, others int64
			scans       bool
		}{{0, backlogForSpared - 1, false}, {0, backlogForSpared, true}, {1, 10, false}} {
			cores := int64(spared.config.Admission.Cores.Count())
			for _, id := range c.ids() {
				c.node(id).store.scansUnderWay.Store(one.others * cores)
			}
			spared.scansUnderWay.Store(one.own * cores)
			spared.Advanced()
			if c.must(c.scan(asker, c.view(), oldDays)); spared.Advanced() != one.scans {
				c.t.Errorf("with %d scans a core, and %d on the others, it is %t that the spared holder scanned", one.own, one.others, !one.scans)
			}
		}
	}, func(c *cluster) { c.limits.longScan = 0 })
}
