package resp

import "math"

// ParseInteger parses a signed 64-bit integer as Valkey does: it accepts only the canonical
// decimal form, without spaces, a plus sign or leading zeros.
func ParseInteger(text []byte) (value int64, ok bool) {
	const maxDigitCount = 19
	isNegative := len(text) > 0 && text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > maxDigitCount || text[0] == '0' && (isNegative || len(text) > 1) {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range text {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if isNegative {
		return -int64(magnitude), magnitude <= -math.MinInt64
	}
	return int64(magnitude), magnitude <= math.MaxInt64
}
