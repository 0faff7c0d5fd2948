package gateway

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/corpus"
)

func containsNull(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(value)), containsNull)
	case []any:
		return slices.ContainsFunc(value, containsNull)
	}
	return value == nil
}

// FuzzCheckJSON compares checkJSON with encoding/json, for each object that both accept.
func FuzzCheckJSON(f *testing.F) {
	corpus.AddMutations(f,
		[]byte(`{"key": "a\"null:\\", "if_version": 7, "\u0076alue": "e30="}`),
		[]byte(`{"conditions": [{"key": "{t}a"}, {"key": "]"}], "operations": [{"put": {"key": "{t}b", "value": null}}]}`),
	)
	f.Fuzz(func(t *testing.T, body []byte) {
		fieldNames, err := checkJSON(body)
		var object map[string]any
		if err != nil || json.Unmarshal(body, &object) != nil || object == nil {
			return
		}
		slices.Sort(fieldNames)
		if expected := slices.Sorted(maps.Keys(object)); !slices.Equal(slices.Compact(fieldNames), expected) || containsNull(object) {
			t.Errorf("%q is accepted with the fields %q, expected %q and no null", body, fieldNames, expected)
		}
	})
}

func FuzzDecodePermit(f *testing.F) {
	spans := []permitSpan{{routing.Range{Last: 1 << 63}, 5}, {routing.Range{First: 1<<63 + 1, Last: 1<<64 - 1}, 7}}
	corpus.AddMutations(f, []byte(encodePermit(1, uint64(hashPrefix("p/")), spans...)), []byte(encodePermit(1, 2, spans[0])))
	f.Fuzz(func(t *testing.T, text []byte) {
		decoded, err := decodePermit(string(text))
		if err != nil {
			return
		}
		const key = "p/a"
		version := decoded.getVersion(key)
		hasSpan := slices.ContainsFunc(decoded.spans, func(span permitSpan) bool {
			return span.version == version && span.hashes.Contains(routing.HashKey([]byte(key)))
		})
		if (decoded.coversPrefix("p/") || version != 0) && !hasSpan {
			t.Errorf("%+v covers %q with version %d, expected a span with that key and version", decoded, key, version)
		}
	})
}
