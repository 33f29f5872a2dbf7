package operations

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestALeaderThatIsMostlyStoppedIsReplaced(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	slow := int(cluster.AwaitHealthy().Shards[0].Wanted[0])
	other := cluster.Through(slow%3 + 1)
	clustertest.Await(t, func() error { return leads(t, other, slow) })

	stop, stopped := make(chan struct{}), make(chan struct{})
	go func(pid int) {
		defer close(stopped)
		for {
			_ = syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(600 * time.Millisecond)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			select {
			case <-stop:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}(cluster.Node(slow).PID)
	resume := sync.OnceFunc(func() {
		close(stop)
		<-stopped
	})
	defer resume()
	began := time.Now()
	var status client.Status
	clustertest.Await(t, func() (err error) {
		if status, err = other.Status(t.Context()); err != nil {
			return err
		}
		if leader := int(status.Shards[0].Leader); leader == slow || leader == 0 {
			return fmt.Errorf("node %d leads", leader)
		}
		return nil
	})
	t.Logf("status showed another leader after %v", time.Since(began))
	lastSlow := time.Now() // it is found slow after this, so its probation ends no sooner than 30 s from here
	awaitProblem(t, other, fmt.Sprintf("node %d is slow", slow))
	_, err := count(t.Context(), other, days)
	resume()
	must(t, err)

	// A preferred node that had not been slow would be given its group back in half this time.
	cluster.Run("status", "--wait", clustertest.Patience.String()) // which fails unless it stops being slow
	time.Sleep(3 * time.Second)
	if leads(t, other, slow) == nil && time.Since(lastSlow) < 30*time.Second && !anotherHasStalled(cluster, slow) {
		t.Error("the slow node took the shard straight back")
	}
}

// anotherHasStalled reports whether one of the two sound nodes has found the other silent. Any node may win the election that follows.
func anotherHasStalled(cluster *clustertest.Cluster, slow int) bool {
	missed := func(node, peer int) bool {
		return strings.Contains(cluster.Log(node), fmt.Sprintf(`stopped answering","node":%d,"peer":%d`, node, peer))
	}
	first, second := slow%3+1, (slow+1)%3+1
	return missed(first, second) || missed(second, first)
}

func leads(t *testing.T, through *client.Client, id int) error {
	status, err := through.Status(t.Context())
	if err == nil && int(status.Shards[0].Leader) != id {
		err = fmt.Errorf("node %d leads, and not node %d", status.Shards[0].Leader, id)
	}
	return err
}
