//go:build !linux

package vfs

// directFlags is 0 because only Linux has open flags for writes that are both direct and durable.
const directFlags = 0
