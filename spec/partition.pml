/*
 * One partition: epoch changes, provisional service, moves, reads, restarts, old disks and a split.
 *
 * Epoch 0 is active at the start, with owner 0 and members 0, 1 and 2. Each epoch has at most
 * two entries: its epoch-start entry and one write. A log is the bit mask of its entries, so
 * comparing two logs as integers compares their last (epoch, index).
 *
 * There are no channels. Any request that an owner could have sent can be handled at any later
 * time, any number of times, or never. README.md explains the abstractions.
 *
 * Optional features: MOVES, SPLIT, LATE_PROMISES, LOST_NODE, EXCLUSION, REPLICA_READ, CLONED_NODE=<node ID>.
 */

#ifndef MAX_EPOCH
#define MAX_EPOCH 2	/* at most 3 */
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

/* Process 3 is a fourth node under MOVES, and a second process of one node under CLONED_NODE. */
#if defined(MOVES) || defined(CLONED_NODE)
#define PROCESS_COUNT 4
#else
#define PROCESS_COUNT 3
#endif
#ifdef CLONED_NODE
#define NODE_BIT(p) (1 << (p == 3 -> CLONED_NODE : p))
#define IS_RUNNING(p) (p != 3 || has_clone_started)
#define IS_REGISTERED(p) (IS_RUNNING(p) && (p != CLONED_NODE || !has_clone_started))
#ifdef MUTANT_OWNER_ADDRESSES_OWN_CLONE
#define IS_OWNERS_CLONE(p, e) false
#else
#define IS_OWNERS_CLONE(p, e) (p != epochs[e].owner && NODE_BIT(p) == NODE_BIT(epochs[e].owner))
#endif
#define IS_IGNORED(p, e) (p == CLONED_NODE && copies[epochs[e].owner].has_seen_clone || IS_OWNERS_CLONE(p, e))
#define IS_SYMMETRIC_BEGIN(p, members) false
#else
#define NODE_BIT(p) (1 << p)
#define IS_RUNNING(p) true
#define IS_REGISTERED(p) true
#define IS_IGNORED(p, e) false
/* Nodes 1 and 2 are interchangeable, so the first change need not try both as its owner, or drop both. */
#define IS_SYMMETRIC_BEGIN(p, members) (latest_epoch == 0 && (p == 2 || ((members) & NODE_BIT(1)) == 0))
#endif

#define NONE 255
#define START_ENTRY(e) (1 << 2 * (e))
#define WRITE_ENTRY(e) (2 << 2 * (e))
#define START_LOG(e) (epochs[e].log & ~WRITE_ENTRY(e))
#define CONTAINS(log, entries) (((log) & (entries)) == (entries))
#define LOWEST_BIT(mask) ((mask) & -(mask))
#define HAS_TWO_BITS(mask) (((mask) & ((mask) - 1)) != 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_MEMBER(p, e) ((epochs[e].members & NODE_BIT(p)) != 0)
#define IS_RECEIVER(p, e) ((epochs[e].receivers & NODE_BIT(p)) != 0)
/* An owner knows the nodes that were declared lost as of its Begin, and never addresses them. */
#define LOST_NODES(e) (e > last_epoch_before_loss -> lost_node : 0)
/* An epoch is old once a later one is active or has served. Both commit an epoch-start entry. */
#define IS_OLD(e) (committed >= START_ENTRY(e + 1))

/* An epoch's exclusion is final once another has begun. That of the last epoch would affect no seal. */
#ifdef EXCLUSION
#define MAY_EXCLUDE(e) (e == latest_epoch && e < MAX_EPOCH)
#else
#define MAY_EXCLUDE(e) false
#endif

/* The phases of an epoch's owner. */
#define STOPPED 0
#define BEGUN 1
#define SEALING 2
#define ADOPTING 3
#define REPLICATING 4
#define PROVISIONAL 5
#define SERVING 6	/* the owner has learned of the activation */

typedef Copy {
	byte log;	/* durable; 0 means that there is no copy */
	byte promised_epoch;
	bit is_current;
	bit has_forked;
	bit has_seen_clone
}

typedef Epoch {
	byte owner, members, phase;
	byte owner_node;	/* a set of one node; unlike owner, it outlives a restart */
	byte receivers;	/* the members of this epoch and of the sealed one */
	byte sealed_epoch;	/* the epoch that was active at Begin */
	byte replied, replied_current, replied_with_copy;	/* sets of nodes */
	byte best_log, best_source;
	byte log;	/* the owner's log in memory, kept afterwards for appends in flight */
	byte has_start, has_write;	/* sets of nodes whose acknowledgements were counted */
	byte catch_up_log[PROCESS_COUNT];	/* 0 until the owner addresses the present incarnation */
#ifdef EXCLUSION
	byte excluded;	/* the controller's record: a set of at most one node */
	byte sealed_excluded, sufficient_nodes;	/* the sealed epoch's record as of Begin */
	bit is_exclusion_known, is_exclusion_reported, is_exclusion_confirmed;
#endif
	bit has_activation_notice;	/* in flight to the owner */
	bit has_delete_order
}

Copy copies[PROCESS_COUNT];
Epoch epochs[MAX_EPOCH + 1];

/* The controller. */
byte active_epoch, latest_epoch;
bit is_activation_requested, is_latest_a_split, has_clone_started;
byte split_epoch = NONE;
byte lost_node;	/* a set of at most one node */
byte last_epoch_before_loss;

/* The fault budget, and what clients have been told. */
byte restart_count, damaged_process = NONE;
byte committed = START_ENTRY(0);
bit has_parent_commit;	/* set only under WITNESS_CHILD_ADOPTS_PARENT_WRITE */

hidden byte i, j, count, missing, confirmers, applied;

inline clear_seal(e) {
	epochs[e].replied = 0; epochs[e].replied_current = 0; epochs[e].replied_with_copy = 0
}

inline stop_owner(e) {
	epochs[e].phase = STOPPED; epochs[e].sealed_epoch = 0; epochs[e].has_activation_notice = 0; clear_seal(e);
	epochs[e].best_log = 0; epochs[e].best_source = 0; epochs[e].has_start = 0; epochs[e].has_write = 0;
#ifdef EXCLUSION
	epochs[e].sealed_excluded = 0; epochs[e].sufficient_nodes = 0; epochs[e].is_exclusion_known = 0
#endif
}

inline flush_owner_log(p, e) {
	copies[p].log = (epochs[e].phase >= REPLICATING && copies[p].log < epochs[e].log -> epochs[e].log : copies[p].log)
}

/* An owner that promises a later epoch makes its log durable and stops. */
inline raise_promise(p, e) {
	copies[p].promised_epoch = MAX(copies[p].promised_epoch, e);
	for (i : 0 .. MAX_EPOCH) {
		epochs[i].catch_up_log[p] = (i < e -> 0 : epochs[i].catch_up_log[p]);
		if
		:: i < e && epochs[i].owner == p && epochs[i].phase != STOPPED ->
			flush_owner_log(p, i);
#if defined(MUTANT_PROVISIONAL_AFTER_OWN_PROMISE)
			if
			:: epochs[i].phase != PROVISIONAL -> stop_owner(i)
			:: else
			fi
#elif !defined(MUTANT_OWNER_IGNORES_OWN_PROMISE)
			stop_owner(i)
#endif
		:: else
		fi
	}
}

/* ---- Quorums. The joint quorum intersects every seal of epoch e and of its sealed epoch. ---- */

#define SEALED(e) epochs[epochs[e].sealed_epoch]

/* The nodes that each kind of quorum omits. An owner that lacks the latest record may count every member. */
#define KNOWN_EXCLUDED(e) (epochs[e].is_exclusion_known * epochs[e].excluded)
#if defined(EXCLUSION) && !defined(MUTANT_COMMIT_COUNTS_EXCLUDED)
#define COMMIT_EXCLUDED(e) KNOWN_EXCLUDED(e)
#else
#define COMMIT_EXCLUDED(e) 0
#endif
#if defined(EXCLUSION) && !defined(MUTANT_READ_COUNTS_EXCLUDED)
#define READ_EXCLUDED(e) KNOWN_EXCLUDED(e)
#else
#define READ_EXCLUDED(e) 0
#endif
#if defined(EXCLUSION) && !defined(MUTANT_PROVISIONAL_COUNTS_EXCLUDED)
#define SEALED_EXCLUDED(e) epochs[e].sealed_excluded
#else
#define SEALED_EXCLUDED(e) 0
#endif

#define HAS_NEW_QUORUM(nodes, e) HAS_TWO_BITS((nodes) & epochs[e].members)
#define HAS_OLD_QUORUM(nodes, e) HAS_TWO_BITS((nodes) & SEALED(e).members & ~SEALED_EXCLUDED(e))
#define HAS_OLD_OWNER(nodes, e) CONTAINS(nodes, SEALED(e).owner_node)
#define HAS_JOINT_QUORUM(nodes, e) (HAS_NEW_QUORUM(nodes, e) && HAS_OLD_QUORUM(nodes, e) && HAS_OLD_OWNER(nodes, e))

#if defined(MUTANT_COMMIT_SKIPS_NEW_QUORUM)
#define HAS_JOINT_COMMIT(nodes, e) (HAS_OLD_QUORUM(nodes, e) && HAS_OLD_OWNER(nodes, e))
#elif defined(MUTANT_COMMIT_SKIPS_OLD_QUORUM)
#define HAS_JOINT_COMMIT(nodes, e) (HAS_NEW_QUORUM(nodes, e) && HAS_OLD_OWNER(nodes, e))
#elif defined(MUTANT_COMMIT_SKIPS_OLD_OWNER)
#define HAS_JOINT_COMMIT(nodes, e) (HAS_NEW_QUORUM(nodes, e) && HAS_OLD_QUORUM(nodes, e))
#else
#define HAS_JOINT_COMMIT(nodes, e) HAS_JOINT_QUORUM(nodes, e)
#endif

#if defined(MUTANT_READ_SKIPS_NEW_QUORUM)
#define HAS_JOINT_CONFIRMATION(nodes, e) (HAS_OLD_QUORUM(nodes, e) && HAS_OLD_OWNER(nodes, e))
#elif defined(MUTANT_READ_SKIPS_OLD_QUORUM)
#define HAS_JOINT_CONFIRMATION(nodes, e) (HAS_NEW_QUORUM(nodes, e) && HAS_OLD_OWNER(nodes, e))
#elif defined(MUTANT_READ_SKIPS_OLD_OWNER)
#define HAS_JOINT_CONFIRMATION(nodes, e) (HAS_NEW_QUORUM(nodes, e) && HAS_OLD_QUORUM(nodes, e))
#else
#define HAS_JOINT_CONFIRMATION(nodes, e) HAS_JOINT_QUORUM(nodes, e)
#endif

#ifdef MUTANT_COUNTS_DEPARTING_MEMBER
#define HAS_ORDINARY_COMMIT(nodes, e) HAS_TWO_BITS(nodes)
#else
#define HAS_ORDINARY_COMMIT(nodes, e) HAS_NEW_QUORUM((nodes) & ~COMMIT_EXCLUDED(e), e)
#endif

/* entries is a prefix of the log of e's owner that includes its epoch-start entry. */
inline commit_entries(e, entries) {
	assert(CONTAINS(entries, committed & (START_ENTRY(e) - 1)));	/* no acknowledged write is lost */
	assert(!IS_OLD(e) || CONTAINS(committed, entries));	/* an old epoch commits nothing new */
	committed = committed | entries
}

inline record_provisional_commit(e) {
#if defined(WITNESS_OLD_OWNER_DEPARTS)
	assert(!(e > active_epoch && !CONTAINS(epochs[e].members, SEALED(e).owner_node)))
#elif defined(WITNESS_TWO_PROVISIONAL_EPOCHS)
	assert(!(e == 2 && active_epoch == 0 && CONTAINS(committed, WRITE_ENTRY(1))))
#elif defined(WITNESS_CHILD_ADOPTS_PARENT_WRITE)
	has_parent_commit = has_parent_commit || e == latest_epoch && is_latest_a_split
#elif defined(WITNESS_PROVISIONAL_CHILD)
	assert(!(e == split_epoch && copies[epochs[e].owner].has_forked))
#else
	skip
#endif
}

inline commit_write_if_durable(e) {
	if
	:: epochs[e].phase == SERVING && HAS_ORDINARY_COMMIT(epochs[e].has_write, e) -> commit_entries(e, epochs[e].log)
	:: epochs[e].phase == PROVISIONAL && HAS_JOINT_COMMIT(epochs[e].has_write, e) ->
		record_provisional_commit(e);
		commit_entries(e, epochs[e].log)
	:: else
	fi;
	epochs[e].has_write = (CONTAINS(committed, WRITE_ENTRY(e)) && !MAY_EXCLUDE(e) -> 0 : epochs[e].has_write)	/* no longer read */
}

inline learn_activation(e) {
	epochs[e].phase = SERVING; epochs[e].sealed_epoch = 0; epochs[e].has_activation_notice = 0;
#if defined(EXCLUSION)
	epochs[e].sealed_excluded = 0; epochs[e].sufficient_nodes = 0;
#endif
#ifndef MOVES
	epochs[e].has_start = (MAY_EXCLUDE(e) -> epochs[e].has_start : 0);
#endif
	commit_write_if_durable(e)
}

/* ---- Exclusion of an absent member from the active epoch's quorums ---- */

#define COUNTED_NODES(e) (epochs[e].members & ~epochs[e].excluded)
/* One current copy on any of these nodes completes a seal of epoch e. */
#if defined(MUTANT_SEAL_BY_EXCLUDED)
#define SUFFICIENT_NODES(e) (epochs[e].is_exclusion_confirmed * epochs[e].members)
#elif defined(MUTANT_SEAL_BEFORE_CONFIRMATION)
#define SUFFICIENT_NODES(e) ((epochs[e].excluded != 0) * COUNTED_NODES(e))
#else
#define SUFFICIENT_NODES(e) (epochs[e].is_exclusion_confirmed * COUNTED_NODES(e))
#endif

#ifdef MUTANT_EXCLUSION_SKIPS_EARLIER_COMMITS
#define HAS_REPLICATED_COMMITS(e) true
#else
#define HAS_REPLICATED_COMMITS(e) \
	CONTAINS((CONTAINS(committed, WRITE_ENTRY(e)) -> epochs[e].has_write : epochs[e].has_start), COUNTED_NODES(e))
#endif

#ifdef MUTANT_READMITS_AFTER_BEGIN
#define CAN_CHANGE_EXCLUSION (active_epoch < MAX_EPOCH)
#else
#define CAN_CHANGE_EXCLUSION MAY_EXCLUDE(active_epoch)
#endif

/* nodes is empty for a readmission. A report confirms only the revision of the record that it names. */
inline set_exclusion(nodes) {
	epochs[active_epoch].excluded = nodes;
#ifndef MUTANT_CONFIRMS_STALE_REPORT
	epochs[active_epoch].is_exclusion_reported = 0;
#endif
	epochs[active_epoch].is_exclusion_known = 0; epochs[active_epoch].is_exclusion_confirmed = 0
}

/* ---- Split. The model follows one child; its sibling can only cause an earlier fork. ---- */

/* The split's own epoch names the parent until its owner forks, so any copy may accept its messages. */
#define NAMES_CHILD(e) (split_epoch != NONE && e > split_epoch)
#define IS_DROPPED(p, e) (copies[p].has_forked && e < split_epoch)

inline fork_copy_if(p, condition) {
	if
	:: (condition) && !copies[p].has_forked ->
#if defined(MUTANT_FORK_MARKS_CURRENT)
		copies[p].is_current = 1;
#elif defined(MUTANT_FORK_DISCARDS_LOG)
		copies[p].log = 0;
#elif defined(WITNESS_DIVERGENT_FORK)
		assert(!(latest_epoch > split_epoch && epochs[split_epoch].phase == STOPPED &&
			!CONTAINS(epochs[split_epoch].log, copies[p].log)));
#endif
		copies[p].has_forked = 1
	:: else
	fi
}

/* ---- Epoch change ---- */

#define CAN_RECEIVE(p, e) (IS_RUNNING(p) && copies[p].promised_epoch <= e && !IS_DROPPED(p, e))
#define IS_OWNER(p, e, owner_phase) (epochs[e].owner == p && epochs[e].phase == owner_phase)

inline begin_epoch(p, new_members, is_split) {
	latest_epoch++;
	is_activation_requested = 0; is_latest_a_split = is_split;
	epochs[latest_epoch].owner = p; epochs[latest_epoch].members = new_members;
	epochs[latest_epoch].owner_node = NODE_BIT(p);
	epochs[latest_epoch].receivers = (new_members | epochs[active_epoch].members) & ~lost_node;
	epochs[latest_epoch].sealed_epoch = active_epoch; epochs[latest_epoch].phase = BEGUN;
#ifdef EXCLUSION
	epochs[latest_epoch].sealed_excluded = epochs[active_epoch].excluded;
	epochs[latest_epoch].sufficient_nodes = SUFFICIENT_NODES(active_epoch);
	epochs[active_epoch].is_exclusion_reported = 0;	/* no longer read */
#endif
#ifndef MUTANT_BEGIN_OMITS_INCARNATIONS
	copies[p].has_seen_clone = has_clone_started
#endif
}

inline start_seal(p, e) {
	fork_copy_if(p, NAMES_CHILD(e));
	raise_promise(p, e);
	epochs[e].phase = SEALING
}

inline record_incarnation(p, e) {
#if defined(CLONED_NODE) && !defined(MUTANT_ACCEPTS_LOWER_INCARNATION)
	copies[epochs[e].owner].has_seen_clone = copies[epochs[e].owner].has_seen_clone || p == 3
#else
	skip
#endif
}

/* A restart clears an epoch's owner, so this names the incarnation that served the epoch. */
#define IS_SERVING_INCARNATION(p, e) (epochs[e].owner == p)
#if defined(MUTANT_SEAL_WITH_ONE_REPLY)
#define HAS_CURRENT_QUORUM(e) (epochs[e].replied_current != 0)
#elif defined(EXCLUSION)
#define HAS_CURRENT_QUORUM(e) \
	(HAS_TWO_BITS(epochs[e].replied_current) || (epochs[e].replied_current & epochs[e].sufficient_nodes) != 0)
#else
#define HAS_CURRENT_QUORUM(e) HAS_TWO_BITS(epochs[e].replied_current)
#endif

/* Both members that an exclusion leaves have stored every commit, and at most one of their disks is damaged. */
#if defined(MUTANT_SEAL_BY_ONE_REBOOTED_COPY)
#define HAS_REMAINING_PAIR(e) ((epochs[e].replied_with_copy & epochs[e].sufficient_nodes) != 0)
#elif defined(MUTANT_SEAL_PAIR_COUNTS_EXCLUDED)
#define HAS_REMAINING_PAIR(e) (epochs[e].sufficient_nodes != 0 && HAS_TWO_BITS(epochs[e].replied_with_copy))
#elif defined(EXCLUSION)
#define HAS_REMAINING_PAIR(e) HAS_TWO_BITS(epochs[e].replied_with_copy & epochs[e].sufficient_nodes)
#else
#define HAS_REMAINING_PAIR(e) false
#endif

inline answer_seal(p, e) {
	fork_copy_if(p, NAMES_CHILD(e));
	raise_promise(p, e);
	record_incarnation(p, e);
	epochs[e].replied = epochs[e].replied | NODE_BIT(p);
#ifdef MUTANT_SEAL_COUNTS_RECOVERING
	epochs[e].replied_current = epochs[e].replied;
#else
	epochs[e].replied_current = epochs[e].replied_current | copies[p].is_current * NODE_BIT(p);
#endif
	epochs[e].replied_with_copy = epochs[e].replied_with_copy | (copies[p].log != 0) * NODE_BIT(p);
#ifdef MUTANT_FETCH_UNVERIFIED
	epochs[e].best_source = (copies[p].log > epochs[e].best_log -> p : epochs[e].best_source);
#endif
	epochs[e].best_log = MAX(epochs[e].best_log, copies[p].log);
	if
	:: HAS_CURRENT_QUORUM(e) || HAS_REMAINING_PAIR(e) || IS_SERVING_INCARNATION(p, epochs[e].sealed_epoch) ||
	   CONTAINS(epochs[e].replied | LOST_NODES(e), SEALED(e).members) && HAS_TWO_BITS(epochs[e].replied_with_copy) ->
		epochs[e].phase = ADOPTING; clear_seal(e)
	:: else
	fi
}

/* Appends the first entry of source_log that p lacks, and truncates a conflicting suffix. */
inline append_next_entry(p, source_log) {
	missing = source_log & ~copies[p].log;
	copies[p].log = (missing == 0 -> copies[p].log : source_log & (2 * LOWEST_BIT(missing) - 1))
}

inline adopt_piece(p, e) {
#if defined(MUTANT_FETCH_UNVERIFIED)
	epochs[e].best_log = copies[epochs[e].best_source].log;
#elif defined(MUTANT_ADOPT_REPLACES_LOG)
	copies[p].log = (epochs[e].best_source -> copies[p].log : 0); epochs[e].best_source = 1;
#endif
	if
	:: CONTAINS(copies[p].log, epochs[e].best_log) && copies[p].log != 0 ->
		epochs[e].log = epochs[e].best_log | START_ENTRY(e);
		epochs[e].best_log = 0; epochs[e].best_source = 0; epochs[e].phase = REPLICATING;
		epochs[e].catch_up_log[p] = (copies[p].is_current -> 0 : epochs[e].log)
	:: else -> append_next_entry(p, epochs[e].best_log)
	fi
}

#if defined(MUTANT_ACTIVATE_WITH_ONE_COPY)
#define IS_REPLICATED(e) (epochs[e].has_start != 0)
#elif defined(MUTANT_SKIP_NEW_MEMBER_WAIT)
#define IS_REPLICATED(e) HAS_NEW_QUORUM(epochs[e].has_start, e)
#else
#define IS_REPLICATED(e) (HAS_NEW_QUORUM(epochs[e].has_start, e) && \
	CONTAINS(epochs[e].has_start, epochs[e].members & ~SEALED(e).members))
#endif

#ifdef MUTANT_SERVES_BEFORE_JOINT_START
#define CAN_SERVE_PROVISIONALLY(e) IS_REPLICATED(e)
#else
#define CAN_SERVE_PROVISIONALLY(e) (IS_REPLICATED(e) && HAS_JOINT_QUORUM(epochs[e].has_start, e))
#endif

inline activate_epoch(e) {
	assert(CONTAINS(epochs[e].log, committed));
	commit_entries(e, START_LOG(e));
#if defined(WITNESS_SUPERSEDED_COMMIT_ADOPTED)
	assert(!(e == 2 && active_epoch == 0 && CONTAINS(committed, WRITE_ENTRY(1)) && epochs[1].owner_node != epochs[2].owner_node));
#elif defined(WITNESS_CHILD_ADOPTS_PARENT_WRITE)
	assert(!(has_parent_commit && split_epoch == 1));
#endif
	active_epoch = e; is_activation_requested = 0; epochs[e].has_activation_notice = (epochs[e].phase != STOPPED);
	split_epoch = (is_latest_a_split -> e : split_epoch); is_latest_a_split = 0
}

/* ---- Replication. The owner's own disk is one of the receivers. ---- */

#ifdef MUTANT_CATCH_UP_IGNORES_INCARNATION
#define CATCH_UP_LOG(p, e) START_LOG(e)
#else
#define CATCH_UP_LOG(p, e) epochs[e].catch_up_log[p]
#endif

inline count_acknowledgement(p, e) {
	record_incarnation(p, e);
	epochs[e].has_start = epochs[e].has_start | CONTAINS(copies[p].log, START_ENTRY(e)) * NODE_BIT(p);
	epochs[e].has_write = epochs[e].has_write | CONTAINS(copies[p].log, WRITE_ENTRY(e)) * NODE_BIT(p);
	is_activation_requested = is_activation_requested || e == latest_epoch && e != active_epoch && IS_REPLICATED(e);
	if
	:: epochs[e].phase == REPLICATING && CAN_SERVE_PROVISIONALLY(e) ->
		commit_entries(e, START_LOG(e)); epochs[e].phase = PROVISIONAL
	:: else
	fi;
#ifdef MOVES
	epochs[e].has_delete_order = epochs[e].has_delete_order || e == active_epoch && CONTAINS(epochs[e].has_start, epochs[e].members);
	epochs[e].has_start = (epochs[e].phase >= PROVISIONAL -> epochs[e].has_start & epochs[e].members : epochs[e].has_start);
#else
	epochs[e].has_start = (epochs[e].phase >= PROVISIONAL && !MAY_EXCLUDE(e) -> 0 : epochs[e].has_start);	/* no longer read */
#endif
	commit_write_if_durable(e)
}

inline accept_append(p, e) {
	fork_copy_if(p, NAMES_CHILD(e));
	raise_promise(p, e);
	append_next_entry(p, epochs[e].log);
	if
	:: CATCH_UP_LOG(p, e) != 0 && CONTAINS(copies[p].log, CATCH_UP_LOG(p, e)) ->
		copies[p].is_current = 1;
		damaged_process = (damaged_process == p -> NONE : damaged_process)
	:: else
	fi;
	if
	:: epochs[e].phase >= REPLICATING && copies[p].is_current && !IS_IGNORED(p, e) -> count_acknowledgement(p, e)
	:: else
	fi
}

inline delete_copy(p, e) {
	fork_copy_if(p, NAMES_CHILD(e));
	raise_promise(p, e);
	copies[p].log = 0; copies[p].is_current = 0
}

/* ---- One read at a replica, which confirms the epoch itself and gets a read index from the owner ---- */

#define READ_IDLE 0
#define READ_REQUESTED 1
#define READ_GRANTED 2

byte read_phase, read_process, read_epoch;
byte read_floor;	/* what was committed when the read arrived */
byte read_index;	/* the prefix of its log that the owner has named */

inline end_read() {
	read_phase = READ_IDLE; read_process = 0; read_epoch = 0; read_floor = 0; read_index = 0
}

#ifdef MUTANT_REPLICA_READ_SKIPS_OWN_PROMISE
#define CAN_ACCEPT_READ(p, e) (IS_RUNNING(p) && copies[p].is_current)
#else
#define CAN_ACCEPT_READ(p, e) (CAN_RECEIVE(p, e) && copies[p].is_current)
#endif

#if defined(MUTANT_READ_INDEX_FROM_PROVISIONAL_OWNER)
#define CAN_GRANT(e) (epochs[e].phase >= PROVISIONAL)
#elif defined(MUTANT_READ_INDEX_FROM_STOPPED_OWNER)
#define CAN_GRANT(e) (e == 0 || epochs[e].phase == SERVING)
#else
#define CAN_GRANT(e) (epochs[e].phase == SERVING)
#endif

#if defined(MUTANT_READ_INDEX_FOR_EXCLUDED)
#define IS_GRANTEE(p, e) (IS_MEMBER(p, e) && !IS_IGNORED(p, e))
#elif defined(MUTANT_READ_INDEX_FOR_NON_MEMBER)
#define IS_GRANTEE(p, e) (NODE_BIT(p) != READ_EXCLUDED(e) && !IS_IGNORED(p, e))
#elif defined(MUTANT_READ_INDEX_FOR_LOWER_INCARNATION)
#define IS_GRANTEE(p, e) (IS_MEMBER(p, e) && NODE_BIT(p) != READ_EXCLUDED(e))
#else
#define IS_GRANTEE(p, e) (IS_MEMBER(p, e) && NODE_BIT(p) != READ_EXCLUDED(e) && !IS_IGNORED(p, e))
#endif

#ifdef MUTANT_READ_INDEX_IS_UNCOMMITTED
#define READ_INDEX(e) epochs[e].log
#else
#define READ_INDEX(e) (epochs[e].log & committed)
#endif

inline accept_read(p, e) {
	read_phase = READ_REQUESTED; read_process = p; read_epoch = e; read_floor = committed
}

/* The assertions hold from the grant on, so the replica may answer at any later time, whatever it promises meanwhile. */
inline grant_read_index() {
	read_phase = READ_GRANTED; read_index = READ_INDEX(read_epoch);
	assert(read_floor < START_ENTRY(read_epoch + 1));	/* the epoch was not old when the read arrived */
	assert(CONTAINS(read_index, read_floor))
}

#define COUNT_ENTRIES(log) (((log) & 1) + ((log) >> 1 & 1) + ((log) >> 2 & 1) + ((log) >> 3 & 1) + \
	((log) >> 4 & 1) + ((log) >> 5 & 1) + ((log) >> 6 & 1) + ((log) >> 7 & 1))
#if defined(MUTANT_REPLICA_READ_SKIPS_WAIT)
#define HAS_READ_INDEX(p) true
#elif defined(MUTANT_REPLICA_READ_SKIPS_LOG_MATCH)
#define HAS_READ_INDEX(p) (COUNT_ENTRIES(copies[p].log) >= COUNT_ENTRIES(read_index))
#else
#define HAS_READ_INDEX(p) CONTAINS(copies[p].log, read_index)
#endif

/* The replica applies as many entries of its own log as the read index has. */
inline answer_read(p) {
	applied = 0;
	for (i : 0 .. 2 * MAX_EPOCH + 1) {
		applied = applied | (COUNT_ENTRIES(applied) < COUNT_ENTRIES(read_index) -> copies[p].log & 1 << i : 0)
	}
	assert(CONTAINS(applied, read_floor) && CONTAINS(committed, applied));
#ifdef WITNESS_REPLICA_READS_LATER_WRITE
	assert(!CONTAINS(applied, WRITE_ENTRY(1)));
#endif
	end_read()
}

/* ---- Faults ---- */

/* The oldest controller state that a node may read is the one at its registration. */
inline restore_promise(p) {
#if defined(MUTANT_RESTORE_BEFORE_REGISTRATION)
	copies[p].promised_epoch = MAX(copies[p].promised_epoch + 1, latest_epoch) - 1;
#elif defined(MUTANT_RESTORE_ACTIVE_EPOCH)
	copies[p].promised_epoch = MAX(copies[p].promised_epoch, active_epoch);
#else
	copies[p].promised_epoch = latest_epoch;
#endif
	fork_copy_if(p, split_epoch != NONE)
}

inline restart_process(p, has_valid_marker) {
	restart_count++;
	if
	:: read_process == p -> end_read()
	:: else
	fi;
	for (i : 0 .. MAX_EPOCH) {
		epochs[i].catch_up_log[p] = 0;
		if
		:: epochs[i].owner == p ->
			stop_owner(i);
#ifndef MUTANT_SEAL_TRUSTS_RESTARTED_OWNER
			epochs[i].owner = NONE
#endif
		:: else
		fi
	}
	copies[p].is_current = copies[p].is_current && has_valid_marker;
	copies[p].has_seen_clone = 0;
	restore_promise(p)
}

inline restart_with_old_disk(p, old_log) {
	damaged_process = p;
	copies[p].log = old_log; copies[p].promised_epoch = 0; copies[p].has_forked = 0;
	restart_process(p, false)
}

/* The node keeps running, but no other disk is damaged from now on. */
inline declare_lost(p) {
	lost_node = NODE_BIT(p); last_epoch_before_loss = latest_epoch
}

inline start_clone(old_log) {
	has_clone_started = 1; damaged_process = 3;
	copies[3].log = old_log;
#ifdef MUTANT_CLONE_USES_MARKER
	copies[3].log = copies[CLONED_NODE].log; copies[3].is_current = copies[CLONED_NODE].is_current;
#endif
	restore_promise(3)
}

/* ---- Invariants ---- */

#define IS_ACTIVE_MEMBER(p) (IS_REGISTERED(p) && IS_MEMBER(p, active_epoch))
#ifdef MUTANT_READ_SKIPS_REPLICA_PROMISE
#define CAN_CONFIRM(p, e) true
#else
#define CAN_CONFIRM(p, e) (CAN_RECEIVE(p, e) && copies[p].is_current && !IS_IGNORED(p, e))
#endif

/*
 * No joint quorum would confirm a read that arrives now at the provisional owner of an old epoch.
 * Confirmations arrive at different times, so a recovering copy counts: it can become current.
 */
inline check_provisional_reads() {
	for (j : 1 .. MAX_EPOCH) {
		confirmers = 0;
		for (i : 0 .. PROCESS_COUNT - 1) {
			confirmers = confirmers | (epochs[j].phase == PROVISIONAL && CAN_RECEIVE(i, j) && !IS_IGNORED(i, j)) * NODE_BIT(i)
		}
		assert(!(IS_OLD(j) && HAS_JOINT_CONFIRMATION(confirmers, j)))
	}
}

inline check_invariants() {
	check_provisional_reads();
	count = 0;
	for (i : 0 .. PROCESS_COUNT - 1) {
		count = count + (IS_ACTIVE_MEMBER(i) && (CONTAINS(copies[i].log, committed) || i == damaged_process));
		/* The active epoch's owner alone would give a seal every committed entry. */
		assert(!(IS_REGISTERED(i) && IS_SERVING_INCARNATION(i, active_epoch)) ||
			CONTAINS((epochs[active_epoch].phase == STOPPED -> copies[i].log : epochs[active_epoch].log), committed));
		/* Any two current members would give a seal every committed entry. */
		for (j : i + 1 .. PROCESS_COUNT - 1) {
			assert(!(IS_ACTIVE_MEMBER(i) && IS_ACTIVE_MEMBER(j) && copies[i].is_current && copies[j].is_current) ||
				CONTAINS(MAX(copies[i].log, copies[j].log), committed))
		}
		/* No replica would confirm a read that arrives now at the owner of an old epoch. */
		for (j : 0 .. MAX_EPOCH) {
			assert(!(IS_OLD(j) && epochs[j].phase == SERVING && IS_MEMBER(i, j) && NODE_BIT(i) != READ_EXCLUDED(j) &&
				NODE_BIT(i) != NODE_BIT(epochs[j].owner) && CAN_CONFIRM(i, j)))
		}
	}
	assert(count >= 2);	/* committed entries are on two members, counting a damaged disk */
	count = 0;
	for (i : 0 .. PROCESS_COUNT - 1) { count = count + (IS_ACTIVE_MEMBER(i) && copies[i].log != 0) }
	assert(count >= 2)	/* a seal completes if all three members reply */
}

/* ---- Steps ---- */

/* printf has an effect only when a counterexample is replayed. */
#define STEP(guard, action) :: d_step { guard -> printf("p=%d ", _pid - 1); printf(#action); printf("\n"); action; skip }

#if MAX_EPOCH == 1
#define FOR_EPOCHS(steps) steps(0) steps(1)
#elif MAX_EPOCH == 2
#define FOR_EPOCHS(steps) steps(0) steps(1) steps(2)
#else
#define FOR_EPOCHS(steps) steps(0) steps(1) steps(2) steps(3)
#endif

#define CAN_BEGIN(new_members) (latest_epoch < MAX_EPOCH && IS_REGISTERED(p) && !IS_SYMMETRIC_BEGIN(p, new_members) && \
	((new_members) & ~lost_node & NODE_BIT(p)))

#ifdef MUTANT_LATER_ACTIVATION_COUNTS_AS_OWN
#define WAS_ACTIVATED(e) (e <= active_epoch)
#else
#define WAS_ACTIVATED(e) epochs[e].has_activation_notice
#endif

#define OWNER_STEPS(e) \
	STEP(IS_OWNER(p, e, BEGUN) && CAN_RECEIVE(p, e), start_seal(p, e)) \
	STEP(IS_OWNER(p, e, ADOPTING), adopt_piece(p, e)) \
	STEP((IS_OWNER(p, e, REPLICATING) || IS_OWNER(p, e, PROVISIONAL)) && WAS_ACTIVATED(e) && CAN_RECEIVE(p, e), \
		fork_copy_if(p, e == split_epoch); learn_activation(e)) \
	STEP(epochs[e].owner == p && epochs[e].phase >= PROVISIONAL && epochs[e].log == START_LOG(e), \
		epochs[e].log = epochs[e].log | WRITE_ENTRY(e))

#define MEMBER_STEPS(e) \
	STEP(epochs[e].phase == SEALING && IS_MEMBER(p, epochs[e].sealed_epoch) && IS_RECEIVER(p, e) && \
		CAN_RECEIVE(p, e) && !IS_IGNORED(p, e), answer_seal(p, e)) \
	STEP(epochs[e].phase >= REPLICATING && IS_RECEIVER(p, e) && IS_RUNNING(p) && !IS_IGNORED(p, e) && \
		!copies[p].is_current && epochs[e].catch_up_log[p] == 0, \
		record_incarnation(p, e); epochs[e].catch_up_log[p] = epochs[e].log) \
	STEP(epochs[e].log != 0 && IS_RECEIVER(p, e) && CAN_RECEIVE(p, e), accept_append(p, e))

#ifdef MUTANT_DELETE_IGNORES_PROMISE
#define DELETE_STEPS(e) STEP(epochs[e].has_delete_order && !IS_MEMBER(p, e), delete_copy(p, e))
#elif defined(MUTANT_DELETE_BEFORE_ACTIVATION)
#define DELETE_STEPS(e) STEP(e <= latest_epoch && !IS_MEMBER(p, e) && CAN_RECEIVE(p, e), delete_copy(p, e))
#else
#define DELETE_STEPS(e) STEP(epochs[e].has_delete_order && !IS_MEMBER(p, e) && CAN_RECEIVE(p, e), delete_copy(p, e))
#endif

/* An old disk holds any log that has ever existed, which includes all of its own past. */
#define CAN_RESTART (restart_count < MAX_RESTARTS && IS_REGISTERED(p))
#define CAN_LOSE_COPY (lost_node == 0 && (damaged_process == NONE || damaged_process == p))
#ifdef CLONED_NODE
#define DAMAGE_DISK(old_log) STEP(p == 3 && !has_clone_started, start_clone(old_log))
#else
#define DAMAGE_DISK(old_log) STEP(CAN_RESTART && CAN_LOSE_COPY, restart_with_old_disk(p, old_log))
#endif
#define OLD_DISK_STEPS(e) DAMAGE_DISK(START_LOG(e)) DAMAGE_DISK(epochs[e].log)

proctype run_node(byte p) {
	do
	STEP(CAN_BEGIN(epochs[active_epoch].members), begin_epoch(p, epochs[active_epoch].members, false))
	FOR_EPOCHS(OWNER_STEPS)
	FOR_EPOCHS(MEMBER_STEPS)
	STEP(CAN_RESTART, restart_process(p, true))
	STEP(CAN_RESTART, restart_process(p, false))
	DAMAGE_DISK(0)
	FOR_EPOCHS(OLD_DISK_STEPS)
#ifdef MOVES
	/* Any three of the four nodes, named by the one that is left out. */
#define MOVE_STEP(n) STEP(CAN_BEGIN(15 & ~(1 << n)), begin_epoch(p, 15 & ~(1 << n), false))
	MOVE_STEP(0) MOVE_STEP(1) MOVE_STEP(2) MOVE_STEP(3)
	FOR_EPOCHS(DELETE_STEPS)
#endif
#ifdef SPLIT
	STEP(split_epoch == NONE && CAN_BEGIN(epochs[active_epoch].members), begin_epoch(p, epochs[active_epoch].members, true))
	STEP(split_epoch != NONE, fork_copy_if(p, true))
#endif
#ifdef LOST_NODE
	STEP(CAN_LOSE_COPY, declare_lost(p))
#endif
#ifdef EXCLUSION
#define ACTIVE epochs[active_epoch]
#define HAS_EXCLUSION_REQUEST (CAN_CHANGE_EXCLUSION && IS_OWNER(p, active_epoch, SERVING) && ACTIVE.excluded != 0)
	STEP(CAN_CHANGE_EXCLUSION && IS_MEMBER(p, active_epoch) && NODE_BIT(p) != ACTIVE.owner_node, set_exclusion(NODE_BIT(p)))
	STEP(CAN_CHANGE_EXCLUSION && ACTIVE.excluded == NODE_BIT(p), set_exclusion(0))
	STEP(HAS_EXCLUSION_REQUEST, ACTIVE.is_exclusion_known = 1)
	STEP(HAS_EXCLUSION_REQUEST && ACTIVE.is_exclusion_known && HAS_REPLICATED_COMMITS(active_epoch),
		ACTIVE.is_exclusion_reported = 1)
	STEP(CAN_CHANGE_EXCLUSION && ACTIVE.excluded == NODE_BIT(p) && ACTIVE.is_exclusion_reported,
		ACTIVE.is_exclusion_confirmed = 1)
#endif
#ifdef REPLICA_READ
#define READ_STEP(e) STEP(read_phase == READ_IDLE && e <= latest_epoch && NODE_BIT(p) != epochs[e].owner_node && \
	CAN_ACCEPT_READ(p, e), accept_read(p, e))
	FOR_EPOCHS(READ_STEP)
	STEP(read_phase == READ_REQUESTED && read_process == p && CAN_GRANT(read_epoch) && IS_GRANTEE(p, read_epoch),
		grant_read_index())
	STEP(read_phase == READ_GRANTED && read_process == p && HAS_READ_INDEX(p), answer_read(p))
#ifdef MUTANT_READ_INDEX_IS_REUSED
	STEP(read_phase == READ_GRANTED && read_process == p, read_floor = committed)
#endif
#endif
#ifdef LATE_PROMISES
	/* A promise restored from a later controller state, or a seal whose reply is lost. */
	STEP(IS_RUNNING(p), fork_copy_if(p, split_epoch != NONE); raise_promise(p, latest_epoch))
#endif
	od
}

init {
	d_step {
		epochs[0].members = 7; epochs[0].receivers = 7; epochs[0].owner_node = 1;
		epochs[0].phase = SERVING; epochs[0].log = START_ENTRY(0); epochs[0].has_start = MAY_EXCLUDE(0) * 7;
		for (i : 0 .. 2) { copies[i].log = START_ENTRY(0); copies[i].is_current = 1 }
		skip
	}
	atomic {
		run run_node(0); run run_node(1); run run_node(2);
#if PROCESS_COUNT == 4
		run run_node(3)
#endif
	}
	do
#ifdef MUTANT_SKIP_ACTIVATION_CHECK
#define ACTIVATE_STEP(e) STEP(epochs[e].phase == REPLICATING && e > active_epoch && IS_REPLICATED(e), activate_epoch(e))
	FOR_EPOCHS(ACTIVATE_STEP)
#endif
	STEP(is_activation_requested, activate_epoch(latest_epoch))
	:: d_step { check_invariants(); skip }
	od
}
