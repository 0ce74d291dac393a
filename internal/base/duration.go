package base

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// ParseDuration accepts what time.ParseDuration does, and whole days of 24 hours, as in "30d" or "1d12h".
func ParseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return duration, nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("invalid duration %q: expected a form such as 500ms, 90s, 1h30m or 7d", text)
	}
	return time.Duration(duration), nil
}
