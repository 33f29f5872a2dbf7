package api

// Cluster is what the operator's endpoints need of the node.
type Cluster any

func (s *Server) addClusterRoutes() {}
