//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func prefetchMemory(address unsafe.Pointer, size uintptr)
