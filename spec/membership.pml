/*
 * The recovery of controller member 0 from an old or empty disk while the group changes, as in
 * internal/controller/recovery.go. Checks that a term has one leader and that no committed entry is lost.
 *
 * As in go.etcd.io/raft, a change adds or removes one voter, and takes effect on a member when that
 * member applies it. All logs are paths in one tree of entries, so a log is identified by its last
 * entry, and a group by the entry that made it. See journal/controller-old-disk-rule.md.
 */

/* At most 4. */
#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
/* Sets of members and of entries are bit masks. Each member in CHANGING can be added, or removed, once. */
#ifndef VOTERS
#define VOTERS 7
#endif
#ifndef CHANGING
#define CHANGING 4
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
/* Entry 0 is the first leader's, and is committed. */
#ifndef MAX_ENTRY
#define MAX_ENTRY 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif

#define NONE 15

#define VOTING 0
#define READING_TERMS 1
#define FENCING 2
#define LOWERING_FLOOR 3	/* a fenced round while the member votes */

typedef Entry {
	byte term;
	byte position;	/* term << 4 | index */
	byte prefix;	/* this entry and those before it */
	byte group;	/* the last change in prefix */
	byte previous_group;	/* the change before group */
	byte voters;	/* those of group */
	byte acks;	/* what its leader has counted, until it commits */
	byte commit_term	/* the first term that committed it, or 0 */
}

typedef Member {
	byte term;
	byte last;	/* durable */
	byte group;	/* applied; kept only in a candidate or leader */
	byte votes;	/* nonzero only in a candidate */
	byte report;	/* the last entry reported in member 0's present round, or NONE */
	bit is_leader;
	bit has_voted
}

Entry entries[MAX_ENTRY + 1];
Member members[MEMBER_COUNT];
byte entry_count = 1, committed = 1;
byte leader_last[MAX_TERM + 1];	/* the end of each term's leader's log, durable or not; NONE if none was elected */
byte ready_terms = 1 << 1;	/* the terms that have committed an entry of their own */
bit has_started;

/* Member 0 only. */
byte phase, fence_term, position_floor, newest_group, pending_groups, restart_count;

hidden byte i, j, k, count, replied, lowest, group_floor, new_floor;
hidden byte is_complete;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, item) ((set) >> (item) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(g) (SIZE(entries[g].voters) / 2 + 1)
#define IS_MAJORITY(set, g) (SIZE((set) & entries[g].voters) >= MAJORITY(g))
#define POSITION(m) entries[members[m].last].position
#define IS_VOTING(m) (m != 0 || phase == VOTING || phase == LOWERING_FLOOR)
#define FLOOR(m) (m == 0 -> position_floor : 0)
#define IS_CHANGE(e) (e < entry_count && entries[e].group == e)
/* No change is undone, so the number of changed members orders the groups of one log. */
#define VERSION(g) (SIZE(entries[g].voters ^ VOTERS))
/* Member 0 ignores a member that it knows to be removed. */
#define IS_IGNORED(receiver, sender) (receiver == 0 && HAS(VOTERS, sender) && !HAS(entries[newest_group].voters, sender))

/* A member whose log ends at e sends m neither that log nor a request for a vote, if it removes m and leaves two voters. */
#define LEAVES_TWO(e, m) (HAS(VOTERS, m) && !HAS(entries[e].voters, m) && SIZE(entries[e].voters) == 2)
#ifdef MUTANT_REPLICATES_TO_LEAVING_MEMBER
#define WITHHOLDS_ENTRY(e, m) 0
#else
#define WITHHOLDS_ENTRY(e, m) (LEAVES_TWO(e, m) || LEAVES_TWO(entries[e].previous_group, m))
#endif
#ifdef MUTANT_ASKS_LEAVING_MEMBER
#define WITHHOLDS_REQUEST(e, m) 0
#else
#define WITHHOLDS_REQUEST(e, m) LEAVES_TWO(e, m)
#endif

inline step_down(m) {
	for (i : 0 .. MAX_ENTRY) {
		entries[i].acks = (members[m].is_leader && entries[i].term == members[m].term -> 0 : entries[i].acks)
	}
	members[m].is_leader = 0; members[m].votes = 0; members[m].group = 0
}

inline raise_term(m, new_term) {
	if
	:: new_term > members[m].term -> step_down(m); members[m].term = new_term; members[m].has_voted = 0
	:: else
	fi
}

/* A term that has used up the entries still counts as led. */
inline append_entry(leader_term, new_voters) {
	if
	:: entry_count <= MAX_ENTRY ->
		j = leader_last[leader_term]; k = entry_count;
		entries[k].term = leader_term; entries[k].position = leader_term << 4 | (entries[j].position & 15) + 1;
		entries[k].prefix = entries[j].prefix | 1 << k;
		entries[k].group = (new_voters == entries[j].voters -> entries[j].group : k);
		entries[k].previous_group = (new_voters == entries[j].voters -> entries[j].previous_group : entries[j].group);
		entries[k].voters = new_voters;
		leader_last[leader_term] = k; entry_count++
	:: else
	fi
}

inline start_cluster(m) {
	entries[0].term = 1; entries[0].position = 1 << 4; entries[0].prefix = 1; entries[0].voters = VOTERS;
	for (i : 0 .. MEMBER_COUNT - 1) { members[i].term = 1; members[i].has_voted = 1; members[i].report = NONE }
	for (i : 2 .. MAX_TERM) { leader_last[i] = NONE }
	members[m].is_leader = 1; has_started = 1
}

/*
 * Strict pre-vote: all voters but one raise their terms to that of m. Member 0 need not, since it may have
 * forgotten that. Terms rise at the latest possible moment, because an earlier rise only disables steps.
 */
inline start_election(m, applied, absent) {
	for (j : 1 .. MEMBER_COUNT - 1) {
		if
		:: j != absent && HAS(entries[applied].voters, j) -> raise_term(j, members[m].term)
		:: else
		fi
	}
	count = members[m].term + 1;
	raise_term(m, count);
	members[m].has_voted = 1; members[m].votes = 1 << m; members[m].group = applied
}

inline grant_vote(voter, candidate) {
	raise_term(voter, members[candidate].term);
	members[voter].has_voted = 1;
	members[candidate].votes = members[candidate].votes | 1 << voter;
	if
	:: IS_MAJORITY(members[candidate].votes, members[candidate].group) ->
		assert(leader_last[members[candidate].term] == NONE);	/* one leader per term */
		members[candidate].votes = 0; members[candidate].is_leader = 1;
		leader_last[members[candidate].term] = members[candidate].last;
		append_entry(members[candidate].term, entries[members[candidate].last].voters)
	:: else
	fi
}

inline advance_commit(m) {
	for (i : 1 .. MAX_ENTRY) {
		if
		:: entries[i].term == members[m].term && IS_MAJORITY(entries[i].acks, members[m].group) ->
			committed = committed | entries[i].prefix; ready_terms = ready_terms | 1 << members[m].term;
			for (j : 1 .. i) {
				if
				:: HAS(entries[i].prefix, j) && (entries[j].commit_term == 0 || entries[j].commit_term > members[m].term) ->
					entries[j].commit_term = members[m].term; entries[j].acks = 0
				:: else
				fi
			}
		:: else
		fi
	}
}

inline add_pending_groups(m) {
	for (i : 1 .. MAX_ENTRY) {
		pending_groups = pending_groups | (IS_CHANGE(i) && HAS(entries[members[m].last].prefix, i)) << i
	}
}

inline start_round(next_phase) {
	for (i : 1 .. MEMBER_COUNT - 1) { members[i].report = NONE }
	pending_groups = 0; phase = next_phase;
	if
	:: phase != VOTING -> add_pending_groups(0)
	:: else -> fence_term = 0
	fi
}

/* m stores the log of term t's leader up to entry e. The leader's own durable write is an append like any other. */
inline accept_append(m, t, e) {
	raise_term(m, t);
	if
	:: members[m].votes != 0 -> step_down(m)
	:: else
	fi;
	members[m].last = (HAS(entries[members[m].last].prefix, e) -> members[m].last : e);
	for (k : 0 .. MEMBER_COUNT - 1) {
		if
		:: members[k].is_leader && members[k].term == t ->
			for (i : 1 .. MAX_ENTRY) {
				entries[i].acks = entries[i].acks | (HAS(entries[e].prefix, i) && entries[i].term == t && entries[i].commit_term != t) << m
			}
			advance_commit(k)
		:: else
		fi
	}
	if
	:: m == 0 && POSITION(0) >= position_floor -> position_floor = 0; start_round(VOTING)
	:: else
	fi
}

inline apply_change(m, g) {
	members[m].group = g;
	if
	:: HAS(entries[g].voters, m) -> advance_commit(m)
	:: else -> step_down(m)
	fi
}

/* The disk holds any log that has existed, and has applied all but its last change. */
inline restart_member_0(e) {
	step_down(0);
	members[0].term = entries[e].term; members[0].last = e; members[0].has_voted = 0;
	fence_term = entries[e].term; position_floor = 0; newest_group = entries[e].previous_group; restart_count++;
	start_round(READING_TERMS)
}

#ifdef MUTANT_IGNORES_PENDING_GROUPS
#define IS_RELEVANT(g) (g == newest_group)
#else
#define IS_RELEVANT(g) (g == newest_group || HAS(pending_groups, g) && VERSION(g) > VERSION(newest_group))
#endif

#ifdef MUTANT_MINORITY_OF_NEWEST_GROUP
#define NEEDED_COUNT(g) (SIZE(entries[g].voters) - MAJORITY(g) + 1)
#else
#define NEEDED_COUNT(g) (g == newest_group -> MAJORITY(g) : SIZE(entries[g].voters) - MAJORITY(g) + 1)
#endif

/* listAwaitedMembers */
inline check_round() {
	replied = 0; is_complete = 1;
	for (i : 1 .. MEMBER_COUNT - 1) { replied = replied | (members[i].report != NONE) << i }
	for (i : 0 .. MAX_ENTRY) {
		is_complete = is_complete && (!(IS_RELEVANT(i)) || IS_MAJORITY(replied, i) || (entries[i].voters & ~replied & ~1) == 0)
	}
}

/* The highest position among the NEEDED_COUNT least advanced voters of g that have replied. */
inline compute_group_floor(g) {
	group_floor = 0;
	for (j : 1 .. MEMBER_COUNT - 1) {
		if
		:: HAS(replied & entries[g].voters, j) ->
			lowest = 0;
			for (k : 1 .. MEMBER_COUNT - 1) {
				lowest = lowest + (HAS(replied & entries[g].voters, k) && entries[members[k].report].position < entries[members[j].report].position)
			}
			group_floor = (lowest < NEEDED_COUNT(g) -> MAX(group_floor, entries[members[j].report].position) : group_floor)
		:: else
		fi
	}
}

#ifdef MUTANT_FLOOR_OF_NEWEST_GROUP_ONLY
#define MAY_BE_APPLIED(g) (g == newest_group)
#else
#define MAY_BE_APPLIED(g) (g == newest_group || new_floor >= entries[g].position)
#endif

/* computeFloor */
inline compute_floor() {
	new_floor = 0;
	for (count : 0 .. MEMBER_COUNT) {
		for (i : 0 .. MAX_ENTRY) {
			if
			:: IS_RELEVANT(i) && VERSION(i) == count && MAY_BE_APPLIED(i) ->
				compute_group_floor(i);
				new_floor = MAX(new_floor, group_floor)
			:: else
			fi
		}
	}
}

inline finish_round() {
	if
	:: phase == READING_TERMS -> fence_term++; start_round(FENCING)
	:: else ->
		compute_floor();
		if
		:: phase == FENCING -> raise_term(0, fence_term); members[0].has_voted = 1; position_floor = new_floor
		:: else -> position_floor = (new_floor < position_floor -> new_floor : position_floor)
		fi;
		position_floor = (POSITION(0) >= position_floor -> 0 : position_floor);
		start_round(VOTING)
	fi
}

/* m replies that g is the newest group that it knows to be applied. */
inline reply_to_probe(m, g) {
	if
	:: phase == READING_TERMS -> fence_term = MAX(fence_term, members[m].term); members[m].report = 0
	:: else -> raise_term(m, fence_term); members[m].report = members[m].last
	fi;
	newest_group = (VERSION(g) > VERSION(newest_group) -> g : newest_group);
	add_pending_groups(m);
	check_round();
	if
	:: is_complete -> finish_round()
	:: else
	fi
}

/* Every leader has the entries that any earlier term committed. */
inline check_leader_completeness() {
	for (i : 1 .. MAX_ENTRY) {
		for (j : 2 .. MAX_TERM) {
			assert(!HAS(committed, i) || j <= entries[i].commit_term || leader_last[j] == NONE || HAS(entries[leader_last[j]].prefix, i))
		}
	}
}

/* printf has an effect only when a counterexample is replayed. */
#define STEP(guard, action) d_step { guard -> printf("member %d: ", _pid); printf(#action); printf("\n"); \
	action; check_leader_completeness(); skip }

#define SELF members[_pid]
#define IS_APPLIED(g) (IS_CHANGE(g) && HAS(committed, g))
#define LEADER_LAST entries[leader_last[SELF.term]]

#define CAN_CAMPAIGN(g, absent) (IS_APPLIED(g) && HAS(entries[g].voters, _pid) && IS_VOTING(_pid) && !SELF.is_leader && \
	SELF.term < MAX_TERM && POSITION(_pid) >= FLOOR(_pid) && absent != _pid && IS_MAJORITY(~(1 << absent) & ~UNASKED, g))
#define UNASKED (WITHHOLDS_REQUEST(SELF.last, 0) | WITHHOLDS_REQUEST(SELF.last, 1) << 1 | \
	WITHHOLDS_REQUEST(SELF.last, 2) << 2 | WITHHOLDS_REQUEST(SELF.last, 3) << 3)
#define CAN_VOTE(c) (c < MEMBER_COUNT && members[c].votes != 0 && !HAS(members[c].votes, _pid) && \
	HAS(entries[members[c].group].voters, _pid) && IS_VOTING(_pid) && !IS_IGNORED(_pid, c) && !WITHHOLDS_REQUEST(members[c].last, _pid) && \
	(SELF.term < members[c].term || SELF.term == members[c].term && !SELF.has_voted) && POSITION(c) >= MAX(POSITION(_pid), FLOOR(_pid)))
#define CAN_ACCEPT(t, e) (t <= MAX_TERM && e < entry_count && leader_last[t] != NONE && HAS(entries[leader_last[t]].prefix, e) && \
	IS_VOTING(_pid) && SELF.term <= t && !HAS(entries[SELF.last].prefix, e) && !WITHHOLDS_ENTRY(e, _pid))
#define CAN_APPLY(g) (SELF.is_leader && IS_APPLIED(g) && g != SELF.group && entries[g].previous_group == SELF.group && HAS(LEADER_LAST.prefix, g))
/* A leader proposes once it has applied its first entry, and a change once it has applied the one before. */
#define CAN_PROPOSE (SELF.is_leader && entry_count <= MAX_ENTRY && HAS(ready_terms, SELF.term) && \
	(SELF.group == LEADER_LAST.group || entries[LEADER_LAST.group].term == SELF.term && SELF.group == LEADER_LAST.previous_group))
#define CAN_CHANGE(m) (CAN_PROPOSE && SELF.group == LEADER_LAST.group && m != _pid && HAS(CHANGING & ~(LEADER_LAST.voters ^ VOTERS), m) && \
	SIZE(LEADER_LAST.voters ^ 1 << m) >= 2)
#define CAN_REPORT(g) (_pid != 0 && phase != VOTING && SELF.report == NONE && fence_term <= MAX_TERM + 1 && IS_APPLIED(g) && !IS_IGNORED(0, _pid))

#define CAMPAIGN_IN(g, absent) STEP(CAN_CAMPAIGN(g, absent), start_election(_pid, g, absent))
/* A log holds a change only together with a commit index that covers the one before, and a member applies that before it campaigns. */
#define CAMPAIGN(absent) CAMPAIGN_IN(entries[SELF.last].group, absent) :: CAMPAIGN_IN(entries[SELF.last].previous_group, absent)
#define VOTE(c) STEP(CAN_VOTE(c), grant_vote(_pid, c))
#define APPEND_IN(t, e) STEP(CAN_ACCEPT(t, e), accept_append(_pid, t, e))
#define APPEND(e) APPEND_IN(1, e) :: APPEND_IN(2, e) :: APPEND_IN(3, e) :: APPEND_IN(4, e)
#define APPLY(g) STEP(CAN_APPLY(g), apply_change(_pid, g))
#define CHANGE(m) STEP(CAN_CHANGE(m), append_entry(SELF.term, (LEADER_LAST.voters ^ 1 << m)))
#define REPORT(g) STEP(CAN_REPORT(g), reply_to_probe(_pid, g))
#define RESTART(e) STEP(_pid == 0 && e < entry_count && restart_count < MAX_RESTARTS, restart_member_0(e))
#define WITH_ENTRY(e) APPEND(e) :: APPLY(e) :: REPORT(e) :: RESTART(e)

active [MEMBER_COUNT] proctype run_member() {
	if
	:: STEP(!has_started && HAS(VOTERS, _pid), start_cluster(_pid))
	:: has_started
	fi;
	do
	:: CAMPAIGN(0) :: CAMPAIGN(1) :: CAMPAIGN(2) :: CAMPAIGN(3)
	:: VOTE(0) :: VOTE(1) :: VOTE(2) :: VOTE(3)
	:: CHANGE(0) :: CHANGE(1) :: CHANGE(2) :: CHANGE(3)
	:: STEP(CAN_PROPOSE, append_entry(SELF.term, LEADER_LAST.voters))
	:: WITH_ENTRY(0) :: WITH_ENTRY(1) :: WITH_ENTRY(2) :: WITH_ENTRY(3) :: WITH_ENTRY(4) :: WITH_ENTRY(5)
#ifdef LOWERS_FLOOR
	:: STEP(_pid == 0 && phase == VOTING && position_floor != 0, fence_term = SELF.term; start_round(LOWERING_FLOOR))
#endif
	od
}
