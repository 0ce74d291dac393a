package snapshot

import "context"

// CheckProtection returns the error with which the coordinator would refuse a cut, for lack of encryption
// or of an allowed signing key. It works only on the coordinator.
func (s *Service) CheckProtection(ctx context.Context, isEncrypted bool) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		header := c.getHeader()
		if _, err := c.checkSigningKey(&header.Settings); err != nil {
			return struct{}{}, err
		}
		store, err := c.openRepository(ctx, header.Repository)
		if err == nil {
			err = store.CheckProtection(ctx, header.Series, isEncrypted)
		}
		return struct{}{}, err
	})
	return err
}
