package controller

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/wire"
)

// The position of the state that a wire.Genesis determines. Every member starts from it, so no entry has it.
const (
	genesisTerm  = 1
	genesisIndex = 1
)

func newInitialGroup(peers []Peer) *wire.Group {
	group := &wire.Group{Version: 1, NextId: uint64(len(peers)) + 1}
	for index, peer := range peers {
		group.Members = append(group.Members, &wire.GroupMember{Id: uint64(index) + 1, Name: peer.Name, Address: peer.Address})
	}
	return group
}

// findMember returns the first member of group that satisfies isMatch, or nil.
func findMember(group *wire.Group, isMatch func(*wire.GroupMember) bool) *wire.GroupMember {
	if index := slices.IndexFunc(group.GetMembers(), isMatch); index >= 0 {
		return group.Members[index]
	}
	return nil
}

func findMemberByID(group *wire.Group, id uint64) *wire.GroupMember {
	return findMember(group, func(member *wire.GroupMember) bool { return member.Id == id })
}

func findMemberByName(group *wire.Group, name string) *wire.GroupMember {
	return findMember(group, func(member *wire.GroupMember) bool { return member.Name == name })
}

func findLearner(group *wire.Group) *wire.GroupMember {
	return findMember(group, (*wire.GroupMember).GetIsLearner)
}

// isRemoved reports whether id was a member of an earlier version of group, and no longer is.
func isRemoved(group *wire.Group, id uint64) bool {
	return id < group.GetNextId() && findMemberByID(group, id) == nil
}

func listVoters(group *wire.Group) []*wire.GroupMember {
	return slices.DeleteFunc(slices.Clone(group.GetMembers()), (*wire.GroupMember).GetIsLearner)
}

func getMajority(voterCount int) int { return voterCount/2 + 1 }

func newConfState(group *wire.Group) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range group.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.Id)
		} else {
			state.Voters = append(state.Voters, member.Id)
		}
	}
	return raftpb.EnsureConfState(state)
}

// decodeGroupChange decodes an entry of type EntryConfChange, whose context is the resulting group.
func decodeGroupChange(entry *raftpb.Entry) (*raftpb.ConfChange, *wire.Group, error) {
	change, group := &raftpb.ConfChange{}, &wire.Group{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = group.UnmarshalVT(change.GetContext())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode the group change at index %d: %w", entry.GetIndex(), err)
	}
	return change, group, nil
}

// comparePositions is Raft's order of logs. A nil position precedes every entry.
func comparePositions(a, b *wire.RaftPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

func isBelow(a, b *wire.RaftPosition) bool { return comparePositions(a, b) < 0 }

// mustSucceed returns value, and panics on an error that only a violated invariant can cause.
func mustSucceed[T any](value T, err error) T {
	assertSuccess(err)
	return value
}

func assertSuccess(err error) {
	if err != nil {
		panic(fmt.Errorf("controller invariant violated: %w", err))
	}
}
