package history

import "slices"

// checkHolds reports a lease that ended, or passed to another holder, while a client believed that it held it.
// A holder with a lower token than an earlier one is such a case too.
func (c *groupChecker) checkHolds() {
	var holds []*Operation
	isRevoked, isFreedEarly := map[string]bool{}, map[string]bool{}
	for _, o := range c.group.operations {
		switch {
		case o.Kind == KindHold && o.Call < o.Return:
			holds = append(holds, o)
		case o.Kind == KindRevoke && (o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown):
			isRevoked[o.Key], isFreedEarly[o.Key] = true, isFreedEarly[o.Key] || !o.ReservesKey
		}
	}
	// A revocation ends a lease without its holder's knowledge, but only an immediate one lets holds overlap.
	holds = slices.DeleteFunc(holds, func(hold *Operation) bool { return isFreedEarly[hold.Key] })
	if len(holds) > 0 && c.checkTokens(holds) {
		c.checkEarlyEnds(slices.DeleteFunc(holds, func(hold *Operation) bool { return isRevoked[hold.Key] }))
	}
}

// checkTokens reports whether each hold has its own token, and ended before anyone saw a higher one.
func (c *groupChecker) checkTokens(holds []*Operation) bool {
	byKey := map[string][]observation{}
	holders := map[Item]*Operation{}
	for _, hold := range holds {
		identity := Item{Key: hold.Key, Record: Record{Token: hold.Token}}
		if other := holders[identity]; other != nil && other.Client != hold.Client {
			c.addViolation(PromiseLeases, hold, "%v has the token of %v", hold, other)
			return false
		}
		holders[identity] = hold
		// The token is known from the start of the hold, and must still be the highest at its end.
		byKey[hold.Key] = append(byKey[hold.Key],
			observation{operation: hold, number: hold.Token, start: hold.Return, end: hold.Call + c.options.ClockError})
	}
	for _, o := range c.group.operations {
		if o.Result.Token != 0 && o.Outcome.IsAnswer() {
			byKey[o.Key] = append(byKey[o.Key],
				observation{operation: o, number: o.Result.Token, start: -endOfTime, end: o.Return + c.options.ClockError})
		}
	}
	for _, key := range c.group.keys {
		slices.SortStableFunc(byKey[key], compareStarts)
		if earlier, later := findRegression(byKey[key]); later != nil {
			c.addViolation(PromiseLeases, later.operation, "%v lasted beyond the higher token of %v", later.operation, earlier.operation)
			return false
		}
	}
	return true
}

// checkEarlyEnds reports an operation that ran entirely within a hold, and found the lease gone.
func (c *groupChecker) checkEarlyEnds(holds []*Operation) {
	latest := map[string]*Operation{}
	for _, o := range c.group.operations {
		for ; len(holds) > 0 && holds[0].Call+c.options.ClockError < o.Call; holds = holds[1:] {
			latest[holds[0].Key] = holds[0]
		}
		hold := latest[o.Key]
		if hold == nil || o.Return+c.options.ClockError >= hold.Return {
			continue
		}
		if o.Outcome == OutcomeNotFound || o.Outcome == OutcomeLeaseLost && o.Token == hold.Token {
			c.addViolation(PromiseLeases, o, "%v found the lease gone during %v", o, hold)
			return
		}
	}
}
