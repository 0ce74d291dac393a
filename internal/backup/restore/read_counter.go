package restore

import (
	"context"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// openRepository returns the source of the job, whose reads count toward StagingCounts.ReadBytes.
func (j *stagingJob) openRepository(ctx context.Context) (*repository.Repository, error) {
	options := j.service.Keys
	options.OnDamage, options.OpenDriver, options.ReadPackCache = j.recordDamage, j.openDriver, j.startPackCache(ctx)
	return repository.Open(ctx, j.request.Repository, options)
}

// openDriver is a driver.OpenFunc.
func (j *stagingJob) openDriver(ctx context.Context, location string, account *memory.Account) (driver.Driver, error) {
	open := j.service.Keys.OpenDriver
	if open == nil {
		open = driver.OpenWithAccount
	}
	store, err := open(ctx, location, account)
	return countingDriver{store, j}, err
}

type countingDriver struct {
	driver.Driver
	job *stagingJob
}

func (c countingDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	count, err := c.Driver.ReadAt(ctx, name, buffer, offset)
	c.job.mutex.Lock()
	defer c.job.mutex.Unlock()
	c.job.counts.ReadBytes += int64(count)
	return count, err
}
