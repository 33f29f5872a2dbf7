package api

func (s *Server) addAuditRoutes() {}
