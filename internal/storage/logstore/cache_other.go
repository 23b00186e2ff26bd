//go:build !linux

package logstore

func requestHugePages([]byte) {}
