/*
 * One attached lease and the sessions of its host, which are in different partitions.
 *
 * lease.pml shows that a lease or its reservation outlasts its holder's deadline, so here the holder stops before
 * either is removed. An answer can come from any earlier state of the session's partition, and arrive at any time.
 */
#define MAX_VERSION 5

mtype = { FREE, HELD, RESERVED };

/* The committed states of the session's key, by version. Each step of its partition takes one. */
mtype state[MAX_VERSION + 1] = FREE;
byte token[MAX_VERSION + 1];
bool is_delayed[MAX_VERSION + 1];
byte version;

/* The arrays are indexed by token. relies tells that the host still relies on that session and its leases. */
bool relies[MAX_VERSION + 1], is_answered[MAX_VERSION + 1], was_granted[MAX_VERSION + 1];
/* attached_token is that of the lease's session, or 0 if the lease's key is free. */
byte attached_token;

inline commit(new_state, new_token, new_delay) {
	state[version + 1] = new_state; token[version + 1] = new_token; is_delayed[version + 1] = new_delay; version++
}

#define HAS_ROOM (version < MAX_VERSION)
#define DELAYED is_delayed[version]

active proctype session_partition() {
	do
	:: d_step {
		HAS_ROOM && state[version] == FREE && !DELAYED ->
		commit(HELD, version + 1, false); relies[version] = true; was_granted[version] = true
	}
	:: d_step { HAS_ROOM && state[version] == HELD -> commit(RESERVED, token[version], DELAYED) }
	/* A release or an expiry. */
	:: d_step { HAS_ROOM && state[version] != FREE && !relies[token[version]] -> commit(FREE, 0, DELAYED) }
	/* An accepted loss drops the session, and starts a lease delay, which outlasts every holder. */
	:: d_step { HAS_ROOM -> commit(FREE, 0, true) }
	:: d_step { HAS_ROOM && DELAYED && !(relies[1] || relies[2] || relies[3] || relies[4]) -> commit(state[version], token[version], false) }
	od
}

#if defined(MUTANT_ANSWERS_FOR_A_LATER_TOKEN)
#define MAY_ANSWER(seen, asked) (!is_delayed[seen])
#elif defined(MUTANT_ANSWERS_IN_A_LEASE_DELAY)
#define MAY_ANSWER(seen, asked) (asked <= seen)
#else
#define MAY_ANSWER(seen, asked) (asked <= seen && !is_delayed[seen])
#endif

#ifdef MUTANT_IGNORES_THE_RESERVATION
#define HAS_TOKEN(seen, asked) (state[seen] == HELD && token[seen] == asked)
#else
#define HAS_TOKEN(seen, asked) (token[seen] == asked)
#endif

/* Each process is an owner, possibly a replaced one, that has applied the versions up to seen. */
active [MAX_VERSION + 1] proctype answerer() {
	byte seen = _pid - 1;
	do
	:: d_step {
		seen <= version && attached_token != 0 && MAY_ANSWER(seen, attached_token) && !HAS_TOKEN(seen, attached_token) ->
		is_answered[attached_token] = true
	}
	od
}

/* Each process is the host in one session. Its attachment can arrive after that session's end. */
active [MAX_VERSION] proctype host() {
	byte own = _pid - MAX_VERSION - 1;
	do
	:: d_step { relies[own] -> relies[own] = false }
	:: d_step { was_granted[own] && attached_token == 0 -> attached_token = own }
#ifdef MUTANT_TAKES_ANY_ANSWER
	:: d_step { attached_token != 0 && is_answered[own] -> assert(!relies[attached_token]); attached_token = 0 }
#else
	:: d_step { attached_token == own && is_answered[own] -> assert(!relies[attached_token]); attached_token = 0 }
#endif
	od
}
