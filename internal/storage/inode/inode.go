// Package inode reads and sets the properties of a file that a copy of its content does not have.
package inode

import "os"

const (
	// preallocatedBytes exceeds a block or a page.
	preallocatedBytes = 128 << 10
	// preallocationOffset is beyond what a file system allocates by itself for a small file.
	preallocationOffset = 2 << 30
)

// PreallocateFile allocates blocks beyond the end of the file. It ignores errors: HasPreallocation reports the result.
func PreallocateFile(path string) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		allocateBeyondEnd(file)
		_ = file.Close()
	}
}

// HasPreallocation reports whether the file has the blocks of PreallocateFile, which a truncation releases.
func HasPreallocation(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasBlocksBeyondEnd(file)
}
