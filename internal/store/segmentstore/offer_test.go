package segmentstore

import (
	"cmp"
	"context"
	"testing"
	"time"

	"ration/internal/cluster/transport"
)

// forgetStandings must follow a change of load that no scan has caused.
func forgetStandings() { time.Sleep(time.Second) }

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
			forgetStandings()
			c.must(c.scan(p.Rankings[0][rank], c.view(), oldDays))
			for _, id := range c.ids() {
				if hasScanned := c.node(id).store.Advanced(); hasScanned != isWanted[id] {
					c.t.Errorf("with %d scans on the holders of rank %d, it is %t that node %d scanned", fewest, rank, hasScanned, id)
				}
			}
		}
		c.cutOff(p.Rankings[1][1], true)
		c.must(c.scan(p.Rankings[0][0], c.view(), oldDays))
	}, func(c *cluster) { c.limits.firstClassRows, c.limits.longScan, c.limits.coldHolders = 25, 0, 0 })
}

func TestASparedHolderTakesALongScanOnlyIfItHasFewerThanTheRest(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		spared, asker := c.node(p.Rankings[0][0]).store, p.Rankings[1][0]
		c.spared.Store(uint32(spared.self))
		for _, one := range []struct {
			own, others int64
			scans       bool
		}{{0, 0, false}, {0, 1, true}, {9, 10, true}, {10, 10, false}} {
			cores := int64(spared.config.Admission.Cores.Count())
			for _, id := range c.ids() {
				c.node(id).store.scansUnderWay.Store(one.others * cores)
			}
			spared.scansUnderWay.Store(one.own * cores)
			forgetStandings()
			spared.Advanced()
			if c.must(c.scan(asker, c.view(), oldDays)); spared.Advanced() != one.scans {
				c.t.Errorf("with %d scans a core, and %d on the others, it is %t that the spared holder scanned", one.own, one.others, !one.scans)
			}
		}
	}, byLoadAlone)
}

func TestALongScanGoesToALongerQueueOnAFasterHolder(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		fast := c.node(p.Rankings[0][1]).store
		cores := int64(fast.config.Admission.Cores.Count())
		for _, id := range c.ids() {
			if s := c.node(id).store; s != fast {
				s.progress.NoteSpeed(time.Second, 2*time.Second)
				s.scansUnderWay.Store(4 * cores)
			}
		}
		fast.progress.NoteSpeed(time.Second, time.Second)
		for own, scans := range map[int64]bool{8: true, 10: false} {
			fast.scansUnderWay.Store(own * cores)
			forgetStandings()
			for _, asker := range p.Rankings[1][:p.Holders] {
				fast.Advanced()
				if c.must(c.scan(asker, c.view(), oldDays)); fast.Advanced() != scans {
					c.t.Errorf("with %d scans a core, and 4 on holders of half its speed, it is %t that a holder scanned", own, !scans)
				}
			}
		}
	}, byLoadAlone)
}

func TestAHolderWithoutSlabsDeclinesThoughItIsIdle(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		c.settleSlabs()
		p := c.placement()
		for _, id := range p.Rankings[0][:p.Holders-1] {
			c.node(id).store.slabs.Close()
		}
		for _, asker := range p.Rankings[1][:p.Holders] {
			if c.must(c.runInLanes(asker, c.view(), allDays)); c.node(asker).store.Status().Failures > 0 {
				c.t.Errorf("node %d needed a further round of calls", asker)
			}
		}
	}, withLanes)
}

func TestAHolderThatHasRestartedDrawsNoLongScansToItself(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		fresh := c.node(p.Rankings[0][1]).store
		for _, one := range []struct {
			isWarming bool
			others    int64
			scans     bool
		}{{true, 10, false}, {false, 1, false}, {false, 3, true}} {
			if c.slow.Store(0); one.isWarming {
				c.slow.Store(uint32(fresh.self))
			}
			cores := int64(fresh.config.Admission.Cores.Count())
			for _, id := range c.ids() {
				if s := c.node(id).store; s != fresh {
					s.progress.NoteSpeed(time.Second, 10*time.Second)
					s.scansUnderWay.Store(one.others * cores)
				}
			}
			fresh.scansUnderWay.Store(2 * cores)
			forgetStandings()
			fresh.Advanced()
			if c.must(c.scan(p.Rankings[1][0], c.view(), oldDays)); fresh.Advanced() != one.scans {
				c.t.Errorf("%+v is wrong for a holder with 2 scans a core", one)
			}
		}
	}, byLoadAlone)
}

func TestAHolderThatHasJustFallenSilentIsGivenNoLongScan(t *testing.T) {
	simulate(t, 15, 1, func(c *cluster) {
		c.fill()
		p := c.placement()
		for _, id := range p.Rankings[0][:p.Holders-1] {
			c.node(id).Serve(transport.BucketScan, func(ctx context.Context, _ transport.NodeID, _ []byte) ([]byte, error) {
				return nil, cmp.Or(sleep(ctx, time.Minute), transport.ErrUnreachable)
			})
		}
		for _, asker := range p.Rankings[1][:p.Holders] {
			began := time.Now()
			if c.must(c.scan(asker, c.view(), oldDays)); time.Since(began) > 10*time.Second || c.node(asker).store.Status().Failures > 0 {
				c.t.Errorf("node %d waited for %v, or needed a further round of calls", asker, time.Since(began))
			}
		}
	}, allScansLong)
}
