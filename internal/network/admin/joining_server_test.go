package admin

import (
	"errors"
	"testing"
)

func TestEmptyServerIsAcceptedOnlyIfItWaitsForTheClusterThatAnswers(t *testing.T) {
	t.Parallel()
	for joiningID, isRefused := range map[string]bool{"production": false, "Production": false, "drill": true, "": true} {
		t.Run(joiningID, func(t *testing.T) {
			t.Parallel()
			listener := listenOnLoopback(t)
			server := NewServer(Options{GetClusterID: func() string { return "" }, GetJoiningClusterID: func() string { return joiningID }})
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(func() { _ = server.Close() })
			client := newTestClient(t, ClientOptions{}, startClusterMember(t, func() string { return "production" }), listener.Addr().String())
			response, err := postClusterID.Call(t.Context(), client, Empty{})
			if errors.Is(err, ErrWrongCluster) != isRefused || (response == "") != isRefused {
				t.Errorf("response = %q, %v; expected a refusal: %t", response, err, isRefused)
			}
		})
	}
}
