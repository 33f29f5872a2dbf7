package faults

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

// Nodes 1 and 2 charge a job on three shards. Then node 2 is rolled back, and charges
// another with node 3 while node 1 is down. Node 2 was leader of some shard when it was
// copied, so both histories of that shard begin with an election at the same entry.
func TestARollbackOnSeveralShardsLosesNoPartOfAnyCharge(t *testing.T) {
	s := newScene(t, 3, 3, 3)
	s.hasLostCharges = true
	s.Kill(2, 3)
	restore, restoreMemory := s.Copy(2), clustertest.CopyMemory(t, filepath.Join(s.Dir, "config", "node2"))
	s.Restart(2)
	lost := s.job(0, s.days)
	released := s.answer(lost, 1)
	// A follower learns from the next entry that one is committed, and only that is proof.
	for range 2 {
		s.answer(s.job(1, traffic.Last(1, s.days)), 1)
	}
	s.Kill(1, 2)
	restore(true)
	restoreMemory() // or node 2 would wait for node 1
	s.Restart(2, 3)
	s.answer(s.job(2, s.days), 3)
	for range 2 {
		s.answer(s.job(3, traffic.Last(1, s.days)), 3)
	}

	s.Restart(1)
	clustertest.Await(t, func() error {
		status, err := s.Admin.Status(t.Context())
		if !strings.Contains(fmt.Sprint(status.Problems), "has put their charges back") {
			return errors.Join(err, fmt.Errorf("the problems are %q", status.Problems))
		}
		budget, err := s.Admin.Budget(t.Context(), s.dataset.Name, s.days)
		for _, block := range budget.Blocks {
			if block.Day != s.days.Last && block.Spent != 2*record.LeastCost {
				return fmt.Errorf("after two jobs of %s, there is %+v", record.LeastCost, block)
			}
		}
		return err
	})
	clustertest.Await(t, func() error {
		if again := lost.Get(3, time.Second); again.Status != http.StatusOK || !bytes.Equal(again.Body, released.Body) {
			return fmt.Errorf("the answer was %s\nand is now %s%s", released.Body, again.Body, again.Error)
		}
		return nil
	})
}
