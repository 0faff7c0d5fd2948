package watches

import (
	"encoding/base64"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/corpus"
)

// FuzzCursor gives its input a valid checksum, which a mutation of the text would break.
func FuzzCursor(f *testing.F) {
	const layout = routing.Layout(4)
	target, sample := scope{key: []byte("p/"), isPrefix: true}, []byte{cursorFormat, 1}
	sample = binary.AppendUvarint(sample, target.getChecksum())
	for _, partition := range layout.Roots() {
		sample = binary.AppendUvarint(binary.AppendUvarint(sample, uint64(partition)), 1<<40)
	}
	corpus.AddMutations(f, sample)
	f.Fuzz(func(t *testing.T, content []byte) {
		var cursor, decoded Cursor
		data := binary.BigEndian.AppendUint32(slices.Clone(content), uint32(xxh3.Hash(content)))
		if cursor.UnmarshalText(base64.RawURLEncoding.AppendEncode(nil, data)) != nil {
			return
		}
		if err := decoded.UnmarshalText([]byte(cursor.String())); err != nil || !reflect.DeepEqual(decoded, cursor) {
			t.Errorf("%#v is decoded as %#v with error %v, expected the same", cursor, decoded, err)
		}
		if !cursor.covers(target, layout) {
			return
		}
		for _, root := range layout.Roots() {
			hash := layout.Range(root).First
			others := slices.DeleteFunc(slices.Clone(cursor.positions), func(p position) bool { return layout.Range(p.partition).Contains(hash) })
			if len(others) != len(cursor.positions)-1 {
				t.Errorf("%#v is accepted, expected one position for the hash %x", cursor, hash)
			}
		}
	})
}
