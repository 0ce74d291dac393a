package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

const sampleInterval = 20 * time.Millisecond

type lagSample struct {
	time time.Time
	lag  time.Duration
}

// sampleLag reads the reported lag until ctx ends.
func (s *site) sampleLag(ctx context.Context) (samples []lagSample) {
	for syncutil.Sleep(ctx, sampleInterval) == nil {
		if status, err := standby.StatusRoute.Call(ctx, s.admin, admin.Empty{}); err == nil {
			samples = append(samples, lagSample{time.Now(), time.Duration(status.LagSeconds * float64(time.Second))})
		}
	}
	return samples
}

// compareLag returns the difference between the reported and the true lag at each recovery point of the standby s
// during samples. The true lag is the age of the time in probeKey, which that point shows whatever the status says.
func (s *site) compareLag(ctx context.Context, samples []lagSample) (differences []time.Duration, err error) {
	source, err := repository.Open(ctx, s.Repository, repository.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	series, err := repository.NewSelector(source).ResolveCluster(ctx, "")
	if err != nil {
		return nil, err
	}
	err = source.VisitPoints(ctx, series, samples[0].time, samples[len(samples)-1].time, func(point repository.Manifest) error {
		index, _ := slices.BinarySearchFunc(samples, point.CutTime, func(sample lagSample, cutTime time.Time) int { return sample.time.Compare(cutTime) })
		if index == 0 || index == len(samples) || point.CutTime.Sub(samples[0].time) < maxLag {
			return nil // The probe may have started after the applied cut.
		}
		writeTime, err := readProbeTime(ctx, source, point)
		// The standby may have applied a cut between the two samples around the point.
		computeDifference := func(sample lagSample) time.Duration { return (sample.time.Sub(writeTime) - sample.lag).Abs() }
		differences = append(differences, min(computeDifference(samples[index-1]), computeDifference(samples[index])))
		return err
	})
	if err == nil && len(differences) == 0 {
		err = errors.New("the standby has no recovery point during the load")
	}
	return differences, err
}

func readProbeTime(ctx context.Context, source *repository.Repository, point repository.Manifest) (time.Time, error) {
	snapshot, err := contents.OpenManifest(ctx, source, point)
	if err != nil {
		return time.Time{}, err
	}
	entry, isFound, err := snapshot.Get(ctx, []byte(probeKey))
	if err != nil || !isFound {
		return time.Time{}, errors.Join(fmt.Errorf("cannot read %s in cut %s", probeKey, point.ID), err)
	}
	nanoseconds, err := strconv.ParseInt(string(entry.Value), 10, 64)
	return time.Unix(0, nanoseconds), err
}

func computeQuantile(durations []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(quantile*float64(len(durations)-1))].Round(time.Millisecond)
}
