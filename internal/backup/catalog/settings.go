package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

// Duration is a time.Duration that is written as text, such as "1h30m".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := base.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

func (d Duration) String() string { return time.Duration(d).String() }

// Policy says when cuts are taken and how long they are kept. The repository records each change.
type Policy struct {
	// Interval is the time between scheduled snapshots, or 0 for no schedule.
	Interval  Duration  `json:"interval"`
	Retention Retention `json:"retention"`
	// RecoveryInterval is the time between recovery points, or 0 for none. They expire after RecoveryWindow.
	RecoveryInterval Duration `json:"recovery_interval"`
	RecoveryWindow   Duration `json:"recovery_window"`
}

// Settings are the replicated snapshot settings.
type Settings struct {
	Policy

	HoldTimeout   Duration `json:"hold_timeout"`
	ExportTimeout Duration `json:"export_timeout"`
	MaxFlatFanOut int      `json:"max_flat_fan_out"`

	// CheckpointWindow is how long the nodes keep local checkpoints, or 0 for none.
	CheckpointWindow Duration `json:"checkpoint_window"`

	// ScrubInterval is the time between passes of the scrub, or 0 for no scrub.
	ScrubInterval       Duration `json:"scrub_interval"`
	ScrubBytesPerSecond int64    `json:"scrub_bytes_per_second"`

	// Recipients are the public keys that snapshots are encrypted for.
	Recipients []string `json:"recipients,omitempty"`
	// SigningKeys are the public keys of which a coordinator must hold one to commit a snapshot.
	SigningKeys []string `json:"signing_keys,omitempty"`
	// UsedSigningKeys are the public keys that have signed for this cluster, which still trusts what they signed.
	UsedSigningKeys []string `json:"used_signing_keys,omitempty"`
	// ChangeTimes orders these settings and those that the repository has recorded.
	ChangeTimes ChangeTimes `json:"change_times,omitzero"`
}

// DefaultCheckpointWindow is the default of Settings.CheckpointWindow.
const DefaultCheckpointWindow = Duration(2 * time.Hour)

// NewDefaultSettings returns the settings of a new cluster: hourly snapshots, none ever deleted,
// and a day of recovery points.
func NewDefaultSettings() Settings {
	return Settings{
		Policy:              Policy{Interval: Duration(time.Hour), RecoveryInterval: Duration(5 * time.Second), RecoveryWindow: Duration(24 * time.Hour)},
		HoldTimeout:         Duration(barrier.DefaultHoldTimeout),
		ExportTimeout:       Duration(6 * time.Hour),
		MaxFlatFanOut:       barrier.DefaultMaxFlatFanOut,
		CheckpointWindow:    DefaultCheckpointWindow,
		ScrubInterval:       Duration(24 * time.Hour),
		ScrubBytesPerSecond: 64 << 20,
	}
}

func (s *Settings) addUsedSigningKey(key string) {
	if key == "" || slices.Contains(s.UsedSigningKeys, key) {
		return
	}
	s.UsedSigningKeys = append(slices.Clip(s.UsedSigningKeys), key)
	if len(s.SigningKeys) == 0 {
		s.SigningKeys = []string{key}
	}
}

// ValidateChange checks settings that are to replace previous.
func (s *Settings) ValidateChange(previous *Settings) error {
	checkRange := func(name string, value Duration, minimum, maximum time.Duration) error {
		if value < Duration(minimum) || value > Duration(maximum) {
			return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
		}
		return nil
	}
	const year = 366 * 24 * time.Hour
	switch {
	case len(s.Recipients) == 0 && len(previous.Recipients) > 0:
		return errors.New("recipients cannot be empty: encryption cannot be turned off")
	case len(s.SigningKeys) == 0 && len(previous.SigningKeys) > 0:
		return errors.New("signing_keys cannot be empty: signing cannot be turned off")
	case s.MaxFlatFanOut < 1:
		return fmt.Errorf("max_flat_fan_out is %d, expected at least 1", s.MaxFlatFanOut)
	case s.ScrubBytesPerSecond < 1<<20:
		return fmt.Errorf("scrub_bytes_per_second is %d, expected at least %d", s.ScrubBytesPerSecond, 1<<20)
	}
	return errors.Join(s.Retention.Validate(),
		checkRange("interval", cmp.Or(s.Interval, Duration(year)), barrier.MinHoldInterval, year),
		checkRange("recovery_interval", cmp.Or(s.RecoveryInterval, Duration(time.Hour)), barrier.MinHoldInterval, time.Hour),
		checkRange("recovery_window", s.RecoveryWindow, time.Second, year),
		checkRange("scrub_interval", cmp.Or(s.ScrubInterval, Duration(year)), time.Second, year),
		checkRange("checkpoint_window", s.CheckpointWindow, 0, year),
		checkRange("hold_timeout", s.HoldTimeout, 5*time.Millisecond, barrier.MaxHoldTimeout),
		checkRange("export_timeout", s.ExportTimeout, time.Second, year))
}
