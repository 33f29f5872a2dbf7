package operations

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/cluster/database"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hashFiles returns the hash of every file under a folder but the nodes' logs.
func hashFiles(t *testing.T, cluster *clustertest.Cluster) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	must(t, filepath.WalkDir(cluster.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == cluster.Node(1).Log {
			return err
		}
		data, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	return hashes
}

// alter changes the last file that matches a pattern, and returns what undoes that.
func alter(t *testing.T, pattern string, change func(data []byte)) (undo func() error) {
	paths, err := filepath.Glob(pattern)
	must(t, err)
	path := slices.Max(paths)
	old, err := os.ReadFile(path)
	must(t, err)
	data := slices.Clone(old)
	change(data)
	must(t, os.WriteFile(path, data, 0o600))
	return func() error { return os.WriteFile(path, old, 0o600) }
}

func addFile(t *testing.T, path string) (undo func() error) {
	must(t, os.WriteFile(path, nil, 0o600))
	return func() error { return os.Remove(path) }
}

// alterFrames changes the frames of a Raft log's file, which must keep their sizes.
func alterFrames(t *testing.T, segment []byte, change func(frame *raftlog.Frame, entries []byte)) {
	const headBytes = 20
	for len(segment) >= headBytes && binary.LittleEndian.Uint32(segment[4:]) > 0 {
		whole := segment[:binary.LittleEndian.Uint32(segment[4:])]
		message := whole[headBytes:][:binary.LittleEndian.Uint32(whole[16:])]
		frame := new(raftlog.Frame)
		must(t, proto.Unmarshal(message, frame))
		change(frame, whole[headBytes+len(message):])
		encoded, err := proto.Marshal(frame)
		must(t, err)
		copy(message, encoded)
		binary.LittleEndian.PutUint32(whole, crc32.Checksum(whole[4:], castagnoli))
		segment = segment[len(whole):]
	}
}

// swapLedgerFormat changes the number in the header of a node's only shard.
func swapLedgerFormat(t *testing.T, path string, number byte) (old byte) {
	db, err := database.Open(vfs.Default, path, new(pebble.Options), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	iterator, err := db.NewIter(nil)
	must(t, err)
	for more := iterator.First(); more; more = iterator.Next() {
		if string(iterator.Key()[8:]) == "\x02h" { // after the store's ID
			header := slices.Clone(iterator.Value())
			old, header[1] = header[1], number
			must(t, db.Set(iterator.Key(), header, pebble.NoSync))
		}
	}
	must(t, errors.Join(iterator.Close(), db.Flush(nil), db.Close()))
	return old
}

func TestDataFromALaterReleaseStopsTheNodeAndIsLeftAlone(t *testing.T) {
	const later = 99
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	days := cluster.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "0.0001"}
	before, err := cluster.Admin.SubmitRaw(t.Context(), "before", request, 0)
	must(t, err)
	cluster.Stop(1)
	folders, err := filepath.Glob(filepath.Join(cluster.Dir, "data", "*"))
	must(t, err)
	data := folders[0]

	const pebbleMarker = "/marker.format-version.000099.099"
	for name, upgrade := range map[string]func() (undo func() error){
		"the states' database": func() func() error { return addFile(t, data+"/replica/current/state"+pebbleMarker) },
		"the answers' index":   func() func() error { return addFile(t, data+"/answers/index"+pebbleMarker) },
		"the answers":          func() func() error { return addFile(t, data+"/answers/format.99") },
		"the catalog":          func() func() error { return addFile(t, data+"/catalog/entries.99") },
		"the owner's name":     func() func() error { return addFile(t, data+"/owner.99") },
		"a manifest": func() func() error {
			path := fmt.Sprintf("%s/blocks/1_9_%x.manifest", data, sha256.Sum256([]byte{later}))
			undo := addFile(t, path)
			must(t, os.WriteFile(path, []byte{later}, 0o600))
			return undo
		},
		"the Raft log": func() func() error {
			return alter(t, data+"/replica/current/log/*.log", func(segment []byte) {
				alterFrames(t, segment, func(frame *raftlog.Frame, _ []byte) {
					if frame.Identity != nil {
						frame.Identity.Format = later
					}
				})
			})
		},
		"the ledger's entries": func() func() error {
			return alter(t, data+"/replica/current/log/*.log", func(segment []byte) {
				alterFrames(t, segment, func(frame *raftlog.Frame, entries []byte) {
					for _, record := range frame.Records {
						for _, head := range record.Entries {
							if record.Group != uint32(catalog.Group) && head.Type == 0 && head.Size > 0 {
								entries[1] = later // the value of the first field
							}
							entries = entries[head.Size:]
						}
					}
				})
			})
		},
		"the ledger's state": func() func() error {
			setLedgerFormat := func(number byte) (old byte) { return swapLedgerFormat(t, data+"/replica/current/state", number) }
			old := setLedgerFormat(later)
			return func() error { setLedgerFormat(old); return nil }
		},
	} {
		undo := upgrade()
		files, logged := hashFiles(t, cluster), len(cluster.Log(1))
		cluster.Restart(1)
		code := cluster.Wait(1)
		if said := cluster.Log(1)[logged:]; code != node.ExitOutdated || !strings.Contains(said, "a later release") {
			t.Fatalf("%s: the node ended with code %d, and said %s", name, code, said)
		}
		if !maps.Equal(files, hashFiles(t, cluster)) {
			t.Fatalf("%s: the node changed its files", name)
		}
		must(t, undo())
	}

	cluster.Restart(1)
	cluster.AwaitHealthy()
	after, err := cluster.Admin.SubmitRaw(t.Context(), "before", request, 0)
	if err != nil || after.Status != 200 || string(after.Body) != string(before.Body) {
		t.Errorf("the job had %s, and now has %s: %v", before.Body, after.Body, err)
	}
}

// fillDisk takes all the room on a file system, and returns what frees it.
func fillDisk(t *testing.T, dir string) (free func()) {
	file, err := os.CreateTemp(dir, "ballast")
	must(t, err)
	for page := make([]byte, 4096); err == nil; {
		_, err = file.Write(page)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	must(t, file.Close())
	return func() { must(t, os.Remove(file.Name())) }
}

func TestNodeOnAFullDiskSaysSoAndRecovers(t *testing.T) {
	disk := smallDisk(t)
	small := 0
	cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) {
		if strings.HasSuffix(config.DataDir, "2") {
			config.DataDir, small = filepath.Join(disk, "data"), 2
		}
	}})
	days := cluster.LoadVisits(synth.Schema(), synth.Spec{From: day.Date(2026, 1, 1), Days: 2, Rows: 100})
	cluster.AwaitHealthy()
	jobs := 0
	runJob := func() {
		jobs++
		// The comment is stored with the job, and soon uses the room that the Raft log has set aside.
		sql := fmt.Sprintf("%s WHERE age > %d -- %s", countSQL, jobs%90, strings.Repeat("x", 30_000))
		request := client.JobRequest{SQL: sql, From: days.First, To: days.Last, Rho: "0.0001"}
		reply, err := cluster.Admin.SubmitRaw(t.Context(), fmt.Sprint("job", jobs), request, 0)
		if err != nil || reply.Status != 200 {
			t.Fatalf("job %d: %d %s: %v", jobs, reply.Status, reply.Body, err)
		}
	}
	saysFull := func() error {
		runJob()
		status, err := cluster.Through(1).Status(t.Context())
		if err == nil && !strings.Contains(status.Nodes[small-1].NotReady, "its disk is full") {
			err = fmt.Errorf("%q", status.Problems)
		}
		return err
	}

	free := fillDisk(t, disk)
	clustertest.Await(t, saysFull)
	free()
	cluster.AwaitHealthy()

	cluster.Kill(small)
	free = fillDisk(t, disk)
	cluster.Restart(small)
	clustertest.Await(t, saysFull)
	free()
	cluster.AwaitHealthy()
	cluster.Kill(3)
	runJob()
	if _, err := os.Stat(filepath.Join(disk, "data", "replica", "set-aside")); err == nil {
		t.Error("the data was set aside, though nothing was lost")
	}
}

func TestNodeOnAReadOnlyDiskSaysSoAndRecovers(t *testing.T) {
	disk := smallDisk(t)
	cluster := clustertest.Start(t, clustertest.Options{Configure: func(config *node.Config) {
		if strings.HasSuffix(config.DataDir, "2") {
			config.DataDir = filepath.Join(disk, "data")
		}
	}})
	days := spendOnce(t, cluster)
	cluster.Stop(2)
	must(t, exec.Command("mount", "-o", "remount,ro", disk).Run())
	cluster.Restart(2)
	awaitProblem(t, cluster.Through(1), "read-only file system")
	if process := cluster.Node(2); process.CheckServing(t.Context()) == nil {
		t.Error("the node says that it is ready")
	}
	// A proxy sends some of the console's files to every node.
	for path, want := range map[string]int{"/": http.StatusOK, "/console/app.js": http.StatusOK, "/v1/jobs": http.StatusServiceUnavailable} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Node(2).URL+path, nil)
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s got %d, want %d", path, response.StatusCode, want)
		}
	}
	must(t, exec.Command("mount", "-o", "remount,rw", disk).Run())
	wantSpentOnce(t, cluster, days)
}

func TestANodeOnAReadOnlyDiskCanBeRemoved(t *testing.T) {
	disk := smallDisk(t)
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Configure: func(config *node.Config) {
		if strings.HasSuffix(config.DataDir, "2") {
			config.DataDir = filepath.Join(disk, "data")
		}
	}})
	days := spendOnce(t, cluster)
	cluster.AwaitHealthy()
	cluster.Stop(2)
	must(t, exec.Command("mount", "-o", "remount,ro", disk).Run())
	cluster.Restart(2)
	awaitProblem(t, cluster.Through(1), "read-only file system")
	cluster.Run("cluster", "drain", "2")
	cluster.Run("cluster", "remove", "2", "--wait", "2m")
	wantSpentOnce(t, cluster, days)
}

// smallDisk mounts a file system that a test can fill.
func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", dir).CombinedOutput(); err != nil {
		t.Skipf("this user cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() { must(t, exec.Command("umount", "--lazy", dir).Run()) })
	return dir
}
