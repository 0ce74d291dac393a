package transport

import (
	"context"
	"slices"
	"testing"
)

func TestNameOfSeveralServersExpandsToEach(t *testing.T) {
	ipAddresses := map[string][]string{"service": {"10.0.0.2", "fd00::1", "10.0.0.1"}, "server": {"fd00::3", "10.0.0.3"}}
	lookupHost := func(_ context.Context, host string) ([]string, error) { return ipAddresses[host], nil }
	endpoint := &Transport{options: Options{LookupHost: lookupHost}}
	for address, expected := range map[string][]string{"service:1": {"10.0.0.1:1", "10.0.0.2:1"}, "server:1": {"server:1"}, "absent:1": {"absent:1"}} {
		if actual := endpoint.ExpandAddress(t.Context(), address); !slices.Equal(actual, expected) {
			t.Errorf("addresses of %s = %v, expected %v", address, actual, expected)
		}
	}
}
