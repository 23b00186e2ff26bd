//go:build !linux

package logstore

func populateHugePage([]byte) {}
