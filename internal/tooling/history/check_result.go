package history

import "fmt"

const maxExampleCount = 10

// CheckResult collects violations. The zero value has none.
type CheckResult struct {
	ViolationCount int `json:"violation_count"`
	// Examples describes the first few violations. Each starts with the promise that it breaks.
	Examples []string `json:"violations,omitempty"`
}

// Addf records one violation.
func (v *CheckResult) Addf(format string, arguments ...any) {
	v.ViolationCount++
	if len(v.Examples) < maxExampleCount {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Merge adds the violations of other.
func (v *CheckResult) Merge(other CheckResult) {
	v.ViolationCount += other.ViolationCount
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(v.Examples))]...)
}
