package driver_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestFindFirstRefusesAnUnsortedListing(t *testing.T) {
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<ListBucketResult><Contents><Key>d/2</Key></Contents><Contents><Key>d/1</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	store, err := driver.Open(t.Context(), "s3://bucket?region=us-east-1&endpoint="+server.URL)
	mustSucceed(t, err)
	if first, err := store.FindFirst(t.Context(), "d/", func(string) bool { return true }); err == nil {
		t.Errorf("first name = %q, expected an error", first)
	}
}
