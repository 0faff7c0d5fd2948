package trace

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestTruncatedTraceIsRefused(t *testing.T) {
	var file bytes.Buffer
	writer := NewWriter(&file)
	writer.Append(Entry{Operation: &Operation{ID: 1}})
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(bytes.NewReader(file.Bytes()[:file.Len()-1])); err == nil {
		t.Error("Read of a truncated file succeeded, expected an error")
	}
}

func TestFaultLogIsRelativeToTheStart(t *testing.T) {
	episodes, err := ReadEpisodes(strings.NewReader("110 begin pause:n1,n4 kill:c2\n130 end\n"), time.Unix(0, 100))
	expected := []Episode{{Begin: 10, End: 30, Faults: []Fault{{"pause", []string{"n1", "n4"}}, {"kill", []string{"c2"}}}}}
	if err != nil || !reflect.DeepEqual(episodes, expected) {
		t.Errorf("ReadEpisodes: %v, error %v, expected %v", episodes, err, expected)
	}
}

func TestMalformedFaultLogIsRefused(t *testing.T) {
	for _, text := range []string{"1 begin pause:n1\n", "1 end\n", "x begin pause:n1\n2 end\n", "1 begin pause\n2 end\n", "1 begin pause:n1\n2 begin kill:n2\n3 end\n"} {
		if _, err := ReadEpisodes(strings.NewReader(text), time.Time{}); err == nil {
			t.Errorf("ReadEpisodes(%q) succeeded, expected an error", text)
		}
	}
}
