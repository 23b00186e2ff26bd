//go:build !linux

package heapfault

func populatePages(_, _ uintptr) {}
