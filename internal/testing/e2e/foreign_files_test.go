package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNodeKeepsFilesThatItHasNotCreated(t *testing.T) {
	c := startCluster(t)
	c.Kill("n1")
	isKept := map[string]bool{"snapshot-before-upgrade.tar": true, "snapshot-2027-01-08": true, "snapshot-16-1-1": false}
	directory := c.GetProcess("n1").DataDirectory
	for name := range isKept {
		check(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	c.restart("n1")
	c.waitUntilReady("n1")
	// The node removes files in the background, and can be ready before that.
	waitUntil(t, "the removal of the unused snapshot", func() bool {
		_, err := os.Stat(filepath.Join(directory, "snapshot-16-1-1"))
		return err != nil
	})
	for name, expected := range isKept {
		if _, err := os.Stat(filepath.Join(directory, name)); (err == nil) != expected {
			t.Errorf("%s: error %v, expected that it exists: %v", name, err, expected)
		}
	}
}
