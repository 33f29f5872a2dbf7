package segmentstore

import (
	"strings"
	"testing"

	"ration/internal/bucket"
	"ration/internal/vault"
)

func TestAMergeThatTheVaultKeepsInterruptingEndsAllTheSame(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		puts := map[string]int{}
		var calls int
		c.vault.SetFault(func(operation vault.Operation, name string) (bool, error) {
			if operation != vault.Put || !strings.Contains(name, "checkpoint") {
				return false, nil
			}
			if calls++; calls%3 == 0 {
				return vaultIsDown(operation, name)
			}
			puts[name]++
			return false, nil
		})
		c.fill()
		c.eventually("the load was merged", func() bool { return !headOf(c.dataset()).isDerived() })
		c.vault.SetFault(nil)
		for _, count := range puts {
			if count > 3 {
				c.t.Fatalf("three nodes put one file %d times", count)
			}
		}
	})
}

func TestTheParcelsOfALoadThatIsUnderWayAreNoStrays(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.attachVault()
		c.fill()
		s := c.node(1).store
		c.must(s.NewVaultCleaner().Clean(s.ctx))
		watch := s.NewVaultWatch()
		must(watch.LacksFiles(s.ctx))
		watch.FoundStray = false
		must(c.put(1, allDays, bucket.Replace))
		if must(watch.LacksFiles(s.ctx)); watch.FoundStray {
			c.t.Error("a tidying is asked for")
		}
	})
}
