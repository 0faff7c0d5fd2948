package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/epochkv/epochkv/internal/storage/restartmarker"
)

const (
	// layoutFile is written before the first process starts.
	layoutFile = "layout.json"
	// ManifestFile is written each time that the cluster has become ready. It also shows that the bootstrap is complete.
	ManifestFile = "cluster.json"
)

// Manifest is the content of ManifestFile.
type Manifest struct {
	Endpoints []string  `json:"endpoints"`
	Processes []Process `json:"processes"`
}

// prepareDirectory sets the cluster's directory and layout. A layout that the directory already holds takes precedence.
func (c *Cluster) prepareDirectory() (err error) {
	if c.config.Directory == "" {
		if c.directory, err = os.MkdirTemp("", "epochkv-"); err != nil {
			return err
		}
		c.markerDirectory = filepath.Join(restartmarker.GetDefaultDirectory(), filepath.Base(c.directory))
	} else if c.directory, err = filepath.Abs(c.config.Directory); err != nil {
		return err
	}
	layoutPath := filepath.Join(c.directory, layoutFile)
	content, err := os.ReadFile(layoutPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := c.choosePorts(); err != nil {
			return err
		}
		if err := os.MkdirAll(c.directory, 0o700); err != nil {
			return err
		}
		return writeJSON(layoutPath, c.layout)
	}
	if err == nil {
		err = json.Unmarshal(content, &c.layout)
	}
	if err == nil {
		err = c.layout.Validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", layoutPath, err)
	}
	return c.layout.checkPorts()
}

func (c *Cluster) getManifestPath() string { return filepath.Join(c.directory, ManifestFile) }

func (c *Cluster) hasBeenReady() bool {
	_, err := os.Stat(c.getManifestPath())
	return err == nil
}

// removeTemporaryFiles deletes the directory and its markers if Start created the directory as a temporary one.
func (c *Cluster) removeTemporaryFiles() error {
	if c.markerDirectory == "" {
		return nil
	}
	return errors.Join(os.RemoveAll(c.directory), os.RemoveAll(c.markerDirectory))
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
