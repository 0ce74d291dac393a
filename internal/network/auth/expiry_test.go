package auth

import (
	"testing"
	"time"
)

func TestExpiryTimeIsThatOfTheCAIfItExpiresFirst(t *testing.T) {
	options, err := IssueCertificate(t.TempDir(), []string{"localhost"}, 2*authorityValidity)
	requireNoError(t, err)
	certificates, err := LoadCertificates(options.CAFile, options.CertificateFile, options.KeyFile)
	requireNoError(t, err)
	if remaining := time.Until(certificates.GetExpiryTime()); (remaining - authorityValidity).Abs() > time.Hour {
		t.Errorf("remaining validity = %v, expected the CA's %v", remaining, authorityValidity)
	}
}
