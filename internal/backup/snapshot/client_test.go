package snapshot

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

func TestCreateWaitsForACoordinatorThatIsSlowerThanOneCall(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := "ok\n"
		if request.URL.Path == CreateRoute.Path {
			time.Sleep(createCallTimeout + time.Second)
			body = `{"id":"slow","state":"COMPLETE"}`
		}
		_, _ = io.WriteString(writer, body)
	}))
	defer server.Close()
	client, err := admin.NewClient(admin.ClientOptions{Addresses: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Create(t.Context(), client, CreateOptions{}); err != nil {
		t.Fatal(err)
	}
}

func TestCreateDoesNotRepeatARequestForTheWrongCluster(t *testing.T) {
	t.Parallel()
	if err := admin.Errorf(admin.ErrWrongCluster, "the cluster has no node at a silent address"); !isRefusal(err) {
		t.Errorf("isRefusal(%v) = false, expected true", err)
	}
}
