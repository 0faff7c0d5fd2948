// Package wire holds the protobuf messages that members exchange and store, and those of administrative calls.
package wire
