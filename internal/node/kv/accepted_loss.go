package kv

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A lease that outlasts an accepted loss can have ended in the missing writes, and have had a successor with a higher token.
// So the loss ends every token, and every lease of a namespace. The record only keeps others out until it expires or is
// revoked, as a restored lease does. See journal/ended-tokens.md.

// The values of the last byte of the entry that accepts a loss. Both suspend the lease delay.
const (
	lossKeepingTokens byte = 1
	// lossEndingTokens also sets the store's lossVersion. It needs ids.ClusterVersion5.
	lossEndingTokens byte = 2
)

// EncodeAcceptedLoss is EncodeVersionFloor for an entry that also suspends the lease delay, and ends the tokens if
// clusterVersion permits.
func EncodeAcceptedLoss(floor ids.Version, leaseDelayMs uint64, clusterVersion ids.ClusterVersion) []byte {
	mode := lossEndingTokens
	if clusterVersion < ids.ClusterVersion5 {
		mode = lossKeepingTokens
	}
	return append(EncodeVersionFloor(floor, leaseDelayMs), mode)
}

// hasEndedToken reports whether an accepted loss has ended the token of lease.
func (s *Store) hasEndedToken(lease *records.Record) bool {
	return lease.Token < uint64(s.lossVersion) && lease.Token != 0
}

// acceptsToken reports whether token is that of the record, and has not ended. Only a record without a token accepts 0.
func (r *tailRecord) acceptsToken(token uint64) bool { return token == r.Token && !r.hasEndedToken }
