package api

// Store is what loading needs of the block store.
type Store any

func (s *Server) addLoadRoutes() {}
