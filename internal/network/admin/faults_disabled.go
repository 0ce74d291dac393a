//go:build !faults

package admin

func (s *Server) addFaultRoutes() {}
