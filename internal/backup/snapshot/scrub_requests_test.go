package snapshot

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

func TestScrubReportsTheDamageThatAnOlderCoordinatorFinds(t *testing.T) {
	for body, isDamaged := range map[string]bool{`{"failed_ids": ["a"]}`: true, `{"damaged_points": [{}]}`: true, `{"failed_ids": []}`: false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, map[string]string{"/healthz": "ok\n", ScrubRoute.Path: body}[request.URL.Path])
		}))
		t.Cleanup(server.Close)
		client, err := admin.NewClient(admin.ClientOptions{Addresses: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(client.Close)
		if report, err := Scrub(t.Context(), client); err != nil || (report.GetFailure() != nil) != isDamaged {
			t.Errorf("report of %s = %+v, %v, expected damage = %v", body, report, err, isDamaged)
		}
	}
}
