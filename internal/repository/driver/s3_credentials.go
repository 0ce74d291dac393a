package driver

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// minReloadInterval keeps concurrent refusals from each reading the credentials again.
const minReloadInterval = time.Second

// isCredentialError reports whether other credentials could avoid err.
func isCredentialError(err error) bool {
	codes := []string{"AccessDenied", "ExpiredToken", "InvalidAccessKeyId", "InvalidToken", "SignatureDoesNotMatch", "TokenRefreshRequired"}
	return slices.Contains(codes, getS3ErrorCode(err))
}

// reloadableCredentials is the SDK's provider, except that it can read the shared files again. The SDK
// reads them once, and assumes that the keys in them never expire.
type reloadableCredentials struct {
	location url.URL

	mutex      sync.Mutex
	provider   aws.CredentialsProvider
	reloadTime time.Time
}

func (c *reloadableCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	c.mutex.Lock()
	provider := c.provider
	c.mutex.Unlock()
	return provider.Retrieve(ctx)
}

// reloadProvider keeps the current provider if the files are unreadable, as they are while being rewritten.
func (c *reloadableCredentials) reloadProvider(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.reloadTime) < minReloadInterval {
		return
	}
	c.reloadTime = time.Now()
	if options, err := loadS3Options(ctx, c.location); err == nil && options.Credentials != nil {
		c.provider = options.Credentials
	}
}
