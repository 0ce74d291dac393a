package driver

// FindLastNumber returns the end of a range of consecutive numbers that starts at or below known. It calls exists
// only for numbers above known, once if known is the end, and otherwise about twice for each bit of the distance.
// It finds the newest of a set of numbered objects without a listing.
func FindLastNumber(known uint64, exists func(number uint64) (bool, error)) (uint64, error) {
	// absent is the lowest number that is known not to exist, or 0.
	for absent, step := uint64(0), uint64(1); absent != known+1; step *= 2 {
		number := known + step
		if absent != 0 {
			number = known + (absent-known)/2
		}
		switch isPresent, err := exists(number); {
		case err != nil:
			return 0, err
		case isPresent:
			known = number
		default:
			absent = number
		}
	}
	return known, nil
}
