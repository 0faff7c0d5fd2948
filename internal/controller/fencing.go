package controller

import (
	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/wire"
)

// tokenTermShift is the position of the leader's term in a fencing token. The lower bits count the tokens of that term.
const tokenTermShift = 32

// changeFence orders the administrative changes of each subject by their fencing tokens.
type changeFence struct {
	lastIssued uint64
	// lastAdmitted is indexed by the hash of the subject. A collision only makes a caller take another token.
	lastAdmitted [1024]uint64
}

// admit returns 0 if the leader of term may execute request, and otherwise a token with which to repeat it.
func (f *changeFence) admit(request *wire.AdminRequest, term uint64) (newToken uint64) {
	subject, token := request.GetSubject(), request.FencingToken
	if subject == "" {
		return 0
	}
	if !request.IsFenced {
		token = f.issueToken(term)
	}
	admitted := &f.lastAdmitted[xxh3.HashString(subject)%uint64(len(f.lastAdmitted))]
	if token < max(*admitted, term<<tokenTermShift) || token > f.lastIssued {
		return f.issueToken(term)
	}
	*admitted = token
	return 0
}

func (f *changeFence) issueToken(term uint64) uint64 {
	f.lastIssued = max(f.lastIssued, term<<tokenTermShift) + 1
	return f.lastIssued
}
