package resp

func (s *Server) checkServing() error {
	if s.options.CheckServing == nil {
		return nil
	}
	return s.options.CheckServing()
}

// handlePing is a health check only without a message, which clients use to match a reply.
func (c *connection) handlePing(arguments [][]byte) error {
	if err := c.server.checkServing(); err != nil && len(arguments) == 1 {
		return err
	}
	return c.handleEcho(arguments)
}
