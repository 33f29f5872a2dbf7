package deploy

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// Site is where a node runs.
type Site struct {
	Host           string // loopback, in a local cluster
	Port, PeerPort int
	Zone           string
	Spare          bool // it holds nothing until another node is lost
	postgresPort   int  // see postgresAddress
}

// PeerAddress returns where other nodes reach a node at this site.
func (s Site) PeerAddress() string { return s.address(s.PeerPort) }

func (s Site) address(port int) string { return net.JoinHostPort(s.Host, strconv.Itoa(port)) }

// ParseSite reads HOST, HOST:PORT, or either followed by @ZONE. Clients use the
// port, and other nodes the next one.
func ParseSite(text string) (Site, error) {
	address, zone, _ := strings.Cut(text, "@")
	site := Site{Host: address, Port: DefaultPort, Zone: zone}
	if host, port, err := net.SplitHostPort(address); err == nil {
		site.Host = host
		site.Port, _ = strconv.Atoi(port) // Validate refuses 0
	}
	site.PeerPort = site.Port + 1
	return site, site.Validate()
}

const maxHostBytes = 240

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// Validate says what is wrong with a site.
func (s Site) Validate() error {
	if net.ParseIP(s.Host) == nil && (len(s.Host) > maxHostBytes || !hostName.MatchString(s.Host)) {
		return fmt.Errorf("%q is not a host name or an IP address; write a node as HOST, HOST:PORT or HOST:PORT@ZONE", s.Host)
	}
	if min(s.Port, s.PeerPort) < 1 || max(s.Port, s.PeerPort) > maxPort {
		return fmt.Errorf("a node needs two ports from 1 to %d, and would get %d and %d", maxPort, s.Port, s.PeerPort)
	}
	return nil
}

// IsThisMachine reports whether the host is a loopback address.
func (s Site) IsThisMachine() bool { return net.ParseIP(s.Host).IsLoopback() }
