// Command standby measures a primary and its standby under the payment load, and prints one line for each figure.
//
//	go build -tags faults -o bin/stillpoint-faults ./cmd/stillpoint
//	go run ./benchmarks/standby -binary bin/stillpoint-faults -keys 1000000
//
// Fault points add -delay to each request to a repository and to each exchange between the sites. Files are in $TMPDIR.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"
)

var (
	binaryPath        = flag.String("binary", "bin/stillpoint-faults", "stillpoint, built with the tag faults")
	primaryNodeCount  = flag.Int("primary-nodes", 3, "nodes of the primary")
	primaryShardCount = flag.Int("primary-shards", 90, "shards of the primary")
	primaryCores      = flag.String("primary-cores", "", "CPU list of the primary's servers (default: all)")
	standbyNodeCount  = flag.Int("standby-nodes", 4, "nodes of the standby")
	standbyShardCount = flag.Int("standby-shards", 128, "shards of the standby")
	standbyCores      = flag.String("standby-cores", "", "CPU list of the standby's servers (default: all)")
	standbyDirectory  = flag.String("standby-directory", "", "directory for the standby's files, on a disk of its own (default: $TMPDIR)")
	keyCount          = flag.Int("keys", 1_000_000, "keys of 200 bytes that are written first")
	transferRate      = flag.Int("rate", 3750, "transfers per second")
	linkDelay         = flag.Duration("delay", 30*time.Millisecond, "round trip between the sites, and to the repositories")
	roundDuration     = flag.Duration("duration", 20*time.Second, "length of each load")
	roundCount        = flag.Int("rounds", 2, "number of loads without a standby, and of loads with one")
	outageDuration    = flag.Duration("outage", 15*time.Second, "how long the standby is frozen before it catches up, and before its promotion")
	logLevel          = flag.String("log-level", "error", "log level of the servers")
	keepsFiles        = flag.Bool("keep", false, "keep the files and logs")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runBenchmark(ctx); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	primary, err := startSite(ctx, "", *primaryNodeCount, *primaryShardCount, *primaryCores)
	if err != nil {
		return err
	}
	defer primary.stop()
	secondary, err := startSite(ctx, *standbyDirectory, *standbyNodeCount, *standbyShardCount, *standbyCores)
	if err != nil {
		return err
	}
	defer secondary.stop()
	_, err = primary.RunAdmin(ctx, "bench", "--preload", "--keys", strconv.Itoa(*keyCount), "--key-prefix", "preloaded:", "--rate", "1", "--chains", "0", "--warmup", "0s", "--duration", "1s", "--timeout", "1m", "--no-check")
	if err != nil {
		return err
	}
	snapshot, err := primary.CreateSnapshot(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("data: %d keys, %d MB in the first snapshot\n", *keyCount, snapshot.UploadedBytes/1e6)
	sites := &pair{primary: primary, secondary: secondary}
	for _, measure := range []func(context.Context) error{sites.measureFollowing, sites.measureCatchUp, sites.measurePromotion, sites.measureFailback, sites.measureSwitchovers} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}
