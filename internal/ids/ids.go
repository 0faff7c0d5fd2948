// Package ids defines the identifiers and counters that the protocol's layers share.
package ids

// Node is the number that the controller assigns to a node's name. 0 means no node.
type Node uint32

// Incarnation identifies one process start of a node. It rises with each start.
type Incarnation uint64

// Epoch numbers the ownership periods of a partition, from 1.
type Epoch uint64

// LogIndex numbers the entries of a partition's log, from 1.
type LogIndex uint64

// Version numbers the changes of a partition as clients see them: the log index plus the partition's version offset.
type Version uint64
