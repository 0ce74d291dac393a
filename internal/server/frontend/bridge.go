package frontend

// infoState belongs in Server.
type infoState struct {
	info        InfoSource
	keyEstimate keyEstimateCache
}

// SetInfoSource must precede Serve.
func (s *Server) SetInfoSource(source InfoSource) { s.load.info = source }

// sampleCall does nothing, because dispatch calls sampleCommand.
func (s *loadSampler) sampleCall(*call) {}
