/*
 * One lease key in discrete time: renewals, failovers, revocations, reservations and acknowledgements.
 *
 * Each variable that ends in _left counts the ticks until a deadline. The two copies apply each entry at different
 * times, and time it from then. Clocks run at one rate. README.md explains the abstractions.
 */
#ifndef TTL
#define TTL 4
#endif
#define MAX_TOKEN 3
#define OTHER(copy) (1 - (copy))

mtype = { FREE, HELD, RESERVED };

/* The state at the owner's tail. stored_ttl is the TTL of the lease or of the reservation. */
mtype state = FREE;
byte token, stored_ttl, owner;
byte copy_left[2];
/* The other copy has yet to apply the last entry. */
bool is_lagging;

/* The arrays are indexed by token. request_left is the validity that the answer to the request in flight would give. */
byte holder_left[MAX_TOKEN + 1], request_left[MAX_TOKEN + 1];
bool is_sent[MAX_TOKEN + 1], is_applied[MAX_TOKEN + 1], has_released[MAX_TOKEN + 1];
byte index;

inline write_record(new_state, ttl) {
	state = new_state; stored_ttl = ttl; copy_left[owner] = stored_ttl; is_lagging = true
}

inline apply_on_replica() {
	if :: is_lagging -> copy_left[OTHER(owner)] = stored_ttl; is_lagging = false :: else fi
}

inline count_down(variable) {
	if :: variable > 0 -> variable-- :: else fi
}

active [MAX_TOKEN] proctype holder() {
	byte own = _pid + 1;
	do
	/* The first request acquires, and the others renew. */
	:: d_step { !is_sent[own] && !has_released[own] -> is_sent[own] = true; request_left[own] = TTL }
	:: d_step {
		is_sent[own] && !is_applied[own] && state == FREE && token == own - 1 ->
		token = own; write_record(HELD, TTL); is_applied[own] = true
	}
	:: d_step {
		is_sent[own] && !is_applied[own] && state == HELD && token == own ->
		write_record(HELD, TTL); is_applied[own] = true
	}
	/* The answer can arrive at any time, also after a revocation. */
	:: d_step {
		is_applied[own] && !has_released[own] ->
		holder_left[own] = request_left[own]; request_left[own] = 0; is_sent[own] = false; is_applied[own] = false
	}
	/* The holder stops its work, and its release arrives later. */
	:: d_step { token >= own && !has_released[own] -> has_released[own] = true; holder_left[own] = 0; request_left[own] = 0 }
#ifdef MUTANT_ANY_TOKEN_ACKNOWLEDGES
	:: d_step { has_released[own] && (state == RESERVED || state == HELD && token == own) -> write_record(FREE, 0) }
#else
	:: d_step { has_released[own] && state != FREE && token == own -> write_record(FREE, 0) }
#endif
	od
}

active proctype cluster() {
	do
	:: d_step {
		for (index : 1 .. MAX_TOKEN) { count_down(holder_left[index]); count_down(request_left[index]) }
		count_down(copy_left[0]); count_down(copy_left[1]); index = 0
	}
	:: d_step { is_lagging -> apply_on_replica() }
	/* A failover, and a restart, which begins a full TTL. */
	:: d_step { apply_on_replica(); owner = OTHER(owner) }
	:: d_step { copy_left[OTHER(owner)] = stored_ttl; is_lagging = false }
	:: d_step { state != FREE && copy_left[owner] == 0 -> write_record(FREE, 0) }
#if defined(MUTANT_REVOCATION_FREES)
	:: d_step { state == HELD -> write_record(FREE, 0) }
#elif defined(MUTANT_RESERVATION_ROUNDS_DOWN)
	:: d_step { state == HELD && copy_left[owner] > 0 -> write_record(RESERVED, copy_left[owner] - 1) }
#else
	:: d_step { state == HELD -> write_record(RESERVED, copy_left[owner]) }
#endif
	/* No holder relies on a token below the latest. */
	:: d_step { for (index : 1 .. MAX_TOKEN) { assert(index >= token || holder_left[index] == 0) }; index = 0 }
	od
}
