package identity

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

func TestHandOverNeedsTheConfirmationOfEachGroup(t *testing.T) {
	for name, test := range map[string]struct {
		// responses are those of consecutive calls. A further call ends the context.
		responses    []HandOverResponse
		expectedErr  error
		isHandedOver bool
	}{
		"confirmed in two calls": {[]HandOverResponse{{ConfirmedGroups: []base.GroupID{1}}, {ConfirmedGroups: []base.GroupID{2}}}, nil, true},
		"one group unconfirmed":  {[]HandOverResponse{{ConfirmedGroups: []base.GroupID{1}}}, ErrHandOverUnconfirmed, false},
		"no response":            {nil, ErrHandOverUnconfirmed, false},
		"replaced":               {[]HandOverResponse{{ConfirmedGroups: []base.GroupID{1, 2}, IsReplaced: true}}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			removed, member, directory := startTestServer(t, 1, 0, true), startTestServer(t, 2, 0, true), createDataDirectory(t)
			removed.Config.Directory = directory
			requireNoError(t, removed.storePendingHandOver(HandOverRequest{Replicas: map[base.GroupID]base.ReplicaID{1: 1, 2: 1}}))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			responses := make(chan HandOverResponse, len(test.responses))
			for _, response := range test.responses {
				responses <- response
			}
			HandOverMethod.HandleRestricted(member.Transport, func(context.Context, base.NodeID, HandOverRequest) (HandOverResponse, error) {
				if len(responses) == 0 {
					cancel()
					return HandOverResponse{}, context.Canceled
				}
				return <-responses, nil
			})
			err := ConfirmHandOver(ctx, directory, transport.Options{}, []string{member.address}, slog.New(slog.DiscardHandler))
			if !errors.Is(err, test.expectedErr) || IsHandedOver(directory) != test.isHandedOver {
				t.Errorf("ConfirmHandOver = %v and IsHandedOver = %t, expected %v and %t", err, IsHandedOver(directory), test.expectedErr, test.isHandedOver)
			}
		})
	}
}
