package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/epochkv/epochkv/client"
)

// writeOutput is the JSON form of a write's result.
type writeOutput struct {
	Version uint64 `json:"version,string"`
	Epoch   uint64 `json:"epoch,string"`
}

// recordOutput is the JSON form of a record.
type recordOutput struct {
	Key string `json:"key"`
	// KeyBase64 is set if the key is not UTF-8, which a JSON string cannot hold.
	KeyBase64 []byte `json:"key_base64,omitempty"`
	// Value is never nil, which JSON would show as null.
	Value       []byte `json:"value"`
	Version     uint64 `json:"version,string"`
	Epoch       uint64 `json:"epoch,string,omitempty"`
	Holder      string `json:"holder,omitempty"`
	Token       uint64 `json:"token,string,omitempty"`
	TTLMs       int64  `json:"ttl_ms,omitempty"`
	Session     string `json:"session,omitempty"`
	HolderCount uint32 `json:"holder_count,omitempty"`
	RevokedBy   string `json:"revoked_by,omitempty"`
}

func newRecordOutput(record client.Record, epoch uint64) recordOutput {
	output := recordOutput{
		Key: record.Key, Value: record.Value, Version: record.Version, Epoch: epoch,
		Holder: record.Holder, Token: record.Token, TTLMs: record.TTL.Milliseconds(),
		Session: record.Session, HolderCount: record.Sharing.HolderCount, RevokedBy: record.RevokedBy,
	}
	if output.Value == nil {
		output.Value = []byte{}
	}
	if !utf8.ValidString(record.Key) {
		output.KeyBase64 = []byte(record.Key)
	}
	return output
}

// formatRecord returns the tab-separated key, version and value of record, with the holder and token of a lease.
func formatRecord(record client.Record) string {
	line := fmt.Sprintf("%s\t%d\t%s", quoteIfNeeded(record.Key), record.Version, quoteIfNeeded(string(record.Value)))
	if record.Token != 0 {
		line += fmt.Sprintf("\t%s\t%d", quoteIfNeeded(record.Holder), record.Token)
	}
	return line
}

// quoteIfNeeded returns text itself if it is printable, and otherwise as a Go string literal.
func quoteIfNeeded(text string) string {
	isPrintable := utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) })
	if isPrintable && !strings.HasPrefix(text, `"`) {
		return text
	}
	return strconv.Quote(text)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
