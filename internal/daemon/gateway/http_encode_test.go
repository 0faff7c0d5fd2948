package gateway

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzRemoveSpaces(f *testing.F) {
	for _, text := range []string{"", " a, b ", `"`, `\`, `\" `, `\\", "x`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		quoted, _ := json.Marshal(text) // Every string can be encoded.
		template := []byte(`{"a": S, "b": [S, 1, {S: true}], "c": S}`)
		encoded := bytes.ReplaceAll(template, []byte("S"), quoted)
		var expected bytes.Buffer
		if err := json.Compact(&expected, encoded); err != nil {
			t.Fatal(err)
		}
		if actual := RemoveJSONSpaces(encoded); !bytes.Equal(actual, expected.Bytes()) {
			t.Fatalf("RemoveJSONSpaces with text %q: %s, expected %s", text, actual, &expected)
		}
	})
}
