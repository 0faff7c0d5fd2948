package api

// OmitZero returns the value of an optional field that is absent if value is 0 or "".
func OmitZero[Value comparable](value Value) *Value {
	var zero Value
	if value == zero {
		return nil
	}
	return &value
}
