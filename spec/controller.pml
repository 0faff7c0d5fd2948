/*
 * Raft among the controller's members, where member 0 can restart any number of times with an
 * old or empty disk. Checks that a term has one leader and that no committed entry is lost.
 *
 * Each leader appends one entry, so a log is identified by the term of its last entry.
 * A vote or an acknowledgement stays counted after its sender has forgotten it, which covers
 * replies in flight. See journal/controller-old-disk-rule.md.
 *
 * Under SHUTDOWNS=<count>, member 0 can also stop cleanly with a witness. See journal/absent-member.md.
 * Under SUCCESSIVE, any other member can take the role of member 0 once that has caught up.
 * Under TWO_EMPTY, a second member loses its disk together with member 0, and takes its role once that has recovered.
 * Under OLD_MARKER, member 0 leaves a directory with a valid marker, runs on another, and returns.
 * ONE_RETURN limits that to one departure, to an empty directory, and no other restart.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 5
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#define MAJORITY (MEMBER_COUNT / 2 + 1)

/* REPORT_COUNT other members intersect every majority that contained member 0. */
#ifdef MUTANT_ONE_REPORT_FEWER
#define REPORT_COUNT (MEMBER_COUNT - MAJORITY)
#endif
#ifndef REPORT_COUNT
#define REPORT_COUNT (MEMBER_COUNT - MAJORITY + 1)
#endif

/* The grantor of a pre-vote for term t has a durable term of at least t - PRE_VOTE_GAP. */
#if defined(MUTANT_LIBRARY_PRE_VOTE)
#define PRE_VOTE_GAP MAX_TERM
#elif defined(MUTANT_STALE_PRE_VOTE)
#define PRE_VOTE_GAP 2
#else
#define PRE_VOTE_GAP 1
#endif

/* ONE_ROUND collects terms and positions together, takes the highest term and fences nobody. */
#ifdef MUTANT_ONE_ROUND
#define ONE_ROUND
#endif

#define VOTING 0
#define READING_TERMS 1
#define FENCING 2
#define STOPPING 3
#define CONFIRMING_MARKER 4

/* CONFIRMATION_COUNT other members include one of any REPORT_COUNT. */
#ifdef MUTANT_ONE_CONFIRMATION_FEWER
#define CONFIRMATION_COUNT (MEMBER_COUNT - REPORT_COUNT - 1)
#else
#define CONFIRMATION_COUNT (MEMBER_COUNT - REPORT_COUNT)
#endif

typedef Member {
	byte term;
	byte last_term;
	byte vote_count;	/* nonzero only in a candidate */
	bit is_leader;
	bit has_voted;
	bit has_vote_of_0;
#ifdef SHUTDOWNS
	byte held_shutdown;	/* the unclaimed shutdown ID in this witness's memory, or 0 */
	byte sent_shutdown;	/* one that is in flight to it with its present token, or 0 */
#endif
#ifdef SUCCESSIVE
	byte forgotten_term;	/* its highest term while it had the role of member 0 */
#endif
#ifdef TWO_EMPTY
	byte floor;	/* the floor with which it left the role of member 0, until it reaches that */
	bit is_empty;
#endif
#ifdef OLD_MARKER
	bit knows_later_generation;	/* than that of the directory which member 0 has left */
#endif
	bit has_reported	/* in member 0's present round */
}

Member members[MEMBER_COUNT];

/* Member 0 only. */
byte phase, report_count, fence_term, position_floor, highest_term_ever;
byte backup_term, backup_last_term;
#ifdef SHUTDOWNS
/* The shutdown record on its disk, and the rest of the backup. */
byte shutdown_count, shutdown_id, witness, stored_floor, backup_shutdown_id, backup_witness, backup_floor;
bit has_marker, backup_has_voted;
#endif

#ifdef TWO_EMPTY
bit has_lost_disks;
#endif
#ifdef OLD_MARKER
/* The backup is the directory that member 0 has left. */
bit is_elsewhere, left_has_voted;
bit has_departed;	/* set only under ONE_RETURN */
byte left_floor;
#endif

/* Per term. A set of terms is a bit mask. */
byte leader_log[MAX_TERM + 1];	/* the terms in the leader's log; 0 if none was elected */
byte ack_count[MAX_TERM + 1];	/* MAJORITY means committed */
byte terms_acked_by_0;

hidden byte i, j, count;
hidden Member swapped;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef MUTANT_VOTES_AFTER_SHUTDOWN_RECORD
#define IS_VOTING(m) (m != 0 || phase == VOTING || phase == STOPPING)
#elif defined(TWO_EMPTY)
#define IS_VOTING(m) (m != 0 && !members[m].is_empty || m == 0 && phase == VOTING)
#else
#define IS_VOTING(m) (m != 0 || phase == VOTING)
#endif
#ifdef TWO_EMPTY
#define FLOOR(m) (m == 0 -> position_floor : members[m].floor)
#else
#define FLOOR(m) (m == 0 -> position_floor : 0)
#endif
#if defined(TWO_EMPTY) && !defined(MUTANT_COUNTS_SECOND_LOSS)
#define CAN_REPORT(m) (m != 0 && !members[m].has_reported && !members[m].is_empty && members[m].floor == 0)
#else
#define CAN_REPORT(m) (m != 0 && !members[m].has_reported)
#endif
#if defined(SUCCESSIVE)
#define HIGHEST_TERM(m) MAX(members[m].term, members[m].forgotten_term)
#define VARIANT_KEY(m) members[m].forgotten_term
#elif defined(TWO_EMPTY)
#define VARIANT_KEY(m) (members[m].floor << 1 | members[m].is_empty)
#elif defined(OLD_MARKER)
#define VARIANT_KEY(m) members[m].knows_later_generation
#else
#define VARIANT_KEY(m) 0
#endif
/* The forgotten terms of two empty disks are those of earlier members 0, which highest_term_ever covers. */
#if defined(TWO_EMPTY)
#define HIGHEST_TERM(m) (members[m].is_empty || members[m].floor != 0 -> MAX(members[m].term, highest_term_ever) : members[m].term)
#elif !defined(SUCCESSIVE)
#define HIGHEST_TERM(m) members[m].term
#endif
#define SORT_KEY(m) (VARIANT_KEY(m) << 16 | members[m].term << 12 | members[m].last_term << 8 | members[m].vote_count << 4 | \
	members[m].is_leader << 3 | members[m].has_voted << 2 | members[m].has_vote_of_0 << 1 | members[m].has_reported)

inline copy_member(target, source) {
#if defined(SUCCESSIVE)
	target.forgotten_term = source.forgotten_term;
#elif defined(TWO_EMPTY)
	target.floor = source.floor; target.is_empty = source.is_empty;
#elif defined(OLD_MARKER)
	target.knows_later_generation = source.knows_later_generation;
#endif
	target.term = source.term; target.last_term = source.last_term; target.is_leader = source.is_leader;
	target.vote_count = source.vote_count; target.has_voted = source.has_voted;
	target.has_vote_of_0 = source.has_vote_of_0; target.has_reported = source.has_reported
}

/* Members 1 and above are interchangeable, so sorting them merges symmetric states. A witness is not. */
inline sort_members() {
#ifdef SHUTDOWNS
	skip
#else
	for (i : 2 .. MEMBER_COUNT - 1) {
		j = i;
		do
		:: j > 1 && SORT_KEY(j - 1) > SORT_KEY(j) ->
			copy_member(swapped, members[j]);
			copy_member(members[j], members[j - 1]);
			copy_member(members[j - 1], swapped);
			j--
		:: else -> break
		od
	}
#endif
}

inline end_candidacy(m) { members[m].vote_count = 0; members[m].has_vote_of_0 = 0 }

inline step_down(m) {
	if
	:: members[m].is_leader ->
		ack_count[members[m].term] = (ack_count[members[m].term] == MAJORITY -> MAJORITY : 0);
		terms_acked_by_0 = terms_acked_by_0 & ~(1 << members[m].term);
		members[m].is_leader = 0
	:: else -> end_candidacy(m)
	fi
}

inline raise_term(m, new_term) {
	if
	:: new_term > members[m].term -> step_down(m); members[m].term = new_term; members[m].has_voted = 0
	:: else
	fi;
	highest_term_ever = MAX(highest_term_ever, members[0].term)
}

inline increment_term(m) { count = members[m].term + 1; raise_term(m, count) }

inline start_round(next_phase) {
	for (i : 1 .. MEMBER_COUNT - 1) { members[i].has_reported = 0 }
	report_count = 0;
	phase = next_phase
}

/* Pre-vote. Member 0's grant may date from before a rollback. */
inline start_election(m) {
	count = 0;
	for (i : 0 .. MEMBER_COUNT - 1) {
		count = count + ((i == 0 -> highest_term_ever : HIGHEST_TERM(i)) + PRE_VOTE_GAP > members[m].term)
	}
	if
	:: count >= MAJORITY ->
		increment_term(m);
		members[m].has_voted = 1; members[m].vote_count = 1; members[m].has_vote_of_0 = (m == 0)
	:: else
	fi
}

inline grant_vote(voter, candidate) {
	members[voter].has_voted = 1;
	members[candidate].vote_count++;
	members[candidate].has_vote_of_0 = members[candidate].has_vote_of_0 || voter == 0;
	if
	:: members[candidate].vote_count == MAJORITY ->
		assert(leader_log[members[candidate].term] == 0);	/* one leader per term */
		leader_log[members[candidate].term] = leader_log[members[candidate].last_term] | 1 << members[candidate].term;
		end_candidacy(candidate); members[candidate].is_leader = 1
	:: else
	fi
}

/* The leader's own durable write is an append like any other. */
inline accept_append(m, leader_term) {
	raise_term(m, leader_term);
	end_candidacy(m);
	members[m].last_term = leader_term;
#ifdef TWO_EMPTY
	members[m].floor = (leader_term >= members[m].floor -> 0 : members[m].floor);
#endif
	for (i : 0 .. MEMBER_COUNT - 1) {
		if
		:: members[i].is_leader && members[i].term == leader_term && ack_count[leader_term] < MAJORITY &&
		   !(m == 0 && terms_acked_by_0 >> leader_term & 1) ->
			ack_count[leader_term]++;
			terms_acked_by_0 = terms_acked_by_0 | (m == 0) << leader_term
		:: else
		fi
	}
}

inline clear_shutdown_record() { shutdown_id = 0; witness = 0; stored_floor = 0; has_marker = 0 }

inline restart_member_0(disk_term, disk_last_term) {
	step_down(0);
	members[0].term = disk_term; members[0].last_term = disk_last_term; members[0].has_voted = 0;
	fence_term = disk_term; position_floor = 0;
#ifdef SHUTDOWNS
	clear_shutdown_record();
#endif
#ifdef ONE_ROUND
	start_round(FENCING)
#else
	start_round(READING_TERMS)
#endif
}

inline report_term(m) {
	fence_term = MAX(fence_term, members[m].term);
	members[m].has_reported = 1; report_count++;
	if
	:: report_count == REPORT_COUNT ->
#ifndef MUTANT_NO_TERM_INCREMENT
		fence_term++;
#endif
		start_round(FENCING)
	:: else
	fi
}

inline announce_generation(m) {
#ifdef OLD_MARKER
	members[m].knows_later_generation = is_elsewhere
#else
	skip
#endif
}

inline report_position(m) {
	announce_generation(m);
#if defined(ONE_ROUND)
	fence_term = MAX(fence_term, members[m].term);
#elif !defined(MUTANT_NO_FENCE)
	raise_term(m, fence_term);
#endif
#ifndef MUTANT_NO_POSITION_FLOOR
	position_floor = MAX(position_floor, members[m].last_term);
#endif
	members[m].has_reported = 1; report_count++;
	if
	:: report_count == REPORT_COUNT ->
		raise_term(0, fence_term);
#ifndef MUTANT_NO_VOTE_BLOCK
		members[0].has_voted = 1;
#endif
		fence_term = 0;
#ifdef SHUTDOWNS
		clear_shutdown_record();
#endif
		start_round(VOTING)
	:: else
	fi
}

inline take_backup() {
	backup_term = members[0].term; backup_last_term = members[0].last_term;
#ifdef SHUTDOWNS
	backup_shutdown_id = shutdown_id; backup_witness = witness;
	backup_has_voted = witness != 0 && members[0].has_voted; backup_floor = stored_floor
#endif
}

inline restore_backup() {
	restart_member_0(backup_term, backup_last_term);
#ifdef SHUTDOWNS
	shutdown_id = backup_shutdown_id; witness = backup_witness;
	members[0].has_voted = backup_has_voted; stored_floor = backup_floor
#endif
}

/* ---- A clean shutdown with a witness ---- */

inline record_shutdown(m) {
	step_down(0);
	shutdown_count++; shutdown_id = shutdown_count; witness = m; members[m].sent_shutdown = shutdown_id;
	stored_floor = position_floor; phase = STOPPING
}

inline resume_voting() { position_floor = stored_floor; clear_shutdown_record(); fence_term = 0; start_round(VOTING) }

inline restart_with_intact_disk(keeps_marker) {
	step_down(0);
	has_marker = keeps_marker && (phase == STOPPING || has_marker); fence_term = members[0].term; position_floor = 0;
	start_round(READING_TERMS);
#ifdef MUTANT_MARKER_SKIPS_WITNESS
	if
	:: has_marker -> resume_voting()
	:: else
	fi
#endif
}

#ifdef MUTANT_ANY_SHUTDOWN_ID
#define HOLDS_SHUTDOWN(m) (members[m].held_shutdown != 0)
#else
#define HOLDS_SHUTDOWN(m) (members[m].held_shutdown == shutdown_id)
#endif

/* Every probe of a recovery consumes the ID that m holds, and invalidates those in flight. */
inline answer_claim(m) {
#ifdef OLD_MARKER
	if
	:: has_marker && members[m].knows_later_generation -> clear_shutdown_record()
	:: else
	fi;
#ifndef MUTANT_CLAIM_KEEPS_GENERATION
	if
	:: witness != 0 && !has_marker -> announce_generation(m)
	:: else
	fi;
#endif
#endif
	if
	:: m == witness && (has_marker || HOLDS_SHUTDOWN(m)) -> resume_voting()
	:: else -> report_term(m)
	fi;
#ifndef MUTANT_WITNESS_KEEPS_SHUTDOWN_ID
	members[m].held_shutdown = 0;
#endif
#ifndef MUTANT_WITNESS_KEEPS_TOKEN
	members[m].sent_shutdown = 0
#endif
}

/* ---- Other members than 0 that lose data ---- */

/* Which votes and acknowledgements were those of member 0 is forgotten, which can only let more of them count. */
inline swap_with_member_0(m) {
	copy_member(swapped, members[0]); copy_member(members[0], members[m]); copy_member(members[m], swapped);
	for (i : 0 .. MEMBER_COUNT - 1) { members[i].has_vote_of_0 = 0 }
	terms_acked_by_0 = 0; position_floor = 0
}

inline pass_role(m) {
	members[0].forgotten_term = (highest_term_ever > members[0].term -> highest_term_ever : 0);
	highest_term_ever = HIGHEST_TERM(m); members[m].forgotten_term = 0;
	swap_with_member_0(m)
}

inline lose_two_disks(m) {
	has_lost_disks = 1; highest_term_ever = MAX(highest_term_ever, members[m].term);
	step_down(m); members[m].term = 0; members[m].last_term = 0; members[m].has_voted = 0; members[m].is_empty = 1;
	restart_member_0(0, 0)
}

inline recover_second_member(m) {
	members[0].floor = (members[0].last_term < position_floor -> position_floor : 0); members[m].is_empty = 0;
	swap_with_member_0(m);
	restart_member_0(0, 0)
}

/* ---- A directory to which member 0 returns ---- */

inline leave_directory() {
	take_backup(); left_has_voted = members[0].has_voted; left_floor = position_floor; is_elsewhere = 1;
	for (i : 1 .. MEMBER_COUNT - 1) { members[i].knows_later_generation = 0 }
#ifdef ONE_RETURN
	has_departed = 1; restart_member_0(0, 0)
#else
	restore_backup()
#endif
}

inline return_to_directory() {
	restore_backup(); is_elsewhere = 0;
	members[0].has_voted = left_has_voted;
#ifdef SHUTDOWNS
	if
	:: witness != 0 -> has_marker = 1
	:: else -> position_floor = left_floor; start_round(CONFIRMING_MARKER)
	fi
#else
	position_floor = left_floor; start_round(CONFIRMING_MARKER)
#endif
}

inline confirm_marker(m) {
	if
	:: members[m].knows_later_generation -> restore_backup()
	:: else -> members[m].has_reported = 1; report_count++
	fi
}

/* Every leader has the entries that any earlier term committed. */
inline check_leader_completeness() {
	for (i : 1 .. MAX_TERM) {
		for (j : i + 1 .. MAX_TERM) {
			assert(ack_count[i] < MAJORITY || leader_log[j] == 0 || leader_log[j] >> i & 1)
		}
	}
}

/* printf has an effect only when a counterexample is replayed. */
#define STEP(guard, action) d_step { guard -> printf("member %d: ", _pid); printf(#action); printf("\n"); \
	action; check_leader_completeness(); sort_members(); skip }

#define CAN_VOTE(voter, candidate) (candidate < MEMBER_COUNT && IS_VOTING(voter) && !members[voter].has_voted && \
	members[candidate].vote_count > 0 && members[candidate].term == members[voter].term && \
	!(voter == 0 && members[candidate].has_vote_of_0) && \
	members[candidate].last_term >= MAX(members[voter].last_term, FLOOR(voter)))
#define CAN_ACCEPT(m, t) (t <= MAX_TERM && IS_VOTING(m) && leader_log[t] != 0 && \
	members[m].term <= t && members[m].last_term < t)
/* Any log that has existed stands for every backup. */
#define ROLL_BACK(t) STEP(_pid == 0 && t <= MAX_TERM && t <= highest_term_ever && leader_log[t] != 0, restart_member_0(t, t))
#define VOTE(candidate) STEP(CAN_VOTE(_pid, candidate), grant_vote(_pid, candidate))
#define APPEND(t) STEP(CAN_ACCEPT(_pid, t), accept_append(_pid, t))

active [MEMBER_COUNT] proctype run_member() {
	do
	/* A term can rise at any time, which covers every message and fence that raises one. */
	:: STEP(members[_pid].term < MAX_TERM, increment_term(_pid))
	:: STEP(IS_VOTING(_pid) && members[_pid].term < MAX_TERM && members[_pid].last_term >= FLOOR(_pid), start_election(_pid))
	:: VOTE(0) :: VOTE(1) :: VOTE(2) :: VOTE(3) :: VOTE(4)
	:: APPEND(1) :: APPEND(2) :: APPEND(3) :: APPEND(4) :: APPEND(5)
#ifdef SHUTDOWNS
	:: STEP(_pid != 0 && phase == VOTING && shutdown_count < SHUTDOWNS, record_shutdown(_pid))
	:: STEP(members[_pid].sent_shutdown != 0, members[_pid].held_shutdown = members[_pid].sent_shutdown)
	:: STEP(members[_pid].held_shutdown != 0, members[_pid].held_shutdown = 0)
	:: STEP(_pid == 0 && witness != 0, restart_with_intact_disk(true))
	:: STEP(_pid == 0 && witness != 0, restart_with_intact_disk(false))
	:: STEP(_pid != 0 && phase == READING_TERMS && !members[_pid].has_reported, answer_claim(_pid))
#else
	:: STEP(phase == READING_TERMS && CAN_REPORT(_pid), report_term(_pid))
#endif
	:: STEP(phase == FENCING && CAN_REPORT(_pid) && fence_term <= MAX_TERM + 1, report_position(_pid))
#ifdef TWO_EMPTY
	:: STEP(_pid != 0 && !has_lost_disks, lose_two_disks(_pid))
	:: STEP(members[_pid].is_empty && phase == VOTING, recover_second_member(_pid))
#elif !defined(ONE_RETURN)
	:: STEP(_pid == 0, restart_member_0(0, 0))
#endif
#ifdef SUCCESSIVE
	:: STEP(_pid != 0 && phase == VOTING && members[0].last_term >= position_floor, pass_role(_pid))
	:: ROLL_BACK(1) :: ROLL_BACK(2) :: ROLL_BACK(3) :: ROLL_BACK(4)
#endif
#ifdef OLD_MARKER
	:: STEP(_pid == 0 && !is_elsewhere && !has_departed && (phase == VOTING || phase == STOPPING), leave_directory())
	:: STEP(_pid == 0 && is_elsewhere, return_to_directory())
	:: STEP(_pid != 0 && phase == CONFIRMING_MARKER && !members[_pid].has_reported, confirm_marker(_pid))
	:: STEP(_pid == 0 && phase == CONFIRMING_MARKER && report_count >= CONFIRMATION_COUNT, fence_term = 0; start_round(VOTING))
#endif
#ifdef OLD_DISK
	:: STEP(_pid == 0, take_backup())
	:: STEP(_pid == 0, restore_backup())
#endif
	od
}
