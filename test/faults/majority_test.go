package faults

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func TestMinorityGrantsNothingAndSaysWhyWhileMajorityCarriesOn(t *testing.T) {
	s := newScene(t, 5, 2, 5)
	leader := int(s.newestShard().Leader)
	minority := []int{leader, s.Others(leader)[0]}
	week := traffic.Last(7, s.days)

	heal := s.Split(minority...)
	stranded := []*traffic.Job{s.job(0, traffic.Last(1, s.days)), s.job(1, week)}
	for i, node := range minority {
		s.withhold(stranded[i], node)
	}
	for _, node := range s.Others(minority...) {
		elsewhere := s.job(2, s.days)
		s.answer(elsewhere, node)
		if node == s.Others(minority...)[0] {
			if reply := elsewhere.Get(leader, 0); !traffic.Unknown(reply.Status) {
				t.Errorf("the minority cannot know of this job, and replied %d: %s", reply.Status, reply.Body)
			}
		}
	}
	heal()

	for i, node := range minority {
		s.answer(stranded[i], node)
	}
	s.finish()
}

func TestJobsOnAHealthyShardNeedNoOtherGroup(t *testing.T) {
	t.Parallel()
	s := newScene(t, 7, 6, 3)
	// Every node has the newest 35 days, so these need no other node's data. They
	// are in the run before the newest, so their shard is not the scheduler's.
	days := client.Range{First: s.days.Last - 9, Last: s.days.Last - 3}
	members := traffic.Members(s.status.Shards[record.Shard(days.Last, s.Shards)])
	var survivors []int
	for i, member := range members {
		pair := []int{member, members[(i+1)%len(members)]}
		if !hasMajority(pair, s.status.Catalog) && !hasMajority(pair, s.newestShard()) {
			survivors = pair
		}
	}
	if survivors == nil {
		t.Fatalf("every majority of %v is also one of the catalog or the newest shard: %+v", members, s.status)
	}

	s.Kill(s.Others(survivors...)...)
	// The analysts' indexes are on every shard in turn, so most of them are down.
	throughOutage(func() {
		for analyst := range s.Shards {
			job := s.job(analyst, days)
			s.answer(job, survivors[0])
			s.answer(job, survivors[1])
		}
	})
	blocked := s.job(0, traffic.Last(1, s.days))
	s.withhold(blocked, survivors[0])
	if reply := s.job(0, days).Get(survivors[0], 0); reply.Status == http.StatusNotFound {
		t.Errorf("a node that cannot ask every shard is sure that a job does not exist: %s", reply.Body)
	}

	s.Restart(s.Others(survivors...)...)
	s.answer(blocked, survivors[0])
	s.finish()
}

func TestJobsResumeWhenTwoOfFiveAreDownAndAThirdRestarts(t *testing.T) {
	s := newScene(t, 5, 2, 5)
	leader := int(s.newestShard().Leader)
	down := []int{leader, s.Others(leader)[0]}
	up := s.Others(down...)
	s.Kill(down...)
	for _, third := range up {
		before := s.job(0, s.days)
		s.answer(before, third)
		s.Kill(third)
		s.Restart(third)
		s.answer(s.job(1, s.days), third)
		s.answer(before, third)
	}
	s.Restart(down...)
	s.finish()
}

// Random faults are soon undone, so they don't show that jobs run while one lasts.
func TestJobsGoOnWhileTheLeaderStaysHalfConnected(t *testing.T) {
	s := newScene(t, 3, 2, 3)
	for name, harm := range map[string]func(leader int) (heal func()){
		"deaf": func(leader int) func() { return s.Cut(s.Others(leader), []int{leader}) },
		"mute": func(leader int) func() { return s.Cut([]int{leader}, s.Others(leader)) },
	} {
		s.status = s.awaitHealthy()
		leader := int(s.newestShard().Leader)
		t.Log("the leader is", name)
		heal := harm(leader)
		for _, node := range s.Others(leader) {
			s.answer(s.job(0, s.days), node)
		}
		heal()
	}
	s.finish()
}

// The third node still follows the leader, so no election need come to the rescue.
// A try in which one does proves nothing, and is made again.
func TestJobsGoRoundABrokenLinkToTheLeader(t *testing.T) {
	s := newScene(t, 3, 1, 3)
	clustertest.Await(t, func() error {
		s.status = s.awaitHealthy()
		before := s.newestShard()
		leader := []int{int(before.Leader)}
		far := s.Others(leader...)[:1]
		defer s.Cut(leader, far)()
		defer s.Cut(far, leader)()
		s.answer(s.job(0, s.days), far[0])
		status, err := s.Admin.Status(t.Context())
		if err == nil && status.Shards[0].Term != before.Term {
			err = errors.New("an election moved the leader")
		}
		return err
	})
	s.finish()
}

// The node cannot catch up when the job arrives, and can reach its home a moment later.
func TestNodeThatMissedALoadDoesNotDenyItsDays(t *testing.T) {
	s := newScene(t, 3, 1, 3)
	node := s.Others(int(s.status.Catalog.Leader), int(s.newestShard().Leader))[0]
	heal := s.Split(node)
	next := client.Range{First: s.days.Last + 1, Last: s.days.Last + 1}
	clustertest.Must(t, s.Load(t.Context(), s.dataset, next, 0))
	job := s.job(0, next)
	time.AfterFunc(time.Second, heal)
	if reply := job.Put(node, 0); reply.Status != http.StatusOK && !traffic.Unknown(reply.Status) {
		t.Errorf("a job on a loaded day got %d: %s", reply.Status, reply.Body)
	}
	s.answer(job, node)
	s.finish()
}
