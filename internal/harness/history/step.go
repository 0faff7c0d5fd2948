package history

import (
	"slices"
	"strings"
	"time"
)

// step is an operation in the model's terms.
type step struct {
	operation *Operation
	actions   []action
	// start and end bound the step's effect. end includes the allowance for clock error.
	start, end time.Duration
	// version is the version that an acknowledged write created, or the highest one that a read saw.
	version uint64
	isWrite bool
	// isOptional marks a write that applies once or never.
	isOptional bool
}

// stepBuilder translates a group's operations into steps.
type stepBuilder struct {
	group   *group
	actions []action
	// mayBeReserved holds the keys that can reject a write as held while they are absent.
	mayBeReserved map[string]bool
}

// buildSteps returns a step for each operation that constrains or may change the group's keys, in order of start.
func buildSteps(g *group, clockError time.Duration) []step {
	builder := stepBuilder{group: g, mayBeReserved: map[string]bool{}}
	for _, operation := range g.operations {
		if operation.ReservesKey && (operation.Outcome == OutcomeOK || operation.Outcome == OutcomeUnknown) {
			builder.mayBeReserved[operation.Key] = true
		}
	}
	steps := make([]step, 0, len(g.operations))
	for _, operation := range g.operations {
		if operation.Outcome == OutcomeNotApplied {
			continue
		}
		if cap(builder.actions) < 4 {
			builder.actions = make([]action, 0, min(4*len(g.operations), 4096))
		}
		builder.addOperation(operation)
		s := step{
			operation: operation, actions: slices.Clip(builder.actions), start: operation.Call, end: operation.Return + clockError,
			isOptional: operation.Outcome == OutcomeUnknown || operation.Kind == KindEnqueue,
		}
		builder.actions = builder.actions[len(builder.actions):]
		for _, a := range s.actions {
			s.isWrite = s.isWrite || a.isChange()
			if a.actionType != expectOtherVersion {
				s.version = max(s.version, a.Version)
			}
		}
		if s.isWrite || !s.isOptional && len(s.actions) > 0 {
			steps = append(steps, s)
		}
	}
	return steps
}

func (b *stepBuilder) add(key string, actionType actionType, record Record) {
	keyIndex, _ := slices.BinarySearch(b.group.keys, key)
	isRewrite := actionType >= changeValue &&
		slices.ContainsFunc(b.actions, func(a action) bool { return a.isChange() && a.keyIndex == int32(keyIndex) })
	b.actions = append(b.actions, action{Record: record, keyIndex: int32(keyIndex), actionType: actionType, isRewrite: isRewrite})
}

func (b *stepBuilder) addOperation(o *Operation) {
	mayApply := o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown
	switch {
	case o.Kind == KindWatch || o.Kind == KindHold:
	case o.Kind == KindTransaction:
		b.addTransaction(o)
	case o.Kind == KindList && o.Outcome == OutcomeOK:
		b.addPage(o)
	case o.Kind == KindGet && o.Outcome == OutcomeOK:
		b.addRead(o.Key, o.Result)
	case o.Kind == KindGet && o.Outcome == OutcomeNotFound:
		b.addRead(o.Key, Record{})
	case o.Kind == KindGet || o.Kind == KindList:
	case mayApply:
		b.addWrite(o)
	default:
		b.addRejection(o)
	}
}

func (b *stepBuilder) addRead(key string, record Record) {
	if record.Version == 0 {
		b.add(key, expectAbsent, Record{})
		return
	}
	b.add(key, expectRecord, record)
	if record.Token == 0 {
		b.add(key, expectNoLease, Record{})
	}
}

func (b *stepBuilder) addWrite(o *Operation) {
	change := Record{Value: o.Value}
	if o.Outcome == OutcomeOK && o.Kind != KindEnqueue {
		change.Version, change.Token = o.Result.Version, o.Result.Token
	}
	if o.IfVersion != 0 {
		b.add(o.Key, expectRecord, Record{Version: o.IfVersion})
	}
	if o.IfAbsent || o.Kind == KindAcquire || o.Kind == KindEnqueue {
		b.add(o.Key, expectAbsent, Record{})
	}
	if o.Kind == KindRevoke {
		b.add(o.Key, expectLease, Record{Token: o.Token})
	} else {
		b.addTokenCheck(o.Key, o.Token)
	}
	switch {
	case o.Kind == KindAcquire || o.Kind == KindEnqueue:
		b.add(o.Key, changeToLease, change)
	case isRemoval(o.Kind):
		b.add(o.Key, expectRecord, Record{})
		b.add(o.Key, changeToAbsent, Record{Version: change.Version})
	default:
		b.add(o.Key, changeValue, change)
	}
}

// addTokenCheck requires a lease with token, or no lease if token is 0.
func (b *stepBuilder) addTokenCheck(key string, token uint64) {
	if token == 0 {
		b.add(key, expectNoLease, Record{})
	} else {
		b.add(key, expectLease, Record{Token: token})
	}
}

// addRejection adds what a write's rejection says about its key.
func (b *stepBuilder) addRejection(o *Operation) {
	if o.Result.Version != 0 {
		b.add(o.Key, expectRecord, o.Result)
	}
	switch o.Outcome {
	case OutcomeNotFound:
		b.add(o.Key, expectAbsent, Record{})
	case OutcomeConditionFailed:
		// A revocation fails in this way on any record that is not a lease.
		if o.IfVersion != 0 && (o.Kind != KindRevoke || o.Result.Token != 0) {
			b.add(o.Key, expectOtherVersion, Record{Version: o.IfVersion})
		} else {
			b.add(o.Key, expectRecord, Record{})
		}
	case OutcomeLeaseHeld:
		if o.Result.Version == 0 && b.mayBeReserved[o.Key] {
			b.add(o.Key, expectAbsent, Record{})
			return
		}
		b.add(o.Key, expectLease, Record{Token: o.Result.Token})
		b.add(o.Key, expectOtherToken, Record{Token: o.Token})
	case OutcomeLeaseLost:
		b.add(o.Key, expectOtherToken, Record{Token: o.Token})
	}
}

func (b *stepBuilder) addTransaction(o *Operation) {
	conditions := o.Detail.Conditions
	switch o.Outcome {
	case OutcomeOK, OutcomeUnknown:
		b.addConditions(conditions)
		b.addTransactionItems(o)
	case OutcomeConditionFailed:
		b.addConditions(conditions[:o.Detail.FailedCondition])
		switch failed := conditions[o.Detail.FailedCondition]; {
		case failed.IsAbsent:
			b.add(failed.Key, expectRecord, Record{})
		case failed.Token != 0:
			b.add(failed.Key, expectOtherToken, Record{Token: failed.Token})
		default:
			b.add(failed.Key, expectOtherVersion, Record{Version: failed.Version})
		}
	}
}

func (b *stepBuilder) addConditions(conditions []Condition) {
	for _, condition := range conditions {
		if condition.IsAbsent {
			b.add(condition.Key, expectAbsent, Record{})
		} else {
			b.add(condition.Key, expectRecord, Record{Version: condition.Version, Token: condition.Token})
		}
	}
}

func (b *stepBuilder) addTransactionItems(o *Operation) {
	for _, item := range o.Detail.Items {
		if item.Kind == KindGet {
			if o.Outcome == OutcomeOK {
				b.addRead(item.Key, item.Record)
			}
			continue
		}
		b.addTokenCheck(item.Key, item.Token)
		if item.Kind == KindDelete {
			b.add(item.Key, changeToAbsent, Record{Version: o.Result.Version})
		} else {
			b.add(item.Key, changeValue, Record{Version: o.Result.Version, Value: item.Value})
		}
	}
}

// addPage adds a read of each record of the page, and of each other key in the page's range as absent.
func (b *stepBuilder) addPage(o *Operation) {
	isListed := make(map[string]bool, len(o.Detail.Items))
	lastKey := ""
	for _, item := range o.Detail.Items {
		b.addRead(item.Key, item.Record)
		isListed[item.Key], lastKey = true, item.Key
	}
	for _, key := range b.group.keys {
		isInRange := strings.HasPrefix(key, o.Key) && key > o.Detail.StartAfter && (!o.Detail.HasMore || key < lastKey)
		if isInRange && !isListed[key] {
			b.addRead(key, Record{})
		}
	}
}
