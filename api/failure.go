package api

import "google.golang.org/grpc/status"

// FindFailure returns the detail of an error of a StoreClient, or nil if it has none.
func FindFailure(err error) *Failure {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*Failure); isFailure {
			return failure
		}
	}
	return nil
}
