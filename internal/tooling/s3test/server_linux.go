//go:build external

// Package s3test starts SeaweedFS on the loopback interface, for tests that need a real S3 server.
// The program weed must be on PATH.
package s3test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// Bucket is the name of the bucket that Start creates.
const Bucket = "stillpoint"

// The users of the server. Each name is also the user's access key.
const (
	// Administrator may do everything.
	Administrator = "administrator"
	// Auditor may only read and list.
	Auditor = "auditor"

	secretKey = "secret-key-of-a-test-server"
	region    = "us-east-1"
)

const identities = `{"identities": [
  {"name": "administrator", "credentials": [{"accessKey": "administrator", "secretKey": "` + secretKey + `"}],
   "actions": ["Admin", "Read", "Write", "List"]},
  {"name": "auditor", "credentials": [{"accessKey": "auditor", "secretKey": "` + secretKey + `"}],
   "actions": ["Read", "List"]}]}`

// Server is a running S3 server. It is killed when the test ends.
type Server struct {
	// Endpoint is the server's URL.
	Endpoint string
	// Client acts as Administrator.
	Client  *s3.Client
	process *os.Process
}

// Start starts a server and waits until Bucket accepts objects.
func Start(t testing.TB) *Server {
	t.Helper()
	directory := t.TempDir()
	identitiesPath, logPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "weed.log")
	if err := os.WriteFile(identitiesPath, []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{
		"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=" + directory,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-filer", "-filer.localSocket=" + filepath.Join(directory, "f.sock"),
		"-s3", "-s3.config=" + identitiesPath, "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(directory, "s.sock"),
	}
	services := []string{"s3", "master", "volume", "filer"}
	firstPort := clustertest.ReservePorts(t, 2*len(services))
	for index, service := range services {
		port := firstPort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	logFile, err := os.Create(logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command("weed", arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatalf("start SeaweedFS: %v", err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		if log, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("end of the SeaweedFS log:\n%s", log[max(0, len(log)-2000):])
		}
	})
	server := &Server{Endpoint: "http://127.0.0.1:" + strconv.Itoa(firstPort), process: command.Process}
	server.Client = s3.New(s3.Options{
		Region: region, BaseEndpoint: &server.Endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(Administrator, secretKey, ""),
	})
	clustertest.WaitUntil(t, func() error { return server.createBucket(t.Context()) })
	return server
}

func (s *Server) createBucket(ctx context.Context) error {
	// The uploads below report whether this or an earlier call succeeded.
	_, _ = s.Client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(Bucket)})
	// For its first 15 s, SeaweedFS accepts single uploads but fails or stalls concurrent ones.
	var group errgroup.Group
	for index := range 64 {
		group.Go(func() error {
			_, err := s.Client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(Bucket), Key: new("ready/" + strconv.Itoa(index)), Body: strings.NewReader("ready")})
			return err
		})
	}
	return group.Wait()
}

// Signal sends signal to the server, for example SIGSTOP for an outage.
func (s *Server) Signal(signal os.Signal) error { return s.process.Signal(signal) }

// FormatURL returns the URL of a repository in bucket, reached through endpoint.
func FormatURL(endpoint, bucket, prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s&region=%s", bucket, prefix, endpoint, region)
}

// GetEnvironment returns the variables with which a process acts as user. They keep the AWS SDK from
// reading configuration files and from contacting an instance metadata service.
func GetEnvironment(user string) []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + user, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// SetEnvironment makes the repositories that this test opens from now on act as user.
func SetEnvironment(t testing.TB, user string) {
	for _, variable := range GetEnvironment(user) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}
