//go:build !linux

package admission

import "net"

func deferAccept(*net.TCPListener) {}
