package wal

import "golang.org/x/sys/unix"

const uptimeClock = unix.CLOCK_MONOTONIC

func readBootID() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
