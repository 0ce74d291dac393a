package clustertest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var (
	buildMutex  sync.Mutex
	binaryPaths = map[string]string{} // by comma-separated build tags
)

// BuildBinary returns the path of cmd/stillpoint built with buildTags. Test processes share the
// file, so it is linked once per change of the source. On a machine without the source, set
// STILLPOINT_TEST_BINARY to an executable that was built with the tags that the test needs.
func BuildBinary(t testing.TB, buildTags ...string) string {
	t.Helper()
	if path := os.Getenv("STILLPOINT_TEST_BINARY"); path != "" {
		return path
	}
	tags := strings.Join(buildTags, ",")
	buildMutex.Lock()
	defer buildMutex.Unlock()
	if binaryPaths[tags] == "" {
		path, err := buildBinary(FindModuleRoot(t), tags)
		if err != nil {
			t.Fatalf("build stillpoint with tags %q: %v", tags, err)
		}
		binaryPaths[tags] = path
	}
	return binaryPaths[tags]
}

// FindModuleRoot returns the directory that holds go.mod.
func FindModuleRoot(t testing.TB) string {
	t.Helper()
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatalf("go env GOMOD: %v", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output)))
}

func buildBinary(moduleRoot, tags string) (string, error) {
	for _, name := range []string{"cmd", "internal", "go.mod"} {
		// `go test` invalidates a cached result when a file that the test examined changes.
		err := filepath.WalkDir(filepath.Join(moduleRoot, name), func(path string, _ fs.DirEntry, _ error) error {
			_, _ = os.Stat(path)
			return nil
		})
		if err != nil {
			return "", err
		}
	}
	digest := sha256.Sum256([]byte(moduleRoot + "\n" + tags + "\n" + os.Getenv("GOFLAGS")))
	return buildInCache(fmt.Sprintf("%x", digest[:8]), func(path string) error {
		command := exec.Command("go", "build", "-buildvcs=false", "-tags", tags, "-o", path, "./cmd/stillpoint")
		command.Dir = moduleRoot
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
}

// buildInCache returns the path of the executable in the cache directory name, after it has called
// build with that path under a lock that excludes other test processes.
func buildInCache(name string, build func(path string) error) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "stillpoint-test", name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "stillpoint")
	return path, build(path)
}
