package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
)

func TestResendWithoutAStoredResponseUndoesNoLaterRequest(t *testing.T) {
	for _, failure := range []error{ErrUnavailable, ErrConflict} {
		for _, laterID := range []string{"later", ""} {
			var log []LoggedRequest
			var applied []string
			server := &Server{options: Options{UpdateRequestLog: func(update func([]LoggedRequest) ([]LoggedRequest, bool)) error {
				log, _ = update(log)
				return nil
			}}}
			route := &registeredRoute{
				Route:            Route[Empty, Empty]{Method: http.MethodPost, Path: "/v1/setting", RunsOnCoordinator: true, StoresResponse: true},
				normalizeRequest: normalizeRequest[echoRequest],
			}
			sendRequest := func(id, text string, result error) error {
				route.run = func(context.Context, []byte) ([]byte, error) {
					applied = append(applied, text)
					return []byte("{}"), result
				}
				_, err := server.runIdentified(context.WithValue(t.Context(), headerIDContextKey{}, id), route, []byte(`{"text":"`+text+`"}`))
				return err
			}
			// The handler fails after it has applied the change. Until another request follows, it may run again.
			_, _ = sendRequest("first", "resume", failure), sendRequest("first", "resume", failure)
			requireNoError(t, sendRequest(laterID, "pause", nil))
			if err := sendRequest("first", "resume", nil); !errors.Is(err, ErrConflict) || !slices.Equal(applied, []string{"resume", "resume", "pause"}) {
				t.Errorf("after %v and the later id %q, error = %v and applied = %v", failure, laterID, err, applied)
			}
		}
	}
}
