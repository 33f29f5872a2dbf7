package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/cluster/replica/raftlog"
)

// A machine's memory is a folder for each user in Linux's shared memory, with a file for each disk
// of each mark file. A file has the mark, the mark file's path, a zero byte and a tail, which is the
// time of the write. It is locked while it is in use.
const (
	sharedMemory = "/dev/shm"
	tmpfsMagic   = 0x01021994
)

func memoryFolder() string { return filepath.Join(sharedMemory, fmt.Sprint("ration-", os.Getuid())) }

func memoryPrefix(markFile string) string {
	return filepath.Join(memoryFolder(), fmt.Sprintf("%.16x-", sha256.Sum256([]byte(markFile))))
}

// MemoryFiles lists what this machine's memory has for a mark file.
func MemoryFiles(markFile string) []string {
	paths, _ := filepath.Glob(memoryPrefix(markFile) + "*") // the pattern is well formed
	return paths
}

// ClearMemory deletes the MemoryFiles, as a boot would.
func ClearMemory(markFile string) error {
	for _, path := range MemoryFiles(markFile) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// machineMemory is a raftlog.Memory. Whatever goes wrong with it, it only forgets.
type machineMemory struct {
	markFile string
	logger   *slog.Logger

	losses atomic.Uint64 // of time, since the process started

	mutex sync.Mutex
	disk  uint64
	file  *os.File // that disk's, or nil
	leads []peerLead
	// These uptimes are when dates suggested lost time, and when each known peer last showed its clock.
	doubtedAt time.Duration
	checkedAt map[NodeID]time.Duration
	pulse     pulse
}

// A file's own record of when it was written is at most stampSlack before the kernel's.
const stampSlack = 100 * time.Millisecond

func (m *machineMemory) Recall(disk uint64) raftlog.Mark {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file == nil {
		m.disk = 0
	}
	if !m.use(disk) {
		return raftlog.Mark{}
	}
	data, err := os.ReadFile(m.file.Name())
	markFile, stamp := splitMemoryFile(data)
	if err != nil || markFile == "" {
		return raftlog.Mark{}
	}
	if m.wasPutBack(stamp) {
		m.logger.Warn("the mark in the machine's memory is a copy, so this start counts as a boot")
		return raftlog.Mark{}
	}
	return raftlog.DecodeMark(data)
}

// wasPutBack reports whether something other than a node wrote the file last, as the restore of a
// container or of all files would. No program can set a file's change time. Release 0.4.0 left no stamp.
func (m *machineMemory) wasPutBack(stamp []byte) bool {
	var written int64
	if _, err := binary.Decode(stamp, binary.LittleEndian, &written); err != nil {
		return false
	}
	var info unix.Stat_t
	return unix.Fstat(int(m.file.Fd()), &info) != nil || time.Duration(info.Ctim.Nano()-written) > stampSlack
}

func (m *machineMemory) Keep(mark raftlog.Mark) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.use(mark.Disk) {
		stamp := time.Now().UnixNano()
		if _, err := m.file.WriteAt(binary.LittleEndian.AppendUint64(m.head(mark), uint64(stamp)), 0); err != nil {
			m.warn(errors.Join(err, os.Remove(m.file.Name()))) // an old mark would vouch for an old copy
			m.closeFile()
		}
		if time.Duration(time.Now().UnixNano()-stamp) <= stampSlack { // or else a pause has made it look like a copy
			return
		}
	}
}

// head returns all of a file but its tail.
func (m *machineMemory) head(mark raftlog.Mark) []byte {
	return append(append(mark.Append(nil), m.markFile...), 0)
}

func splitMemoryFile(data []byte) (markFile string, tail []byte) {
	path, tail, _ := bytes.Cut(data[min(len(data), raftlog.MarkBytes):], []byte{0})
	return string(path), tail
}

// use reports whether the disk's file is open.
func (m *machineMemory) use(disk uint64) bool {
	if m.disk != disk {
		m.closeFile()
		m.disk = disk
		if err := m.open(); err != nil {
			m.warn(err)
			m.closeFile()
		}
	}
	return m.file != nil
}

func (m *machineMemory) open() (err error) {
	if err := makeMemoryFolder(); err != nil {
		return err
	}
	m.file, err = os.OpenFile(fmt.Sprintf("%s%016x", memoryPrefix(m.markFile), m.disk), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(m.file.Fd()), syscall.LOCK_SH); err != nil {
		return err
	}
	forgetDeletedNodes(memoryFolder(), spareMemoryFiles)
	if info, err := m.file.Stat(); err != nil || info.Size() > 0 {
		return err
	}
	if _, err = m.file.WriteAt(m.head(raftlog.Mark{}), 0); err != nil {
		return errors.Join(err, os.Remove(m.file.Name()))
	}
	return nil
}

func (m *machineMemory) warn(err error) {
	m.logger.Warn("cannot keep a mark in the machine's memory, so this node's next start will count as a boot", "error", err)
}

func (m *machineMemory) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeFile()
}

func (m *machineMemory) closeFile() {
	if m.file != nil {
		_ = m.file.Close() // it has nothing to flush
		m.file = nil
	}
}

func makeMemoryFolder() error {
	folder := memoryFolder()
	if err := os.Mkdir(folder, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	var info syscall.Stat_t
	var system syscall.Statfs_t
	if err := errors.Join(syscall.Lstat(folder, &info), syscall.Statfs(folder, &system)); err != nil {
		return err
	}
	if info.Mode&syscall.S_IFMT != syscall.S_IFDIR || info.Mode&0o077 != 0 || int(info.Uid) != os.Getuid() || system.Type != tmpfsMagic {
		return fmt.Errorf("%s is not a private folder in memory", folder)
	}
	return nil
}

// spareMemoryFiles are left alone, since a mark file that seems gone may be in another container.
// Only a machine that makes many short-lived clusters has more.
const spareMemoryFiles = 512

// forgetDeletedNodes removes the files that are not in use and whose mark files are gone, if a folder has more than spare.
func forgetDeletedNodes(folder string, spare int) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*")) // the pattern is well formed
	if len(paths) <= spare {
		return
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		markFile, _ := splitMemoryFile(data)
		if err != nil || markFile == "" {
			continue
		}
		if _, err := os.Stat(markFile); errors.Is(err, os.ErrNotExist) {
			removeUnlessLocked(path)
		}
	}
}

func removeUnlessLocked(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.Remove(path) // the next node to start tries again
	}
}
