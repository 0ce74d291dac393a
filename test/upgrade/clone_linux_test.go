//go:build external

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Release 0.2.1 stores no deployment name, so at its original's address the clone passes for the upgraded node.
func TestVolumeCloneWithoutAStoredNameLosesNoWriteAtTheAddressOfItsOriginal(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{Binary: clustertest.BuildRelease(t, clustertest.Release021)})
	original, client := c.Nodes()[2], c.NewClient()
	setValue := func(value string) {
		clustertest.WaitUntil(t, func() error { return client.Set(t.Context(), "key", value, 0).Err() })
	}
	expectValue := func(expected string) {
		clustertest.WaitUntil(t, func() error {
			value, err := client.Get(t.Context(), "key").Result()
			if err == nil && value != expected {
				t.Fatalf("value = %q, expected %q", value, expected)
			}
			return err
		})
	}
	clone := &devcluster.Node{DataDirectory: t.TempDir(), LogPath: filepath.Join(t.TempDir(), "log"), Environment: original.Environment, Command: slices.Clone(original.Command)}
	t.Cleanup(clone.Kill)
	hasLogged := func(text string) bool { return strings.Contains(clone.ReadLogTail(1000), text) }
	setValue("old")
	c.Must(errors.Join(original.Terminate(), os.CopyFS(clone.DataDirectory, os.DirFS(original.DataDirectory)),
		os.RemoveAll(filepath.Join(clone.DataDirectory, "current", "origin")), original.Start()))
	c.MustBecomeHealthy()
	setValue("new")
	clone.Command[0], clone.Command[slices.Index(clone.Command, original.DataDirectory)] = clustertest.BuildBinary(t), clone.DataDirectory
	sameAddressCommand := slices.Clone(clone.Command)

	// Beside its running original, the clone can only advertise that address.
	for _, address := range []string{original.ClientAddress, original.PeerAddress, original.AdminAddress} {
		clone.Command[slices.Index(clone.Command, address)] = strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
	}
	clone.Command = append(clone.Command, "--advertise-host", "127.0.0.1")
	c.Must(clone.Start())
	testkit.WaitUntil(t, "the clone to find its original", func() bool { return hasLogged("another process answers") })
	c.MustBecomeHealthy()
	if expectValue("new"); hasLogged("msg=serving") || hasLogged("quarantined this node") {
		t.Fatalf("the clone has served or quarantined its state, expected it to wait:\n%s", clone.ReadLogTail(100))
	}

	clone.Kill()
	c.KillNodes()
	for _, node := range c.Nodes()[:2] {
		node.Command[0] = clone.Command[0]
		c.Must(node.Start())
	}
	clone.Command = sameAddressCommand
	c.Must(clone.Start())
	testkit.WaitUntil(t, "the quarantine of the outdated clone", func() bool { return hasLogged("quarantined this node") })
	expectValue("new")
}
