package io.github.epochkv;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** Holds the calls for one owner back while it is overloaded, as "Overload" in docs/internals/protocol.md describes. */
final class Throttle {
    /** A larger backlog waits in the client, where renewals can pass it, and not in the sockets. */
    private static final int MAX_WINDOW = 4096;
    private static final long MIN_TIMEOUT = Clock.SECOND;
    private static final long MAX_TIMEOUT = 8 * Clock.SECOND;
    /** The window of stale reads grows with each answer within twice the round trip plus the margin, and otherwise shrinks. */
    private static final int MIN_STALE_WINDOW = 4;
    private static final long PROMPT_MARGIN = 25 * Clock.MILLISECOND;

    private final EventLoop loop;
    private final Window renewals = new Window(new PriorityQueue<>(Comparator.comparingLong(call -> call.deadline)));
    private final Window others = new Window(new ArrayDeque<>());
    private final Window staleReads = new Window(new ArrayDeque<>());
    private double staleWindow = MIN_STALE_WINDOW;
    private long pausedUntil;

    /** The limit on the unanswered attempts of one request class, and the calls that wait for it. */
    static final class Window {
        private final Queue<Call> heldCalls;
        /** It is what the owner has last sent, or 0 if that sets no limit. */
        private int size;
        private long sentCount;
        /** The attempts up to this number have been evaluated by the owner, or are lost. */
        private long answeredNumber;
        /** The attempts after answeredNumber that still count. */
        private long inFlightCount;
        private long activeCount;
        private long latency;
        private long answeredAt;

        private Window(Queue<Call> heldCalls) {
            this.heldCalls = heldCalls;
        }

        /** Stops counting the attempt of call, which has ended or is overdue. */
        void returnCredit(Call call) {
            if (call.hasCredit) {
                call.hasCredit = false;
                activeCount--;
                inFlightCount = Math.min(Math.max(inFlightCount - (call.attemptNumber > answeredNumber ? 1 : 0), 0), activeCount);
            }
        }

        /** Returns the time for which the owner's queue explains that the attempt of call has no answer. */
        long getTimeout(Call call) {
            return size == 0 || call.attemptNumber <= answeredNumber ? 0 : Math.min(Math.max(2 * latency, MIN_TIMEOUT), MAX_TIMEOUT);
        }
    }

    Throttle(EventLoop loop) {
        this.loop = loop;
    }

    void recordIsolationEnd() {
        staleWindow = MIN_STALE_WINDOW;
    }

    /** Queues call, and returns true, if it must not be sent on call.link now. */
    boolean hold(Call call) {
        Window window = getWindow(call);
        if (call.request.waitMillis != 0 || window.heldCalls.isEmpty() && hasRoom(window, call)) {
            return false;
        }
        call.holder = this;
        return window.heldCalls.add(call);
    }

    /** Passes the held calls that may be sent now to sender. */
    void releaseCalls(Consumer<Call> sender) {
        releaseQueue(renewals, sender);
        releaseQueue(others, sender);
        releaseQueue(staleReads, sender);
    }

    void recordAttempt(Call call) {
        call.window = getWindow(call);
        if (call.window.activeCount == 0 && loop.now - call.window.answeredAt > Peer.BUSY_DURATION) {
            call.window.size = 0; // An unused window has expired.
        }
        call.hasCredit = call.request.waitMillis == 0;
        if (call.hasCredit) {
            call.attemptNumber = ++call.window.sentCount;
            call.window.inFlightCount++;
            call.window.activeCount++;
        }
    }

    /** Takes the owner's outcome or OVERLOADED for the last attempt of call. */
    void recordResponse(Call call, Response response) {
        Window window = getWindow(call);
        if (window == call.window && call.request.waitMillis == 0) {
            window.answeredNumber = Math.max(window.answeredNumber, call.attemptNumber);
            window.inFlightCount = Math.min(window.inFlightCount, window.sentCount - window.answeredNumber);
            window.size = response.window;
            window.answeredAt = loop.now;
            window.latency = loop.now - call.dueAt;
            pausedUntil = window == renewals ? pausedUntil : loop.now + response.getPause();
            if (window == staleReads) {
                boolean isPrompt = window.latency < 2 * call.link.getRoundTrip() + PROMPT_MARGIN;
                staleWindow = Math.max(staleWindow + (isPrompt ? 1 : -0.5), MIN_STALE_WINDOW);
            }
        }
    }

    private Window getWindow(Call call) {
        return call.request.hasPriority ? renewals : call.request.isBackground ? staleReads : others;
    }

    private boolean hasRoom(Window window, Call call) {
        return window.inFlightCount < (window.size == 0 ? MAX_WINDOW : window.size)
                && (window != staleReads || window.inFlightCount < (int) staleWindow)
                && (window == renewals || loop.now >= pausedUntil && !call.link.isCongested());
    }

    private void releaseQueue(Window window, Consumer<Call> sender) {
        for (Call call = window.heldCalls.peek(); call != null; call = window.heldCalls.peek()) {
            boolean isHeld = call.holder == this && getWindow(call) == window;
            if (isHeld && !hasRoom(window, call)) {
                return;
            }
            window.heldCalls.remove();
            if (isHeld) {
                sender.accept(call);
            }
        }
    }
}
