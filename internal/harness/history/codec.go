package history

import (
	"encoding/binary"
	"errors"
	"time"
)

// codec encodes operations into data, or decodes them from it, so that one function defines each layout.
//
// A number is a varint. A call time is relative to the previous one. A key is an index into the keys seen so far,
// followed by its length and bytes if it is new.
type codec struct {
	data       []byte
	isDecoding bool
	// isMalformed is set when decoding fails. The values decoded are then arbitrary.
	isMalformed bool
	lastCall    time.Duration
	keyIndexes  map[string]uint64
	keys        []string
}

func (c *codec) codeNumber(number *uint64) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, *number)
		return
	}
	value, length := binary.Uvarint(c.data)
	if length <= 0 {
		c.isMalformed = true
		return
	}
	*number, c.data = value, c.data[length:]
}

// codeCount codes the length of something whose elements take at least one byte each.
func (c *codec) codeCount(count int) int {
	number := uint64(count)
	c.codeNumber(&number)
	if c.isDecoding && number > uint64(len(c.data)) {
		c.isMalformed = true
		return 0
	}
	return int(number)
}

func codeUnsigned[T ~uint8 | ~uint32](c *codec, field *T) {
	number := uint64(*field)
	if c.codeNumber(&number); c.isDecoding {
		*field = T(number)
	}
}

func (c *codec) codeTime(instant *time.Duration, base time.Duration) {
	difference := int64(*instant - base)
	zigzag := uint64(difference<<1 ^ difference>>63)
	if c.codeNumber(&zigzag); c.isDecoding {
		*instant = base + time.Duration(int64(zigzag>>1)^-int64(zigzag&1))
	}
}

func packFlags(flags ...*bool) uint64 {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	return bits
}

func (c *codec) codeFlags(flags ...*bool) {
	bits := packFlags(flags...)
	if c.codeNumber(&bits); c.isDecoding {
		for index, flag := range flags {
			*flag = bits>>index&1 != 0
		}
	}
}

func (c *codec) codeKey(key *string) {
	if c.isDecoding {
		*key = c.decodeKey()
		return
	}
	index, isKnown := c.keyIndexes[*key]
	if isKnown {
		c.codeNumber(&index)
		return
	}
	index = uint64(len(c.keyIndexes))
	c.keyIndexes[*key] = index
	c.data = append(appendNumbers(c.data, index, uint64(len(*key))), *key...)
}

func (c *codec) decodeKey() string {
	var index uint64
	c.codeNumber(&index)
	if index == uint64(len(c.keys)) {
		length := c.codeCount(0)
		c.keys, c.data = append(c.keys, string(c.data[:length])), c.data[length:]
	}
	if index >= uint64(len(c.keys)) {
		c.isMalformed = true
		return ""
	}
	return c.keys[index]
}

func (c *codec) codeRecord(record *Record) {
	c.codeNumber(&record.Version)
	c.codeNumber(&record.Value)
	c.codeNumber(&record.Token)
}

func (c *codec) codeOperation(o *Operation) {
	hasDetail, hasArguments := o.Detail != nil, o.IfVersion|o.Token|o.Value != 0
	c.codeFlags(&o.IfAbsent, &o.IsFinal, &hasDetail, &hasArguments, &o.ReservesKey)
	codeUnsigned(c, &o.Kind)
	codeUnsigned(c, &o.Outcome)
	codeUnsigned(c, &o.Client)
	c.codeKey(&o.Key)
	c.codeTime(&o.Call, c.lastCall)
	c.codeTime(&o.Return, o.Call)
	c.lastCall = o.Call
	if hasArguments {
		c.codeNumber(&o.IfVersion)
		c.codeNumber(&o.Token)
		c.codeNumber(&o.Value)
	}
	c.codeNumber(&o.Epoch)
	c.codeRecord(&o.Result)
	if hasDetail {
		if c.isDecoding {
			o.Detail = &Detail{}
		}
		c.codeDetail(o.Detail)
	}
}

func (c *codec) codeDetail(d *Detail) {
	c.codeFlags(&d.HasMore, &d.IsPrefix, &d.SkipsRenewals, &d.IsEstablished)
	c.codeKey(&d.StartAfter)
	c.codeNumber(&d.FailedCondition)
	c.codeNumber(&d.AfterVersion)
	c.codeNumber(&d.ThroughVersion)
	codeSlice(c, &d.Conditions, func(condition *Condition) {
		c.codeFlags(&condition.IsAbsent)
		c.codeKey(&condition.Key)
		c.codeNumber(&condition.Version)
		c.codeNumber(&condition.Token)
	})
	codeSlice(c, &d.Items, func(item *Item) {
		codeUnsigned(c, &item.Kind)
		c.codeKey(&item.Key)
		c.codeRecord(&item.Record)
	})
}

func codeSlice[T any](c *codec, elements *[]T, codeElement func(*T)) {
	if count := c.codeCount(len(*elements)); c.isDecoding && count > 0 {
		*elements = make([]T, count)
	}
	for index := range *elements {
		codeElement(&(*elements)[index])
	}
}

// decodeOperations passes each operation in data to visit.
func (c *codec) decodeOperations(visit func(Operation)) error {
	for len(c.data) > 0 {
		var operation Operation
		if c.codeOperation(&operation); c.isMalformed {
			return errors.New("malformed operation")
		}
		if err := operation.validate(); err != nil {
			return err
		}
		visit(operation)
	}
	return nil
}
