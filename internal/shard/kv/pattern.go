package kv

import (
	"bytes"

	"github.com/lirawell/stillpoint/internal/base"
)

// FindPrefixSlot returns the slot of all keys that start with prefix, if prefix contains a complete hash tag.
func FindPrefixSlot(prefix []byte) (slot base.Slot, isFound bool) {
	_, afterBrace, _ := bytes.Cut(prefix, []byte("{"))
	return base.ComputeSlot(prefix), bytes.IndexByte(afterBrace, '}') > 0
}

// FindLiteralPrefix returns the bytes with which every match of pattern starts.
func FindLiteralPrefix(pattern []byte) (prefix []byte) {
	for ; len(pattern) > 0 && pattern[0] != '*' && pattern[0] != '?' && pattern[0] != '['; pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		prefix = append(prefix, pattern[0])
	}
	return prefix
}

// MatchesPattern reports whether text matches pattern, as in SCAN.
func MatchesPattern(pattern, text []byte) bool { return matchPattern(pattern, text, new(int)) }

// matchPattern reports whether text matches a glob pattern with Valkey's syntax: *, ?, [a-z],
// [^a-z] and \x. It backtracks to the last star only, so it takes at most len(pattern)*len(text)
// steps, which it adds to stepCount.
func matchPattern(pattern, text []byte, stepCount *int) bool {
	patternIndex, textIndex := 0, 0
	starPatternIndex, starTextIndex := -1, 0
	for textIndex < len(text) {
		if patternIndex < len(pattern) && pattern[patternIndex] == '*' {
			patternIndex++
			*stepCount++
			starPatternIndex, starTextIndex = patternIndex, textIndex
			continue
		}
		length, isMatch := matchElement(pattern[patternIndex:], text[textIndex])
		*stepCount += length + 1
		switch {
		case isMatch:
			patternIndex, textIndex = patternIndex+length, textIndex+1
		case starPatternIndex < 0:
			return false
		default:
			starTextIndex++
			patternIndex, textIndex = starPatternIndex, starTextIndex
		}
	}
	for ; patternIndex < len(pattern) && pattern[patternIndex] == '*'; patternIndex++ {
		*stepCount++
	}
	return patternIndex == len(pattern)
}

// matchElement matches the first element of pattern, which is not a star, and returns its length.
func matchElement(pattern []byte, value byte) (length int, isMatch bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] == '[':
		return matchClass(pattern, value)
	case pattern[0] == '\\' && len(pattern) > 1:
		return 2, pattern[1] == value
	default:
		return 1, pattern[0] == value
	}
}

// matchClass treats the end of the pattern as a closing bracket, as Valkey does.
func matchClass(pattern []byte, value byte) (length int, isMatch bool) {
	index := 1
	isNegated := index < len(pattern) && pattern[index] == '^'
	if isNegated {
		index++
	}
	for index < len(pattern) && pattern[index] != ']' {
		switch rest := pattern[index:]; {
		case rest[0] == '\\' && len(rest) > 1:
			index, isMatch = index+2, isMatch || rest[1] == value
		case len(rest) > 2 && rest[1] == '-':
			index, isMatch = index+3, isMatch || (value >= min(rest[0], rest[2]) && value <= max(rest[0], rest[2]))
		default:
			index, isMatch = index+1, isMatch || rest[0] == value
		}
	}
	return min(index+1, len(pattern)), isMatch != isNegated
}
