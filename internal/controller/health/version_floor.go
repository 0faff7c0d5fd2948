package health

import (
	"github.com/epochkv/epochkv/internal/controller/state"
)

// GetHighestCommitVersion returns the highest version of p that a member has reported.
func (h *View) GetHighestCommitVersion(p *state.Partition) (version uint64) {
	for _, id := range p.Info.Active.Members {
		version = max(version, h.FindCopy(h.GetNode(id), p).GetCommitVersion())
	}
	return version
}
