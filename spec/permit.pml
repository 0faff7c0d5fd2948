/*
 * Write permits, for one key. See README.md.
 *
 * A caller begins writes one after another, each with any permit that it has received. The network can deliver each write
 * any number of times, at any later step, or never. Each step of the owner includes the commit that its answer waits for.
 */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
/* Failovers, restores, evictions of outcomes, expiries of marks, and writes of other callers. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 3
#endif
#ifndef MAX_RENEWALS
#define MAX_RENEWALS 1
#endif

#define PUT 1
#define DELETE 2
#define CREATE 3
/* A removal that can end a lease. Unlike the others, it must not follow a later plain renewal of its caller. */
#define RELEASE 4
/* An unordered DELETE, as from the Go client. It is delivered at once, and has no entry if the key is absent. */
#define NATIVE_DELETE 5

#define Raise(variable, value) variable = ((value) > variable -> (value) : variable)

/* Replicated state. keyVersion is 0 if the key is absent. outcome[w] is the version of the stored outcome of write w, or 0. */
byte version = 1, keyVersion, retentionFloor, outcome[WRITE_COUNT];
/* The owner's state. Only plain renewals lie between runFirst and runLast. */
byte markFloor = 1, mark, renewalMark, runFirst, runLast;
/* The caller's state. permit is the newest version that it has received. */
byte permit = 1, begunCount, kind[WRITE_COUNT], seen[WRITE_COUNT];
/* History. lastAnswered is 1 plus the latest write that has applied, found no key, or failed its condition. */
bool isApplied[WRITE_COUNT], isRejected[WRITE_COUNT];
byte lastAnswered, faultCount, renewalCount;
/* The writes below this index have begun before the last plain renewal. */
byte renewedAfter;

inline MarkNoOp() {
#ifdef MUTANT_NO_MARK_OF_NO_OP
	skip
#elif defined(MUTANT_MARK_AT_CURRENT_VERSION)
	mark = version
#else
	mark = version + 1
#endif
}

inline RemoveKey() {
	keyVersion = 0;
#ifndef MUTANT_NO_MARK_OF_REMOVAL
	mark = version + 1
#endif
}

inline Deliver(w) {
	last = (keyVersion == runLast -> runFirst : keyVersion);
#ifndef MUTANT_RELEASE_IGNORES_RENEWALS
	last = (kind[w] == RELEASE -> keyVersion : last);
#endif
	Raise(last, (kind[w] == RELEASE -> renewalMark : 0));
	Raise(last, mark);
	Raise(last, markFloor);
	fails = (kind[w] == CREATE && keyVersion != 0 || (kind[w] == DELETE || kind[w] == RELEASE) && keyVersion == 0);
	if
	:: outcome[w] != 0 -> skip
#ifndef MUTANT_NO_RETENTION_FLOOR
	:: outcome[w] == 0 && seen[w] < retentionFloor -> skip /* The answer is "unknown". */
#endif
	:: else ->
		if
		:: fails ->
			MarkNoOp();
			version++;
			outcome[w] = version;
			Raise(lastAnswered, w + 1)
		:: !fails && last > seen[w] ->
			assert(!isApplied[w]); /* The answer is "not applied". */
			isRejected[w] = true;
			if
			:: kind[w] != RELEASE && keyVersion != runLast && keyVersion > seen[w] -> runFirst = keyVersion; runLast = keyVersion
			:: else
			fi;
			if
			:: last > version -> version++
			:: else
			fi;
			assert(last <= version) /* The rejection's permit is valid. */
		:: else ->
			assert(!isApplied[w] && !isRejected[w] && lastAnswered <= w);
			assert(kind[w] != RELEASE || renewedAfter <= w);
#ifdef WITNESS_APPLIES_AFTER_RENEWAL
			assert(keyVersion <= seen[w]);
#endif
			isApplied[w] = true;
			if
			:: kind[w] == DELETE || kind[w] == RELEASE -> RemoveKey()
			:: else -> keyVersion = version + 1
			fi;
			version++;
			outcome[w] = version;
			lastAnswered = w + 1
		fi
	fi;
	last = 0;
	fails = false
}

inline ChangeOwner() {
	version++; /* The epoch-start entry. */
#ifdef MUTANT_NEW_OWNER_HAS_NO_FLOOR
	markFloor = 0;
#else
	markFloor = version;
#endif
	mark = 0;
	renewalMark = 0;
	runFirst = 0;
	runLast = 0
}

active proctype Run() {
	byte w, last;
	bool fails;
	do
	:: atomic { permit < version -> permit = version }
	:: atomic { begunCount < WRITE_COUNT ->
		select(w : PUT .. NATIVE_DELETE);
		kind[begunCount] = w;
		seen[begunCount] = permit;
		begunCount++;
		if
		:: w == NATIVE_DELETE && keyVersion == 0 -> MarkNoOp(); lastAnswered = begunCount
		:: w == NATIVE_DELETE && keyVersion != 0 -> RemoveKey(); version++; lastAnswered = begunCount
		:: else
		fi;
		w = 0
	}
	:: atomic { begunCount > 0 ->
		select(w : 0 .. begunCount - 1);
		if
		:: kind[w] != NATIVE_DELETE -> Deliver(w)
		:: else
		fi;
		w = 0
	}
	:: atomic { keyVersion != 0 && renewalCount < MAX_RENEWALS ->
		renewalCount++;
		renewedAfter = begunCount;
		version++;
#ifdef MUTANT_RENEWAL_EXTENDS_ANY_RUN
		runLast = (runLast != 0 -> version : 0);
#else
		runLast = (runLast == keyVersion -> version : runLast);
#endif
		keyVersion = version
	}
	:: atomic { keyVersion != 0 && renewalCount < MAX_RENEWALS ->
		/* The repetition of a renewal restarts the TTL, and keeps the version. */
		renewalCount++;
		renewedAfter = begunCount;
		version++;
#ifndef MUTANT_NO_MARK_OF_REPEATED_RENEWAL
		renewalMark = version
#endif
	}
	:: atomic { faultCount < MAX_FAULTS ->
		faultCount++;
		if
		:: ChangeOwner()
		:: /* A restore of a backup without outcomes, with or without the key. */
			ChangeOwner();
			retentionFloor = version;
			if
			:: keyVersion = 0
			:: keyVersion = version
			fi;
			for (w : 0 .. WRITE_COUNT - 1) { outcome[w] = 0 }
		:: select(w : 0 .. WRITE_COUNT - 1);
			Raise(retentionFloor, outcome[w]);
			outcome[w] = 0
		:: mark != 0 || renewalMark != 0 ->
#ifndef MUTANT_EXPIRED_MARK_RAISES_NO_FLOOR
			Raise(markFloor, mark);
			Raise(markFloor, renewalMark);
#endif
			mark = 0;
			renewalMark = 0;
			runFirst = 0;
			runLast = 0
		:: version++; keyVersion = version
		:: version++ /* A write of another key. */
		fi;
		w = 0
	}
	od
}
