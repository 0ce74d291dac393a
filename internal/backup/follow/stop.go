package follow

import "context"

// Stop applies no further cut. The shards keep their contents, and stay fenced.
func (s *Service) Stop(ctx context.Context) error {
	return s.runCommand(ctx, true, func(ctx context.Context, c *coordinator) error { return c.stopFollowing(ctx) })
}

func (c *coordinator) stopFollowing(ctx context.Context) error {
	c.closeFinder()
	if c.getState().Mode == modeFollowing {
		if err := c.updateState(func(state *storedState) { state.Mode = modeStopped }); err != nil {
			return err
		}
	}
	return c.cancelCopy(ctx)
}

// ForgetSource makes the cluster own its contents, once a restore has replaced them after Stop.
func (s *Service) ForgetSource(ctx context.Context) error {
	return s.runCommand(ctx, false, func(_ context.Context, c *coordinator) error {
		return c.updateState(func(state *storedState) { *state = storedState{FormatVersion: formatVersion} })
	})
}
