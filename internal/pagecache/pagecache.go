// Package pagecache lets a scrub read the disk, and not the system's copy of it in memory.
package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// Drop asks the system to forget its copy of a file, so that the next read shows any damage
// on the disk. It is only advice, and the read that follows reports a file that is missing.
func Drop(fs vfs.FS, path string) {
	file, err := fs.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if file.Fd() != vfs.InvalidFd {
		drop(int(file.Fd()))
	}
}
