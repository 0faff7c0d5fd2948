/*
 * One attached lease and the sessions of its host, which are in different partitions.
 *
 * lease.pml shows that a lease or its reservation outlasts its holder's deadline, so here the holder stops before
 * either is removed. An answer can come from any earlier state of the session's partition, and arrive at any time.
 *
 * ACCEPTED_LOSS selects the second model of this file, in which the lease itself is lost.
 */
#ifndef ACCEPTED_LOSS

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

#else

/*
 * Each partition can stop serving, and then return whole or with an accepted loss. One that returns whole knows nothing
 * of what has happened meanwhile, so the model has no controller, and covers its rollbacks.
 */
#define LEASES 0
#define SESSIONS 1
#define MAX_LOSS_COUNT 2

mtype = { NONE, SUSPENDED, RUNNING };

bool is_down[2];
mtype delay[2] = NONE;
/* loss_count stands for the version of the partition's last jump. */
byte loss_count[2];

/*
 * The following are sets of two sessions, with a bit for each. The host relies on a session, and on its leases, after each
 * renewal, even one that follows a gap. A lease delay outlasts only the renewals that precede its start.
 */
byte opened, stored, relied_on, attached, lost, renewed_since_start[2];

#define GRANTS(p) (!is_down[p] && delay[p] == NONE)
#ifdef MUTANT_RENEWS_DURING_THE_SUSPENSION
#define RENEWS (!is_down[SESSIONS])
#else
#define RENEWS GRANTS(SESSIONS)
#endif

inline start_delay(p) { delay[p] = RUNNING; renewed_since_start[p] = 0 }

active [2] proctype partition() {
	byte p = _pid, survivors;
	do
	:: d_step { is_down[p] = !is_down[p] }
	/* The remaining copy can have any session that was ever opened, also a revoked one. */
	:: atomic {
		is_down[p] && loss_count[p] < MAX_LOSS_COUNT ->
		if
		:: p == LEASES -> lost = lost | attached; attached = 0
		:: else -> select(survivors : 0 .. 3); stored = opened & survivors; survivors = 0
		fi;
		is_down[p] = false; loss_count[p]++;
#ifdef MUTANT_SUSPENDS_NO_DELAY
		start_delay(p)
#else
		delay[p] = SUSPENDED
#endif
	}
	:: d_step { !is_down[p] && delay[p] == RUNNING && (relied_on & ~renewed_since_start[p]) == 0 -> delay[p] = NONE }
	od
}

active [2] proctype host() {
	byte own = 1 << (_pid - 2);
	do
	:: d_step { GRANTS(SESSIONS) && !(opened & own) -> opened = opened | own; stored = stored | own }
	:: d_step {
		RENEWS && (stored & own) ->
		relied_on = relied_on | own;
		renewed_since_start[LEASES] = renewed_since_start[LEASES] | own;
		renewed_since_start[SESSIONS] = renewed_since_start[SESSIONS] | own
	}
	:: d_step { relied_on & own -> relied_on = relied_on & ~own }
	:: d_step { GRANTS(LEASES) && (opened & own) -> attached = attached | own }
	od
}

#ifdef MUTANT_STARTS_THE_DELAY_OF_A_LATER_LOSS
#define MAY_START(p) (!is_down[p] && delay[p] == SUSPENDED)
#else
#define MAY_START(p) (!is_down[p] && delay[p] == SUSPENDED && loss_count[p] <= seen[p])
#endif

/* This is sessions.RevokeAll. Each step can take any time, and a run can omit its last ones. */
active proctype revoker() {
	byte seen[2], listed;
	do
	:: d_step { !is_down[LEASES] -> seen[LEASES] = loss_count[LEASES] };
#ifdef MUTANT_SKIPS_AN_UNAVAILABLE_PARTITION
		if
		:: is_down[SESSIONS] -> goto start
		:: else
		fi;
#endif
		d_step { !is_down[SESSIONS] -> seen[SESSIONS] = loss_count[SESSIONS] };
		d_step { !is_down[SESSIONS] -> listed = stored };
		d_step { !is_down[SESSIONS] -> stored = stored & ~listed; listed = 0 };
start:
		do
		:: d_step { MAY_START(LEASES) -> start_delay(LEASES) }
		:: d_step { MAY_START(SESSIONS) -> start_delay(SESSIONS) }
		:: break
		od
	od
}

/* Once the partition grants again, a lost lease can have another holder. */
active proctype contender() {
	GRANTS(LEASES) && (lost & relied_on) -> assert(false)
}

#ifdef WITNESS_GRANTS_AFTER_A_LOSS
active proctype witness() {
	GRANTS(LEASES) && lost && loss_count[SESSIONS] > 0 && relied_on -> assert(false)
}
#endif

#endif
