//go:build !linux

package node

// ShortenQuantum does nothing but on Linux.
func ShortenQuantum() {}
