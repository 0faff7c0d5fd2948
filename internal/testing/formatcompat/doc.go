// Package formatcompat holds stored data of each format version, and tests that the current code opens it.
// docs/internals/formats.md has the rules.
package formatcompat
