package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

// Anyone who can write to an unsigned repository can record recipients there, and would be able to read all later cuts.

// UnsignedRecipientsAdvice explains Report.UnsignedRecipients.
const UnsignedRecipientsAdvice = "the repository names new recipients without a signature; cuts resume once you give the right ones to `stillpoint snapshot settings --recipient`"

var errUnsignedRecipients = errors.New(UnsignedRecipientsAdvice)

// unsignedRecipients awaits the operator's decision.
type unsignedRecipients struct {
	recipients []string
	// knownChangeTime is that of the catalog's recipients when they were found.
	knownChangeTime time.Time
}

// isAuthenticated reports whether series is read with signatures that start from a key of this node. The catalog's
// keys alone may have been adopted from the unsigned repository.
func (s *Service) isAuthenticated(series *backupSeries) bool {
	return len(s.Keys.PublicKeys) > 0 || s.Keys.GetSigningPublicKey() != nil && len(series.keys.PublicKeys) > 0
}

// checkUnsignedRecipients fails if recorded would add a recipient that neither the catalog nor this node's identities have.
// Once the operator has set the recipients, it removes those of recorded.
func (s *Service) checkUnsignedRecipients(ctx context.Context, recorded []catalog.RecordedSettings) error {
	header, err := s.Snapshots.GetCatalogHeader(ctx)
	if err != nil {
		return err
	}
	adopted, changeTime := header.Settings, header.Settings.ChangeTimes.Recipients
	pending := s.unsignedRecipients.Load()
	for index := range recorded {
		if pending != nil && !changeTime.Equal(pending.knownChangeTime) {
			recorded[index].Recipients = nil
		}
		adopted.AdoptNewer(recorded[index])
	}
	trusted := slices.Concat(header.Settings.Recipients, s.Keys.ListRecipients())
	unknown := slices.DeleteFunc(slices.Clone(adopted.Recipients), func(recipient string) bool { return slices.Contains(trusted, recipient) })
	if len(unknown) == 0 {
		return nil
	}
	s.unsignedRecipients.Store(&unsignedRecipients{unknown, changeTime})
	return fmt.Errorf("%w: %.500q", errUnsignedRecipients, unknown)
}

func (s *Service) listUnsignedRecipients() []string {
	if pending := s.unsignedRecipients.Load(); pending != nil {
		return pending.recipients
	}
	return nil
}
