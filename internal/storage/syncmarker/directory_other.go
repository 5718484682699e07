//go:build !linux

package syncmarker

import "errors"

func createPrivateDirectory(string) error { return errors.New("sync markers need Linux's tmpfs") }
