package faults

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/testing/clustertest"
	"ration/test/faults/inject"
	"ration/test/faults/traffic"
)

// Only the leader and the forgetful node have the charge. If the forgetful one
// voted, it and the node that missed the charge would be a majority without it.
func TestNodeWithAnEmptyOrOldDiskLosesNothingWhileTheLeaderIsAway(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			s := newScene(t, 3, 1, 3)
			leader := int(s.newestShard().Leader)
			forgetful, behind := s.Others(leader)[0], s.Others(leader)[1]
			s.Kill(forgetful)
			restore := s.Copy(forgetful)
			s.Restart(forgetful)
			s.awaitHealthy()

			s.Kill(behind)
			charged := s.job(0, s.days)
			s.answer(charged, leader)
			s.Kill(leader, forgetful)
			if restore(false); disk == "empty" {
				s.Empty(forgetful)
			}
			s.Restart(forgetful, behind)
			s.withhold(s.job(1, s.days), behind)
			if reply := charged.Get(behind, 0); reply.Status == http.StatusNotFound {
				t.Fatalf("the charged job is forgotten: %s", reply.Body)
			}

			s.Restart(leader)
			s.awaitHealthy()
			s.Kill(leader) // the others can carry on only if the forgetful node has its vote back
			s.answer(charged, forgetful)
			s.answer(s.job(1, s.days), forgetful)
			s.Restart(leader)
			s.finish()
		})
	}
}

// Each node in turn is paused, so that the scans and uploads sent to it are
// under way, and then killed.
func TestDataNodeDiesDuringAScanOrALoad(t *testing.T) {
	s := newScene(t, 5, 4, 3)
	for victim := 2; victim <= 4; victim++ {
		s.Signal(syscall.SIGSTOP, victim)
		var work sync.WaitGroup
		job := s.job(0, s.days)
		work.Go(func() { job.Put(1, 0) })
		work.Go(func() {
			if err := s.Load(t.Context(), s.dataset, s.days, victim); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(100 * time.Millisecond)
		s.Kill(victim)
		work.Wait()
		s.answer(job, 1)
		s.answer(s.job(0, s.days), 5)

		s.Restart(victim)
		s.awaitHealthy()
		s.answer(s.job(0, s.days), victim)
	}
	s.finish()
}

func TestCorruptBlocksGiveTheRightAnswerAndAreRebuilt(t *testing.T) {
	s := newScene(t, 3, 1, 3)
	const victim = 2
	clustertest.Await(t, func() error {
		if parcels := s.RowFiles(victim, ".parcel"); len(parcels) > 0 { // which would be deleted, and not rebuilt
			return fmt.Errorf("%d parcels are not merged", len(parcels))
		}
		return nil
	})
	s.Kill(victim)
	sound := map[string][]byte{}
	for _, path := range s.RowFiles(victim, inject.RowSuffixes...) {
		content, err := os.ReadFile(path)
		clustertest.Must(t, err)
		clustertest.Must(t, inject.Corrupt(path))
		sound[path] = content
	}
	if len(sound) < catalog.FirstBuckets*s.days.Len()/28 {
		t.Fatalf("the node has %d files for %s", len(sound), s.days)
	}

	s.Restart(victim)
	s.answer(s.job(0, s.days), victim)
	clustertest.Await(t, func() error {
		for path, want := range sound {
			if content, _ := os.ReadFile(path); !bytes.Equal(content, want) {
				return fmt.Errorf("%s is not rebuilt", path)
			}
		}
		return nil
	})
	s.answer(s.job(0, traffic.Last(7, s.days)), victim)
	s.finish()
}
