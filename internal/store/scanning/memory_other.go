//go:build !linux

package scanning

func adviseHugePages([]byte) {}
