package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// pair has the sites by their present roles. Each measurement continues from the state that the one before it leaves.
type pair struct {
	primary, secondary *site
}

// measureFollowing alternates loads without and with a standby. The servers of a detached one stay idle.
func (p *pair) measureFollowing(ctx context.Context) error {
	defer startProbe(ctx, p.primary).stop()
	var lags, differences []time.Duration
	for round := range *roundCount {
		if round > 0 {
			if _, err := p.primary.RunAdmin(ctx, "standby", "detach", "--yes"); err != nil {
				return err
			}
		}
		alone, err := p.primary.runPayments(ctx, *roundDuration)
		if err != nil {
			return err
		}
		if err := p.secondary.startFollowing(ctx, p.primary); err != nil {
			return err
		}
		sampleContext, stopSampling := context.WithCancel(ctx)
		results := make(chan []lagSample)
		go func() { results <- p.secondary.sampleLag(sampleContext) }()
		paired, err := p.primary.runPayments(ctx, *roundDuration)
		stopSampling()
		samples := <-results
		if err != nil {
			return err
		}
		compared, err := p.secondary.compareLag(ctx, samples)
		if err != nil {
			return err
		}
		differences = append(differences, compared...)
		for _, sample := range samples {
			lags = append(lags, sample.lag)
		}
		fmt.Printf("primary's writes without and with a standby: p50 %v and %v ms, p99 %v and %v ms, %d and %d failed\n",
			alone.Writes.All.P50, paired.Writes.All.P50, alone.Writes.All.P99, paired.Writes.All.P99, alone.FailedCount, paired.FailedCount)
	}
	fmt.Printf("reported lag: median %v, p99 %v, max %v; differs from the true one by at most %v at %d cuts\n",
		computeQuantile(lags, 0.5), computeQuantile(lags, 0.99), computeQuantile(lags, 1), computeQuantile(differences, 1), len(differences))
	return nil
}

// freezeStandby starts the load, and returns once the standby has been frozen for the outage.
func (p *pair) freezeStandby(ctx context.Context) (stopLoad func(), err error) {
	if stopLoad, err = p.primary.startPayments(ctx); err == nil {
		p.secondary.visitNodes((*devcluster.Node).Pause)
		err = syncutil.Sleep(ctx, *outageDuration)
	}
	return stopLoad, err
}

func (p *pair) measureCatchUp(ctx context.Context) error {
	stopLoad, err := p.freezeStandby(ctx)
	defer stopLoad()
	startTime := time.Now()
	p.secondary.visitNodes((*devcluster.Node).Resume)
	if err := errors.Join(err, p.secondary.waitForCatchUp(ctx)); err != nil {
		return err
	}
	duration := time.Since(startTime)
	fmt.Printf("catch-up after %v: %.1f s, %.1f times the load\n", *outageDuration, duration.Seconds(), 1+outageDuration.Seconds()/duration.Seconds())
	return nil
}

// measurePromotion promotes a standby that is behind by the outage, after the primary was killed under load.
func (p *pair) measurePromotion(ctx context.Context) error {
	stopLoad, err := p.freezeStandby(ctx)
	p.primary.KillNodes()
	startTime := time.Now()
	if stopLoad(); err != nil {
		return err
	}
	p.secondary.visitNodes((*devcluster.Node).Resume)
	next := startProbe(ctx, p.secondary)
	defer next.stop()
	cut, err := p.secondary.runPromotion(ctx, "promote")
	if err != nil {
		return err
	}
	replyTime, err := next.waitForFirstReply(ctx)
	if err != nil {
		return err
	}
	if _, err := p.secondary.CreateSnapshot(ctx); err != nil {
		return err
	}
	fmt.Printf("promotion, %v behind: first write after %.1f s, %.1f s of writes lost, snapshot %.1f s later\n",
		*outageDuration, replyTime.Sub(startTime).Seconds(), startTime.Sub(cut.Time).Seconds(), time.Since(replyTime).Seconds())
	p.primary, p.secondary = p.secondary, p.primary
	return nil
}

func (p *pair) measureFailback(ctx context.Context) error {
	former := p.secondary
	if err := former.StartNodes(); err != nil {
		return err
	}
	const changeSeries, logSeries = "stillpoint_standby_changes_total", "stillpoint_raft_log_written_bytes_total"
	report, err := p.primary.runPayments(ctx, 3*time.Second)
	if err := errors.Join(err, former.pinServers(ctx), former.WaitUntilHealthy(ctx)); err != nil {
		return err
	}
	startTime, logBytes := time.Now(), former.sumMetric(ctx, logSeries)
	if err := former.startFollowing(ctx, p.primary); err != nil {
		return err
	}
	fmt.Printf("failback after %.0f s of load: %.1f s, %.0f changed records, %.0f MB logged on all replicas, %.0f MB restored\n",
		report.Config.Warmup.Seconds()+report.Seconds, time.Since(startTime).Seconds(), former.sumMetric(ctx, changeSeries),
		(former.sumMetric(ctx, logSeries)-logBytes)/1e6, former.sumMetric(ctx, "stillpoint_restore_read_bytes_total")/1e6)
	return nil
}

func (p *pair) measureSwitchovers(ctx context.Context) error {
	for range 2 {
		if err := p.measureSwitchover(ctx); err != nil {
			return err
		}
		p.primary, p.secondary = p.secondary, p.primary
	}
	return nil
}

func (p *pair) measureSwitchover(ctx context.Context) error {
	former, next := startProbe(ctx, p.primary), startProbe(ctx, p.secondary)
	defer former.stop()
	defer next.stop()
	stopLoad, err := p.primary.startPayments(ctx)
	defer stopLoad()
	if err := errors.Join(err, p.secondary.waitForCatchUp(ctx)); err != nil {
		return err
	}
	if _, err := p.secondary.runPromotion(ctx, "switchover"); err != nil {
		return err
	}
	replyTime, err := next.waitForFirstReply(ctx)
	if err == nil {
		fmt.Printf("switchover: writes paused for %.2f s\n", replyTime.Sub(time.Unix(0, former.lastReplyTime.Load())).Seconds())
	}
	return err
}
