/*
 * The controller's members, any of which can restart with any old disk, at once or in turn. Committed commands are then lost.
 * Checks that each leader has every command that was committed after the election that raised its doubt.
 *
 * A leader appends two entries: its first, which stands for the doubt if it needs one, and then a command. Elections and
 * recoveries are atomic, since controller.pml checks their steps. A recovery takes the replies of any members, which
 * includes those that remain after `--lost`. No leader outlasts a restart of another member. See journal/doubt.md.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
#ifndef MAX_LEADERS
#define MAX_LEADERS 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#define MAJORITY (MEMBER_COUNT / 2 + 1)

#define NONE 15
#define BIT(n) (1 << (n))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* A position is twice the number of a leader, plus 1 for its command. Leader 0 stands for the initial log. */
#define LEADER(position) leaders[(position) / 2]
#define RANK(position) (LEADER(position).term * 32 + LEADER(position).base_length + (position) % 2)
#define COMMANDS(position) (LEADER(position).commands | (position) % 2 * BIT((position) / 2))

typedef Member {
	byte term, last, floor;
	byte proven_doubt;
	bit is_recovering
}

typedef Leader {
	byte term, base_length;
	byte doubt;	/* the number of the leader that raised it */
	byte commands;	/* the set of earlier leaders whose commands it has */
	byte excused;	/* the set of those whose commands had committed when its doubt was raised */
	byte member;	/* NONE once it has stepped down */
	byte acks;	/* the set of members that have its last entry */
	bit is_serving	/* its first entry has committed */
}

Member members[MEMBER_COUNT];
Leader leaders[MAX_LEADERS + 1];
byte leader_count, restart_count, committed;

hidden byte i, j, highest, is_valid, doubt;

inline step_down(r) { leaders[r].member = NONE; leaders[r].acks = 0 }

inline raise_term(m, new_term) {
	for (j : 1 .. MAX_LEADERS) {
		if
		:: leaders[j].member == m && leaders[j].term < new_term -> step_down(j)
		:: else
		fi
	}
	members[m].term = MAX(members[m].term, new_term)
}

inline check_leader(r) { assert((committed & (BIT(r) - 1) & ~leaders[r].commands & ~leaders[r].excused) == 0) }

#if defined(MUTANT_NO_DOUBT)
#define IS_PROVEN(m, d) true
#elif defined(MUTANT_PROOF_OF_ANY_DOUBT)
#define IS_PROVEN(m, d) (members[m].proven_doubt != NONE)
#else
#define IS_PROVEN(m, d) (members[m].proven_doubt == (d))
#endif

inline elect(c, voters) {
	is_valid = members[c].floor == 0; highest = 0;
	for (i : 0 .. MEMBER_COUNT - 1) {
		is_valid = is_valid && (!(voters & BIT(i)) || !members[i].is_recovering &&
			RANK(members[c].last) >= MAX(RANK(members[i].last), RANK(members[i].floor)));
		highest = MAX(highest, (voters >> i & 1) * members[i].term)
	}
	if
	:: is_valid ->
		leader_count++; highest++; doubt = LEADER(members[c].last).doubt;
		for (i : 0 .. MEMBER_COUNT - 1) {
			if
			:: voters & BIT(i) -> raise_term(i, highest); is_valid = is_valid && IS_PROVEN(i, doubt)
			:: else
			fi
		}
		leaders[leader_count].term = highest; leaders[leader_count].member = c; leaders[leader_count].acks = BIT(c);
		leaders[leader_count].base_length = LEADER(members[c].last).base_length + members[c].last % 2 + 1;
		leaders[leader_count].commands = COMMANDS(members[c].last);
		leaders[leader_count].doubt = (is_valid -> doubt : leader_count);
		leaders[leader_count].excused = (is_valid -> LEADER(members[c].last).excused : committed);
		members[c].last = 2 * leader_count;
#ifdef WITNESS_SERVES_WITHOUT_DOUBT_AFTER_RESTARTS
		assert(!(is_valid && restart_count == MAX_RESTARTS && committed != 0 && doubt == 0));
#endif
		check_leader(leader_count)
	:: else
	fi
}

#define CAN_APPEND(m, r) (r <= leader_count && leaders[r].member != NONE && !members[m].is_recovering && members[m].term <= leaders[r].term)

/* A follower that has not yet applied what the leader has only gives up an earlier proof. */
inline append(m, r, has_applied) {
	raise_term(m, leaders[r].term);
	members[m].last = 2 * r + leaders[r].is_serving;
	members[m].floor = (RANK(members[m].last) >= RANK(members[m].floor) -> 0 : members[m].floor);
	if
	:: leaders[r].is_serving && has_applied -> members[m].proven_doubt = leaders[r].doubt
#ifndef MUTANT_KEEPS_EARLIER_PROOF
	:: leaders[r].is_serving && !has_applied && members[m].proven_doubt != leaders[r].doubt -> members[m].proven_doubt = NONE
#endif
	:: else
	fi;
	leaders[r].acks = leaders[r].acks | BIT(m);
	if
	:: COUNT(leaders[r].acks) >= MAJORITY && leaders[r].is_serving ->
		committed = committed | BIT(r);
		for (i : r + 1 .. leader_count) { check_leader(i) }
	:: COUNT(leaders[r].acks) >= MAJORITY && !leaders[r].is_serving ->
		i = leaders[r].member; leaders[r].is_serving = 1; leaders[r].acks = BIT(i);
		members[i].last = 2 * r + 1; members[i].proven_doubt = leaders[r].doubt
	:: else
	fi
}

/* Any log that has existed stands for every old disk. */
#define CAN_RESTART(m, position) (restart_count < MAX_RESTARTS && (position) / 2 <= leader_count && \
	(position) % 2 <= LEADER(position).is_serving && RANK(position) <= RANK(members[m].last))

inline restart(m, position) {
	restart_count++;
	for (i : 1 .. MAX_LEADERS) { step_down(i) }
	members[m].term = LEADER(position).term; members[m].last = position; members[m].floor = 0;
	members[m].is_recovering = 1; members[m].proven_doubt = NONE
}

#ifdef MUTANT_PROVES_BELOW_FLOOR
#define REPLY_PROOF(m) members[m].proven_doubt
#else
#define REPLY_PROOF(m) (members[m].floor == 0 -> members[m].proven_doubt : NONE)
#endif
#ifdef MUTANT_ONE_PROOF_FEWER
#define PROOF_COUNT (MAJORITY - 1)
#else
#define PROOF_COUNT MAJORITY
#endif

/* A member below its floor repeats the round, and takes a lower floor. */
inline recover(m, repliers) {
	highest = members[m].term;
	for (i : 0 .. MEMBER_COUNT - 1) { highest = MAX(highest, (repliers >> i & 1) * members[i].term) }
	highest = (members[m].is_recovering -> highest + 1 : members[m].term);
	raise_term(m, highest);
	highest = 0; doubt = 255;
	for (i : 0 .. MEMBER_COUNT - 1) {
		if
		:: repliers & BIT(i) ->
			raise_term(i, members[m].term);
			highest = (RANK(members[i].last) > RANK(highest) -> members[i].last : highest);
			doubt = (doubt == 255 || doubt == REPLY_PROOF(i) -> REPLY_PROOF(i) : NONE)
		:: else
		fi
	}
	if
	:: members[m].is_recovering || RANK(highest) < RANK(members[m].floor) ->
#ifdef MUTANT_LOWER_FLOOR_KEEPS_PROOF
		doubt = (members[m].is_recovering -> doubt : members[m].proven_doubt);
#endif
		members[m].proven_doubt = (COUNT(repliers) >= PROOF_COUNT -> doubt : NONE);
		members[m].floor = (RANK(highest) > RANK(members[m].last) -> highest : 0); members[m].is_recovering = 0
	:: else
	fi
}

#define STEP(guard, action) :: d_step { guard -> printf("member %d: ", _pid); printf(#action); printf("\n"); action; skip }

#define IS_SET(set) ((set) < BIT(MEMBER_COUNT))
#define ELECT(set) STEP(IS_SET(set) && COUNT(set) == MAJORITY && set & BIT(_pid) && leader_count < MAX_LEADERS, elect(_pid, set))
#define RECOVER(set) STEP(IS_SET(set) && COUNT(set) >= MAJORITY - 1 && COUNT(set) <= MAJORITY && !(set & BIT(_pid)) && \
	(members[_pid].is_recovering || members[_pid].floor != 0), recover(_pid, set))
#define APPEND(r) STEP(CAN_APPEND(_pid, r), append(_pid, r, false)) STEP(CAN_APPEND(_pid, r), append(_pid, r, true))
#define RESTART(position) STEP(CAN_RESTART(_pid, position), restart(_pid, position))

active [MEMBER_COUNT] proctype run_member() {
	do
#if MEMBER_COUNT == 3
	ELECT(3) ELECT(5) ELECT(6)
	RECOVER(1) RECOVER(2) RECOVER(4) RECOVER(3) RECOVER(5) RECOVER(6)
#else
#define FOR_TRIPLES(step) step(7) step(11) step(13) step(14) step(19) step(21) step(22) step(25) step(26) step(28)
	FOR_TRIPLES(ELECT) FOR_TRIPLES(RECOVER)
#endif
	APPEND(1) APPEND(2) APPEND(3) APPEND(4)
	RESTART(0) RESTART(2) RESTART(3) RESTART(4) RESTART(5) RESTART(6) RESTART(7)
	od
}
