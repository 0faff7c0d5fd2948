package host

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// VersionAnnouncer is a Process whose accepts have recent_versions.
type VersionAnnouncer interface {
	// AddRecentVersions adds as many as leave the encoding of greeting within maxBytes. It is safe for concurrent use,
	// also during other calls. now is on the clock of Host.Now.
	AddRecentVersions(greeting *api.Greeting, maxBytes int, now time.Duration)
}
