package cli

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/pflag"
)

// conditionFlagNames lists the flags that restrict a command, and whose empty value would remove the restriction.
var conditionFlagNames = []string{
	"if-version", "if-absent", "token", "lease-token", "idempotency-key", "cursor", "cluster-id", "session", "session-token",
	"whole-zone",
}

// guardConditionFlags makes each of conditionFlagNames in flags a conditionValue.
func guardConditionFlags(flags *pflag.FlagSet) {
	for _, name := range conditionFlagNames {
		if flag := flags.Lookup(name); flag != nil {
			flag.Value = &conditionValue{Value: flag.Value}
		}
	}
}

// conditionValue rejects an empty value, as an unset shell variable gives, and a second, different value.
type conditionValue struct {
	pflag.Value
	previousText string
}

func (v *conditionValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty")
	}
	if v.Type() == "uint64" {
		number, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return errors.New("expected a decimal number")
		}
		text = strconv.FormatUint(number, 10) // pflag would read a leading 0 as octal.
	}
	if v.previousText != "" && v.previousText != text {
		return fmt.Errorf("the flag already has the value %.100q", v.previousText)
	}
	v.previousText = text
	return v.Value.Set(text)
}
