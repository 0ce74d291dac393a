package datadir

import "regexp"

var birthTimePattern = regexp.MustCompile(`birth_time=\S+`)

// HaveDifferentBirthTimes reports whether two results of ReadInstanceID provably stem from different directories.
// A reboot, a reattached volume and a change of owner keep the birth time.
func HaveDifferentBirthTimes(firstID, secondID string) bool {
	first, second := birthTimePattern.FindString(firstID), birthTimePattern.FindString(secondID)
	return first != "" && second != "" && first != second
}
