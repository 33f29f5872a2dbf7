package scanning

import "golang.org/x/sys/unix"

// adviseHugePages spares scans a page-table walk for every 4 KiB. It is only advice.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
