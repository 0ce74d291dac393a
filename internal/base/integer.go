package base

import "math"

// ParseInteger parses a signed 64-bit decimal integer as Valkey does: it accepts no plus sign,
// space, leading zero or negative zero.
func ParseInteger(data []byte) (value int64, ok bool) {
	isNegative := len(data) > 0 && data[0] == '-'
	digits, limit := data, uint64(math.MaxInt64)
	if isNegative {
		digits, limit = data[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > 19 || (digits[0] == '0' && len(data) > 1) {
		return 0, false
	}
	var magnitude uint64
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if magnitude > limit {
		return 0, false
	}
	if isNegative {
		return -int64(magnitude), true
	}
	return int64(magnitude), true
}

// AddIntegers returns left+right, and false if the sum overflows.
func AddIntegers(left, right int64) (sum int64, ok bool) {
	sum = left + right
	return sum, (sum > left) == (right > 0)
}
