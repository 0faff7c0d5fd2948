package wire

import "bytes"

// Contains reports whether key is in the range.
func (r *KeyRange) Contains(key []byte) bool {
	if len(r.GetEnd()) == 0 {
		return bytes.Equal(key, r.GetKey())
	}
	return bytes.Compare(key, r.Key) >= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
}

// IsUnbounded reports whether the range has all keys from its first on.
func (r *KeyRange) IsUnbounded() bool { return string(r.GetEnd()) == "\x00" }
