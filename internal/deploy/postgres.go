package deploy

import "ration/internal/server/node"

const (
	// machinePostgresPort is for a node on its own machine. It is not 5432, which a database there may need.
	machinePostgresPort = 5440
	// mostNodesWithThreePorts keeps the third ports of a local cluster among its first fifty.
	mostNodesWithThreePorts = 16
	secondLoopback          = "127.0.0.2"
)

// PortsOf returns how many ports in a row are enough for a local cluster of up to this many nodes.
func PortsOf(nodes int) int { return max(2*nodes, 3*min(nodes, mostNodesWithThreePorts)) }

// postgresAddress returns where a node of a local cluster speaks PostgreSQL's protocol. A node without a
// third port, such as one that was added later, uses the number of its HTTP port on a second loopback address.
func (s Site) postgresAddress() string {
	if s.postgresPort == 0 {
		return Site{Host: secondLoopback}.address(s.Port)
	}
	return s.address(s.postgresPort)
}

func postgresURL(config node.Config) string {
	if config.PostgresListen == "" {
		return ""
	}
	return "postgresql://" + config.PostgresListen + "/ration"
}
