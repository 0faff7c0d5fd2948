package launch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

const maxWorkloadFileBytes = 1 << 20

// applyWorkloadFile sets each flag that the JSON object in the file at path names, unless it is already set.
func applyWorkloadFile(path string, flags *pflag.FlagSet) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open the workload file: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxWorkloadFileBytes))
	if err == nil {
		err = applyWorkload(bytes.TrimPrefix(data, []byte("\uFEFF")), flags)
	}
	if err != nil {
		return fmt.Errorf("workload file %q: %w", path, err)
	}
	return nil
}

func applyWorkload(data []byte, flags *pflag.FlagSet) error {
	const example = `expected a UTF-8 JSON object such as {"profile": "fleet", "rate": 50000, "duration": "30s"}`
	var values map[string]json.RawMessage
	err := json.Unmarshal(data, &values)
	if syntaxErr, isSyntaxErr := errors.AsType[*json.SyntaxError](err); isSyntaxErr {
		return fmt.Errorf("line %d: %w; %s", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), err, example)
	} else if err != nil || values == nil {
		return errors.New(example)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		flag := flags.Lookup(strings.ReplaceAll(name, "_", "-"))
		if flag == nil {
			var names []string
			flags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
			return fmt.Errorf("unknown setting %q: expected one of %s", name, strings.Join(names, ", "))
		}
		if flag.Changed {
			continue
		}
		text := string(values[name])
		_ = json.Unmarshal(values[name], &text) // Anything but a string keeps its JSON text.
		if err := flags.Set(flag.Name, text); err != nil {
			return fmt.Errorf("setting %q is %s: expected a value of type %s", name, values[name], flag.Value.Type())
		}
	}
	return nil
}
