//go:build external

package driver_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func runFaultSuite(t *testing.T, server *s3test.Server) {
	run := func(name string, rules []s3test.Rule, test func(*testing.T, driver.Driver)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proxy := server.StartProxy(t)
			proxy.SetRules(rules...)
			test(t, mustOpen(t, s3test.FormatURL(proxy.Endpoint, s3test.Bucket, t.Name())))
			for _, rule := range rules {
				if proxy.GetStatistics().FaultCounts[rule.Fault] == 0 {
					t.Errorf("%s was never injected", rule.Fault)
				}
			}
		})
	}
	const multipartBytes = 9 << 20
	for _, fault := range []s3test.Fault{s3test.Stall, s3test.LostResponse, s3test.InternalError} {
		for name, pattern := range map[string]string{"Start": `^POST .*uploads`, "Part": `partNumber=2`, "Completion": `^POST .*uploadId`} {
			run(string(fault)+"In"+name, []s3test.Rule{{Fault: fault, Pattern: pattern, MaxCount: 1}}, newRoundTripTest(multipartBytes))
		}
		run(string(fault)+"InPut", []s3test.Rule{{Fault: fault, Pattern: "^PUT", MaxCount: 1}}, newRoundTripTest(1000))
	}
	run("ConflictInPut", []s3test.Rule{{Fault: s3test.Conflict, MaxCount: 1}}, newRoundTripTest(1000))
	run("ConflictInCompletion", []s3test.Rule{{Fault: s3test.Conflict, Pattern: `^POST .*uploadId`, MaxCount: 1}}, func(t *testing.T, store driver.Driver) {
		if err := driver.WriteObject(t.Context(), store, "object", generateBytes(multipartBytes)); err == nil || errors.Is(err, driver.ErrExists) {
			t.Fatalf("error = %v, expected the conflict to end the upload", err)
		}
		newRoundTripTest(multipartBytes)(t, store)
	})
	run("LongSlowDown", []s3test.Rule{{Fault: s3test.SlowDown, MaxCount: 8}}, newRoundTripTest(1000))
	for _, fault := range []s3test.Fault{s3test.Stall, s3test.TruncatedBody, s3test.StalledBody} {
		run(string(fault)+"InGet", []s3test.Rule{{Fault: fault, Pattern: "^GET .*/object", MaxCount: 1}}, newRoundTripTest(1<<20))
		run(string(fault)+"InList", []s3test.Rule{{Fault: fault, Pattern: "list-type", MaxCount: 1}}, newRoundTripTest(1))
	}
	run("LostRefusalIsNoSuccess", []s3test.Rule{{Fault: s3test.LostResponse, Pattern: "^PUT", MaxCount: 1}}, func(t *testing.T, store driver.Driver) {
		mustSucceed(t, driver.WriteObject(t.Context(), mustOpen(t, s3test.FormatURL(server.Endpoint, s3test.Bucket, t.Name())), "object", []byte("first")))
		if err := driver.WriteObject(t.Context(), store, "object", []byte("other")); !errors.Is(err, driver.ErrExists) {
			t.Errorf("error = %v, expected ErrExists", err)
		}
	})
	for fault, expected := range map[s3test.Fault]error{s3test.Archived: driver.ErrArchived, s3test.AccessDenied: driver.ErrAccessDenied} {
		run(string(fault), []s3test.Rule{{Fault: fault}}, func(t *testing.T, store driver.Driver) {
			if _, err := store.ReadAt(t.Context(), "object", make([]byte, 1), 0); !errors.Is(err, expected) || errors.Is(err, driver.ErrNotFound) {
				t.Errorf("error = %v, expected %v", err, expected)
			}
		})
	}
	t.Run("PrefixLimit", func(t *testing.T) {
		t.Parallel()
		const readCount = 64
		proxy := server.StartProxy(t)
		store := mustOpen(t, s3test.FormatURL(proxy.Endpoint, s3test.Bucket, t.Name()))
		mustSucceed(t, driver.WriteObject(t.Context(), store, "object", generateBytes(1)))
		proxy.SetPrefixLimit(s3test.PrefixLimit{ReadsPerSecond: 8, WritesPerSecond: 8})
		var reads errgroup.Group
		for range readCount {
			reads.Go(func() error {
				_, err := store.ReadAt(t.Context(), "object", make([]byte, 1), 0)
				return err
			})
		}
		mustSucceed(t, reads.Wait())
		if proxy.GetStatistics().FaultCounts[s3test.SlowDown] == 0 {
			t.Errorf("none of %d concurrent reads got SlowDown", readCount)
		}
	})
	run("Unreliable", s3test.UnreliableRules, func(t *testing.T, store driver.Driver) {
		const objectCount = 500
		var writes errgroup.Group
		writes.SetLimit(32)
		for index := range objectCount {
			writes.Go(func() error { return driver.WriteObject(t.Context(), store, fmt.Sprint(index), generateBytes(index)) })
		}
		mustSucceed(t, writes.Wait())
		if sizes := listSizes(t, store, ""); len(sizes) != objectCount {
			t.Errorf("object count = %d, expected %d", len(sizes), objectCount)
		}
	})
}

func newRoundTripTest(size int) func(*testing.T, driver.Driver) {
	return func(t *testing.T, store driver.Driver) {
		data := generateBytes(size)
		mustSucceed(t, driver.WriteObject(clustertest.NewContext(t), store, "object", data))
		expectObject(t, store, "object", data)
		if sizes := listSizes(t, store, ""); sizes["object"] != int64(size) {
			t.Errorf("listed sizes = %v, expected one object of %d bytes", sizes, size)
		}
	}
}

func testReloadsRenewedCredentials(t *testing.T, server *s3test.Server) {
	path, proxy := filepath.Join(t.TempDir(), "credentials"), server.StartProxy(t)
	profile := "[default]\naws_secret_access_key = " + os.Getenv("AWS_SECRET_ACCESS_KEY") + "\naws_access_key_id = "
	mustSucceed(t, os.WriteFile(path, []byte(profile+s3test.Auditor), 0o600))
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SHARED_CREDENTIALS_FILE": path} {
		t.Setenv(name, value)
	}
	store := mustOpen(t, s3test.FormatURL(proxy.Endpoint, s3test.Bucket, t.Name()))
	expectAbsent(t, store, "object")
	proxy.SetRules(s3test.Rule{Fault: s3test.ExpiredToken, AccessKey: s3test.Auditor})
	mustSucceed(t, os.WriteFile(path, []byte(profile+s3test.Administrator), 0o600))
	mustSucceed(t, driver.WriteObject(t.Context(), store, "object", nil))
}
