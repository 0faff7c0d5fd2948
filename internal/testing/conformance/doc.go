// Package conformance tests a client of the native protocol, in any language, against clusters of real processes.
// docs/internals/conformance.md describes the cases, and the protocol of the client's adapter process.
package conformance
