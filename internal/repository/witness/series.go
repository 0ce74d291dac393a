package witness

import "time"

// GetReaderStore returns a store of the cluster clusterID for a process that is none of its nodes.
func (c *Client) GetReaderStore(location, clusterID string) Store {
	return Store{client: c, location: location, clusterID: clusterID, timeout: Timeout}
}

// WithScopeNumber returns a store for reading the incarnation of the scope whose GetNumber is number.
func (s Store) WithScopeNumber(number int64) Store {
	s.scope, s.topology = Scope{CopyTime: time.UnixMicro(number)}, nil
	return s
}
