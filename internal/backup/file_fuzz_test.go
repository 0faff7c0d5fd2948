package backup

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/corpus"
)

// buildSampleFile returns a backup in the latest format, without its checksum.
func buildSampleFile(f *testing.F) []byte {
	path := filepath.Join(f.TempDir(), "backup")
	w, err := createWriter(path)
	if err != nil {
		f.Fatal(err)
	}
	w.predecessors, w.longestHolderTTLMs = []uint64{7}, 9000
	err = errors.Join(w.addRecord(&api.Record{Key: []byte("a"), Value: []byte("value"), Version: 1}),
		w.addRecord(&api.Record{Key: []byte("lease"), Version: 2, Token: 2, TtlMs: 1000}), w.commit())
	content, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		f.Fatal(err)
	}
	return content[:len(content)-sha256.Size]
}

// FuzzOpen gives its input a valid checksum, so that it reaches the parser.
func FuzzOpen(f *testing.F) {
	corpus.AddMutations(f, buildSampleFile(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		path, checksum := filepath.Join(t.TempDir(), "backup"), sha256.Sum256(content)
		if err := os.WriteFile(path, slices.Concat(content, checksum[:]), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := Open(path)
		if err != nil {
			if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNewerFormat) {
				t.Errorf("error %v, expected ErrDamaged or ErrNewerFormat", err)
			}
			return
		}
		defer file.Close()
		if file.footerOffset < headerBytes {
			t.Errorf("the records end at offset %d, expected at least %d", file.footerOffset, headerBytes)
		}
	})
}
