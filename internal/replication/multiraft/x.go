package multiraft

import (
	"os"
	"strconv"
)

func xenv(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var xPipe, xOnce, xPrio, xEarly, xSpin = xenv("XPIPE", 0), xenv("XONCE", 0), xenv("XPRIO", 0), xenv("XEARLY", 0), xenv("XSPIN", 0)
