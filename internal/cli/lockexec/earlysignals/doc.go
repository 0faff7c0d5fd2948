// Package earlysignals gives some signals their default action while a process of `epochkv lock` starts.
// Until a program catches them, Go's runtime prints a stack trace for SIGQUIT and SIGABRT, and discards the others.
// The package has few imports, so that it is initialized before those that take milliseconds.
package earlysignals
