// Package formatcompat holds stored data of each format version, and tests that the current code opens it.
// docs/operations/upgrades.md has the rules.
package formatcompat
