package driver

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Normalize validates location and returns either an absolute directory path or an s3:// URL.
func Normalize(location string) (string, error) {
	if location == "" {
		return "", errors.New("repository location is empty; expected a directory, a file:// URL or an s3:// URL")
	}
	if !strings.Contains(location, "://") {
		return filepath.Abs(location)
	}
	// The errors below omit location, because it could contain credentials.
	parsed, err := url.Parse(location)
	if err != nil {
		return "", errors.New("repository location is not a valid URL")
	}
	if parsed.User != nil {
		return "", errors.New("repository URL contains credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	switch parsed.Scheme {
	case "file":
		if (parsed.Host != "" && parsed.Host != "localhost") || parsed.Path == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
			return "", errors.New("repository URL is not of the form file:///absolute/path")
		}
		return filepath.Clean(parsed.Path), nil
	case "s3":
		if err := validateS3URL(parsed); err != nil {
			return "", err
		}
		return parsed.String(), nil
	}
	return "", fmt.Errorf("repository URL has scheme %q, expected file or s3", parsed.Scheme)
}

// s3Parameters lists the query parameters of an s3:// URL. None of them holds a secret, so the URL
// can appear in logs and in status output.
var s3Parameters = []string{
	"accelerate", "anonymous", "disable_https", "dualstack", "endpoint", "fips", "hostname_immutable",
	"kmskeyid", "prefix", "profile", "region", "request_checksum_calculation",
	"response_checksum_validation", "s3ForcePathStyle", "ssetype", "use_path_style",
}

func validateS3URL(location *url.URL) error {
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil || location.Host == "" || location.Fragment != "" {
		return errors.New("repository URL is not of the form s3://BUCKET/PREFIX?region=REGION")
	}
	for name, values := range query {
		if !slices.Contains(s3Parameters, name) {
			return fmt.Errorf("repository URL has unknown parameter %q, expected one of %s", name, strings.Join(s3Parameters, ", "))
		}
		if len(values) > 1 {
			return fmt.Errorf("repository URL has %d values for the parameter %q, expected 1", len(values), name)
		}
	}
	if strings.ContainsAny(query.Get("endpoint"), "@?") {
		return errors.New("repository endpoint contains credentials or a query; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	return nil
}

// IsS3 reports whether location is an s3:// URL.
func IsS3(location string) bool { return strings.HasPrefix(strings.ToLower(location), "s3://") }

// getKeyPrefix returns what precedes the names of a repository in its bucket.
func getKeyPrefix(location *url.URL) string {
	prefix := strings.Trim(strings.Trim(location.Path, "/")+"/"+location.Query().Get("prefix"), "/")
	if prefix == "" {
		return ""
	}
	return prefix + "/"
}

// IsSameLocation reports whether two valid locations name the same objects. It follows symbolic links,
// and ignores the parameters that only say how to reach a bucket.
func IsSameLocation(first, second string) bool {
	if first == second {
		return true
	}
	identity := computeIdentity(first)
	return identity != "" && identity == computeIdentity(second)
}

// After symbolicLinkTimeout, a directory on a hung file system is identified by its path, like any unreadable one.
const symbolicLinkTimeout = 5 * time.Second

// computeIdentity returns "" for an invalid location.
func computeIdentity(location string) string {
	location, _ = Normalize(location)
	if !IsS3(location) {
		ctx, cancel := context.WithTimeout(context.Background(), symbolicLinkTimeout)
		defer cancel()
		if resolved, err := runBlocking(ctx, location, func() (string, error) { return filepath.EvalSymlinks(location) }, nil); err == nil && location != "" {
			return resolved
		}
		return location
	}
	parsed, _ := url.Parse(location) // Normalize has parsed it.
	host := strings.ToLower(parsed.Query().Get("endpoint"))
	if endpoint, err := url.Parse(host); err == nil && endpoint.Host != "" {
		host = strings.TrimSuffix(strings.TrimSuffix(endpoint.Host, ":80"), ":443") + strings.TrimRight(endpoint.Path, "/")
	}
	if strings.HasSuffix(host, ".amazonaws.com") {
		host = "" // Amazon's bucket names are unique across its regions.
	}
	return fmt.Sprintf("s3://%s/%s?%s", parsed.Host, getKeyPrefix(parsed), host)
}
