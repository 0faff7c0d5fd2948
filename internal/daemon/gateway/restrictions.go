package gateway

import "google.golang.org/protobuf/reflect/protoreflect"

// checkRestrictions rejects a restriction that message, or any message in it, has with the value 0 or "".
// The native protocol would read that as no restriction.
func checkRestrictions(message protoreflect.Message) (err error) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
			if field.HasPresence() && value.Equal(field.Default()) {
				err = checkZeroField(field.Name())
			}
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = checkRestrictions(value.List().Get(index).Message())
			}
		default:
			err = checkRestrictions(value.Message())
		}
		return err == nil
	})
	return err
}

// checkZeroField returns an error if the field with name, which the caller has given as 0 or "", is a restriction.
func checkZeroField(name protoreflect.Name) error {
	switch name {
	case "token", "session_token":
		return newInvalidError("%s is 0, which no lease has", name)
	case "version":
		return newInvalidError("version is 0, which no key has; absent requires an absent key")
	case "idempotency_key", "cursor", "session", "successor":
		return newInvalidError("%s is empty: give it a value, or omit it", name)
	default:
		return nil
	}
}
