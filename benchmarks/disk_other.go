//go:build !linux

package main

import "errors"

const directFlag = 0

func evictFile(string) error { return errors.ErrUnsupported }
