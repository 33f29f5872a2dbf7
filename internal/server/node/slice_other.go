//go:build !linux

package node

// ShortenSlices does nothing but on Linux.
func ShortenSlices() {}
