//go:build !linux

package cache

func populateHugePage([]byte) {}
