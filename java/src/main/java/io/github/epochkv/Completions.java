package io.github.epochkv;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Completes the program's futures outside the event loop, so that a callback may block. One worker takes a whole
 * batch, and further ones start while the queue makes no progress.
 */
final class Completions {
    private static final long CHECK_INTERVAL = 5 * Clock.MILLISECOND;
    /** Follows a failure to start a thread, which is slow, and for which the JVM logs a warning. */
    private static final long THREAD_RETRY_INTERVAL = 250 * Clock.MILLISECOND;
    private static final int MAX_WORKERS_PER_CHECK = 64;

    private final EventLoop loop;
    private final EventLoop.Batch handover;
    private final EventLoop.Timer checkTimer;
    private final List<Runnable> batch = new ArrayList<>();
    /** The workers share it, under the monitor of this object. */
    private final Queue<Runnable> queue = new ArrayDeque<>();
    private Runnable lastHead;
    private int addedWorkerCount;

    Completions(EventLoop loop) {
        this.loop = loop;
        handover = loop.createBatch(this::handOverBatch);
        checkTimer = loop.createTimer(this::checkProgress);
    }

    void add(Runnable completion) {
        batch.add(completion);
        handover.request();
    }

    private void handOverBatch() {
        boolean wasEmpty;
        synchronized (this) {
            wasEmpty = queue.isEmpty();
            queue.addAll(batch);
        }
        boolean needsCheck = !wasEmpty || batch.size() > 1;
        if (loop.isStopping()) {
            startDrainingWorker();
        } else if (wasEmpty && !loop.workers.completions.tryExecute(this::runCompletions)) {
            loop.workers.completions.executeOnReserve(this::runCompletions);
            needsCheck = true; // A callback may be blocking that thread.
        }
        if (!checkTimer.isSet() && needsCheck) {
            checkTimer.set(loop.now + CHECK_INTERVAL);
        }
        batch.clear();
    }

    /** Replaces the checks of a loop that stops: every completion gets a worker that is not blocked. */
    void startDrainingWorker() {
        loop.workers.completions.execute(() -> {
            Runnable next = takeNext();
            if (next != null) {
                startDrainingWorker();
                next.run();
                runCompletions(); // At the thread limit, the next worker may not have started.
            }
        });
    }

    private void checkProgress() {
        Runnable head;
        synchronized (this) {
            head = queue.peek();
            int limit = Math.min(queue.size(), MAX_WORKERS_PER_CHECK);
            addedWorkerCount = Math.min(head == lastHead ? 2 * addedWorkerCount + 1 : addedWorkerCount, limit);
        }
        boolean canStartWorkers = true;
        for (int index = 0; canStartWorkers && head == lastHead && index < addedWorkerCount; index++) {
            canStartWorkers = loop.workers.completions.tryExecute(this::runCompletions);
        }
        lastHead = head;
        if (head != null) {
            checkTimer.set(loop.now + (canStartWorkers ? CHECK_INTERVAL : THREAD_RETRY_INTERVAL));
        }
    }

    private void runCompletions() {
        for (Runnable next = takeNext(); next != null; next = takeNext()) {
            next.run();
        }
    }

    private synchronized Runnable takeNext() {
        return queue.poll();
    }
}
