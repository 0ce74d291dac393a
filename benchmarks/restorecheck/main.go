// Command restorecheck compares an idle cluster with the snapshot from which it was restored, key by key.
// Several processes divide the slots. Each prints the merged result as JSON, and exits with 1 if the contents differ.
//
//	restorecheck -address db1:7000 -repository s3://backups/payments -snapshot ID -instances 50 -instance 7 -hub load1:7100
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

var (
	addressList   = flag.String("address", "", "comma-separated client addresses; one that responds is enough")
	location      = flag.String("repository", "", "location of the repository")
	snapshotID    = flag.String("snapshot", "", "id of the snapshot; only that of instance 0 is used")
	instanceCount = flag.Int("instances", 1, "number of processes")
	instanceIndex = flag.Int("instance", 0, "index of this process, from 0")
	hubAddress    = flag.String("hub", "", "address on which instance 0 listens; instance N listens on that port plus N")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "restorecheck:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	source, err := repository.Open(ctx, *location, repository.Options{})
	if err != nil {
		return err
	}
	defer source.Close()
	client, err := clusterclient.Connect(ctx, clusterclient.Options{Addresses: strings.Split(*addressList, ",")})
	if err != nil {
		return err
	}
	defer client.Close()
	instance := workload.Instance{Index: *instanceIndex, HubAddress: *hubAddress}
	comparison, err := workload.CompareShared(ctx, instance, *instanceCount, client, source, *snapshotID)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(comparison); err != nil || comparison.Difference == "" {
		return err
	}
	return errors.New(comparison.Difference)
}
