package operations

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// wantRefused starts node 1, which must end, say why and change nothing.
func wantRefused(t *testing.T, cluster *clustertest.Cluster, reason string) {
	t.Helper()
	files, logged := hashFiles(t, cluster), len(cluster.Log(1))
	cluster.Restart(1)
	code := cluster.Wait(1)
	if said := cluster.Log(1)[logged:]; code != node.ExitFailed || !strings.Contains(said, reason) {
		t.Fatalf("the node ended with code %d, and said %s", code, said)
	}
	if !maps.Equal(files, hashFiles(t, cluster)) {
		t.Fatal("the node changed some files")
	}
}

func swap(t *testing.T, a, b string) {
	must(t, os.Rename(a, a+".swapped"))
	must(t, os.Rename(b, a))
	must(t, os.Rename(a+".swapped", b))
}

// awaitOpened waits until a node has marked a new data folder as its disk.
func awaitOpened(t *testing.T, dir string) {
	clustertest.Await(t, func() error {
		_, err := os.Stat(filepath.Join(dir, "replica", "current", "state"))
		return err
	})
}

func TestANodeRefusesAnothersDataAndChangesNothing(t *testing.T) {
	other := clustertest.Start(t, clustertest.Options{Nodes: 1})
	other.Stop(1)
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 2})
	days := spendOnce(t, cluster)
	cluster.Stop(1)
	cluster.Stop(2)
	own := cluster.Node(1).Dir
	for _, foreign := range []string{other.Node(1).Dir, cluster.Node(2).Dir} {
		swap(t, own, foreign)
		wantRefused(t, cluster, "has the data of cluster")
		swap(t, own, foreign)
	}
	cluster.Restart(1)
	cluster.Restart(2)
	wantSpentOnce(t, cluster, days)
}

// Releases before 0.3.0 named no owner, and wrote identities and marks of format 1.
func TestDataThatNamesNoOwnerIsAdoptedOnlyByTheNodeThatRanOnIt(t *testing.T) {
	other := clustertest.Start(t, clustertest.Options{Nodes: 1})
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	days := spendOnce(t, cluster)
	owners := func(c *clustertest.Cluster) []string {
		paths, err := filepath.Glob(filepath.Join(c.Node(1).Dir, "owner.*"))
		must(t, err)
		return paths
	}
	for _, c := range []*clustertest.Cluster{other, cluster} {
		c.Stop(1)
		for _, path := range owners(c) {
			must(t, os.Remove(path))
		}
	}
	mark := filepath.Join(cluster.ConfigDir(1), "mark")
	must(t, os.Truncate(mark, raftlog.MarkBytes))
	const reason = "names no cluster"
	wantRefused(t, cluster, reason) // as when a new configuration is copied over one whose marks stay

	alter(t, filepath.Join(cluster.ConfigDir(1), node.IdentityFile), func(text []byte) {
		copy(text, strings.Replace(string(text), `"Format": 2`, `"Format": 1`, 1))
	})
	swap(t, cluster.Node(1).Dir, other.Node(1).Dir)
	wantRefused(t, cluster, reason)
	swap(t, cluster.Node(1).Dir, other.Node(1).Dir)

	must(t, os.Rename(mark, mark+".away"))
	wantRefused(t, cluster, reason)
	must(t, os.Rename(mark+".away", mark))

	// Its first start comes before its disk is mounted.
	dir := cluster.Node(1).Dir
	must(t, os.Rename(dir, dir+".unmounted"))
	cluster.Restart(1)
	awaitOpened(t, dir)
	cluster.Kill(1)
	swap(t, dir, dir+".unmounted")

	cluster.Restart(1)
	wantSpentOnce(t, cluster, days)
	if len(owners(cluster)) != 1 {
		t.Fatalf("the owners are %q", owners(cluster))
	}

	cluster.Stop(1)
	must(t, os.Remove(owners(cluster)[0]))
	alter(t, filepath.Join(cluster.ConfigDir(1), node.IdentityFile), func(text []byte) {
		copy(text, strings.Replace(string(text), `"Format": 1`, `"Format": 2`, 1))
	})
	cluster.Restart(1) // its mark is of this release now
	wantSpentOnce(t, cluster, days)
}

func TestDisksThatAreMountedLateLoseNothing(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	for _, id := range []int{1, 2, 3} {
		cluster.Kill(id)
	}
	for _, id := range []int{1, 2} {
		must(t, os.Rename(cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted"))
	}
	for _, id := range []int{1, 2, 3} {
		cluster.Restart(id)
	}
	for _, id := range []int{1, 2} {
		awaitOpened(t, cluster.Node(id).Dir)
	}
	cluster.Kill(1)
	cluster.Signal(2, syscall.SIGSTOP) // its disk comes while it runs, and at one stroke
	for _, id := range []int{1, 2} {
		swap(t, cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted")
	}
	cluster.Restart(1)
	cluster.Signal(2, syscall.SIGCONT)
	wantSpentOnce(t, cluster, days)
	if aside, _ := filepath.Glob(filepath.Join(cluster.Dir, "data/*/replica/set-aside")); len(aside) > 0 {
		t.Errorf("nodes gave up their data: %q", aside)
	}
}

func TestNodesThatAllStartedWithoutTheirDisksGoBackToThem(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
		must(t, os.Rename(cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted"))
	}
	for id := 1; id <= 3; id++ {
		cluster.Restart(id)
		awaitOpened(t, cluster.Node(id).Dir)
	}
	for id := 1; id <= 3; id++ {
		cluster.Signal(id, syscall.SIGSTOP) // its disk comes at one stroke
		swap(t, cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted")
	}
	for id := 1; id <= 3; id++ {
		cluster.Signal(id, syscall.SIGCONT)
	}
	wantSpentOnce(t, cluster, days)
}

// The mount point has the data of an earlier time, and only the disk has the catalog that the mark asks for.
func TestANodeLeavesAnOutdatedMountPointAtOnce(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	dir := cluster.Node(1).Dir
	cluster.Run("user", "add", "ada")
	cluster.Stop(1)
	must(t, os.CopyFS(dir+".unmounted", os.DirFS(dir)))
	cluster.Restart(1)
	cluster.AwaitHealthy()
	days := spendOnce(t, cluster)
	cluster.Stop(1)
	swap(t, dir, dir+".unmounted")
	cluster.Restart(1)
	clustertest.Await(t, func() error {
		if strings.Count(cluster.Log(1), `"msg":"started"`) < 3 {
			return errors.New("node 1 has not started")
		}
		return nil
	})
	cluster.Signal(1, syscall.SIGSTOP)
	swap(t, dir, dir+".unmounted")
	cluster.Signal(1, syscall.SIGCONT)
	wantSpentOnce(t, cluster, days)
}

// Two nodes in turn have healed onto their bare mount points, which so have most of the votes.
func TestNodesGoBackToTheirDisksOneAtATime(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	for _, id := range []int{2, 3} {
		cluster.AwaitHealthy()
		cluster.Kill(id)
		must(t, os.Rename(cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted"))
		cluster.Restart(id)
	}
	cluster.AwaitHealthy()
	for _, id := range []int{2, 3} {
		cluster.Signal(id, syscall.SIGSTOP)
		swap(t, cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted")
		cluster.Signal(id, syscall.SIGCONT)
	}
	clustertest.Await(t, func() error {
		for _, id := range []int{2, 3} {
			if strings.Count(cluster.Log(id), `"msg":"started"`) < 3 {
				return fmt.Errorf("node %d has not started again", id)
			}
		}
		return nil
	})
	wantSpentOnce(t, cluster, days)
}

func TestARelativeConfigurationIsFoundAsTheKernelFindsIt(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	days := spendOnce(t, cluster)
	cluster.Stop(1)
	link := filepath.Join(t.TempDir(), "etc", "ration")
	must(t, errors.Join(os.Mkdir(filepath.Dir(link), 0o700), os.Symlink(cluster.ConfigDir(1), link)))
	command := ration(t, []string{"PWD=" + link}, "node", "--config", ".")
	command.Dir = link
	background(t, command)
	wantSpentOnce(t, cluster, days)
}

// Nobody can tell what the absent node lacks, so the hidden folder may have the last copy of something.
func TestANodeKeepsToAHiddenFolderWhileAnotherIsDown(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	cluster.Kill(2)
	cluster.Kill(1)
	dir := cluster.Node(1).Dir
	must(t, os.Rename(dir, dir+".unmounted"))
	cluster.Restart(1)
	awaitProblem(t, cluster.Through(1), "node 2 is down") // so it has the catalog
	cluster.Signal(1, syscall.SIGSTOP)
	swap(t, dir, dir+".unmounted")
	cluster.Signal(1, syscall.SIGCONT)
	clustertest.Await(t, func() error {
		if !strings.Contains(cluster.Log(1), "mounted over") {
			return errors.New("node 1 has not noticed its disk")
		}
		return nil
	})
	if strings.Contains(cluster.Log(1), "starting again") {
		t.Fatal("node 1 has left its folder")
	}
	cluster.Restart(2)
	cluster.AwaitHealthy()
	if !strings.Contains(cluster.Log(1), "starting again") {
		t.Fatal("the cluster is healthy, and node 1 is on its hidden folder")
	}
	wantSpentOnce(t, cluster, days)
}
