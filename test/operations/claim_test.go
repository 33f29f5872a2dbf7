package operations

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ration/internal/cluster/replica"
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

// mountWhileRunning gives a node its unmounted disk, at one stroke as the node sees it.
func mountWhileRunning(t *testing.T, cluster *clustertest.Cluster, id int) {
	cluster.Signal(id, syscall.SIGSTOP)
	swap(t, cluster.Node(id).Dir, cluster.Node(id).Dir+".unmounted")
	cluster.Signal(id, syscall.SIGCONT)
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
		inner, err := filepath.Glob(filepath.Join(c.Node(1).Dir, "*", "owner.*"))
		must(t, err)
		return append(paths, inner...)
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
	if len(owners(cluster)) == 0 {
		t.Fatal("the data still names no owner")
	}
}

func lastingDisks(config *node.Config) { config.Disks = node.LastingDisks }

// unmount leaves an empty mount point in a folder's place. mount fails the test if anything was written there.
func unmount(t *testing.T, folder string) (mount func()) {
	must(t, errors.Join(os.Rename(folder, folder+".unmounted"), os.Mkdir(folder, 0o700)))
	return func() { must(t, syscall.Rename(folder+".unmounted", folder)) }
}

// awaitWaiting waits until a node says why it is not ready, and what to run.
func awaitWaiting(t *testing.T, cluster *clustertest.Cluster, id int, reason string) {
	t.Helper()
	process := cluster.Node(id)
	clustertest.Await(t, func() error {
		if said := fmt.Sprint(process.CheckServing(t.Context())); !strings.Contains(said, reason) || !strings.Contains(said, "ration disk new") {
			return errors.New(said)
		}
		return nil
	})
}

func TestANodeWritesNothingInPlaceOfADiskUntilItIsCalledNew(t *testing.T) {
	for folder, reason := range map[string]string{
		"data/node%d":         "its data_dir is empty",
		"data/node%d/replica": "its data_dir/replica is empty",
		"data/node%d/catalog": "its data_dir/catalog is empty",
		"data/node%d/blocks":  "its data_dir/blocks is empty",
		"data/node%d/answers": "its data_dir/answers is empty",
		"config/node%d/marks": "its mark_file is missing",
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) {
				config.Disks, config.MarkFile = node.LastingDisks, "marks/mark"
			}})
			days := spendOnce(t, cluster)
			cluster.AwaitHealthy()
			path := func(id int) string { return filepath.Join(cluster.Dir, fmt.Sprintf(folder, id)) }
			var mounts []func()
			for id := 1; id <= 3; id++ {
				cluster.Kill(id)
				mounts = append(mounts, unmount(t, path(id)))
				cluster.Restart(id)
				awaitWaiting(t, cluster, id, reason)
			}
			for _, mount := range mounts {
				mount()
			}
			wantSpentOnce(t, cluster, days)

			clustertest.Await(t, func() error { return os.RemoveAll(path(3)) }) // while the node runs
			awaitProblem(t, cluster.Through(1), "node 3 is not ready: this node's replicas have stopped: "+reason)
			cluster.Run("disk", "new", "--config", cluster.ConfigDir(3))
			wantSpentOnce(t, cluster, days)
			wantNothingSetAside(t, cluster)
		})
	}
}

func TestFilesThatANodeLeftOnAMountPointDoNotPassForItsDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, Configure: lastingDisks})
	for folder, file := range map[string]string{"blocks": "1_1_1.block", "answers": "format.1"} {
		cluster.Kill(1)
		path := filepath.Join(cluster.Node(1).Dir, folder)
		mount := unmount(t, path)
		must(t, os.WriteFile(filepath.Join(path, file), nil, 0o600))
		cluster.Restart(1)
		awaitWaiting(t, cluster, 1, folder+" is not the folder that it had")
		must(t, os.Remove(filepath.Join(path, file)))
		mount()
		cluster.AwaitHealthy()
	}
}

func wantNothingSetAside(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	if aside, _ := filepath.Glob(filepath.Join(cluster.Dir, "data/*/replica/set-aside")); len(aside) > 0 {
		t.Errorf("nodes gave up their data: %q", aside)
	}
}

func TestAMarkOfOtherDataCountsAsMissing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 2, Configure: lastingDisks})
	days := spendOnce(t, cluster)
	cluster.Stop(1)
	cluster.Stop(2)
	swap(t, filepath.Join(cluster.ConfigDir(1), "mark"), filepath.Join(cluster.ConfigDir(2), "mark"))
	files := hashFiles(t, cluster)
	cluster.Restart(1)
	awaitWaiting(t, cluster, 1, "is not the mark of this data")
	if !maps.Equal(files, hashFiles(t, cluster)) {
		t.Fatal("the node changed some files")
	}
	cluster.Restart(2)
	for id := 1; id <= 2; id++ {
		cluster.Run("disk", "new", "--config", cluster.ConfigDir(id))
	}
	wantSpentOnce(t, cluster, days)
	wantNothingSetAside(t, cluster)
}

// The nodes have lost their marks too, and begin new ones for the mount points.
func TestTemporaryDisksThatComeBackAfterAllAreUsedAgain(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	for id := 1; id <= 3; id++ {
		cluster.Kill(id)
		unmount(t, cluster.Node(id).Dir)
	}
	reinstallTogether(cluster, 1, 2)
	cluster.Restart(3)
	for id := 1; id <= 3; id++ {
		awaitOpened(t, cluster.Node(id).Dir)
		mountWhileRunning(t, cluster, id)
	}
	wantSpentOnce(t, cluster, days)
	wantNothingSetAside(t, cluster)
}

func TestANodeServesFromAReadOnlyConfigurationAndStillNoticesOldData(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, Configure: lastingDisks})
	config, data := cluster.ConfigDir(1), cluster.Node(1).Dir
	cluster.Stop(1)
	must(t, os.CopyFS(data+".old", os.DirFS(data)))
	if output, err := exec.Command("mount", "--bind", "-o", "ro", config, config).CombinedOutput(); err != nil {
		t.Skipf("this user cannot mount: %v: %s", err, output)
	}
	t.Cleanup(func() { must(t, exec.Command("umount", "--lazy", config).Run()) })
	cluster.Restart(1)
	wantSpentOnce(t, cluster, spendOnce(t, cluster))
	cluster.Stop(1)
	swap(t, data, data+".old")
	must(t, replica.ClearMemory(data+".mark"))
	cluster.Restart(1)
	clustertest.Await(t, func() error {
		_, err := os.Stat(filepath.Join(data, "replica", "set-aside"))
		return err
	})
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
	mountWhileRunning(t, cluster, 1)
	wantSpentOnce(t, cluster, days)
}

// Two nodes in turn have healed onto their bare mount points, which so have most of the votes.
func TestNodesKeepTheirVotesWhenADiskIsMountedOverThem(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	for _, id := range []int{2, 3} {
		cluster.Kill(id)
		unmount(t, cluster.Node(id).Dir)
		cluster.Restart(id)
		cluster.AwaitHealthy()
	}
	for _, id := range []int{2, 3} {
		mountWhileRunning(t, cluster, id)
	}
	clustertest.Await(t, func() error {
		if warnings := cluster.AwaitHealthy().Warnings; strings.Count(fmt.Sprint(warnings), "mounted over") != 2 {
			return fmt.Errorf("the warnings are %q", warnings)
		}
		return nil
	})
	days := spendOnce(t, cluster)
	for _, id := range []int{2, 3} {
		cluster.Stop(id)
		cluster.Restart(id)
		wantSpentOnce(t, cluster, days)
	}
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
