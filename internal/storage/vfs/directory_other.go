//go:build !linux

package vfs

// directFlags is 0 because only Linux has open flags for writes that are both direct and durable.
const directFlags = 0

// IsVolatile returns false, because only Linux identifies the file systems that are held in memory.
func IsVolatile(string) bool { return false }

// WriteBack does nothing, because only Linux can write a file back without a sync.
func (diskFile) WriteBack() error { return nil }

// dropCachedPages does nothing, because only Linux can evict a file from the page cache.
func dropCachedPages(string) error { return nil }
