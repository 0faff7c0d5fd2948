// Package api holds epochkv's protobuf schema, its generated code and its limits.
package api

//go:generate go -C .. tool -modfile=tools/go.mod buf generate
