package io.github.epochkv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The thread that owns a client's sockets and state. It never blocks, and runs no code of the program. */
final class EventLoop {
    /** The selector's timeout omits a suspend, so the loop reads its own clock at least this often. */
    private static final long MAX_SLEEP = 100 * Clock.MILLISECOND;
    /** A turn starts fewer operations than it can read responses, or a saturated client would only send. */
    private static final int MAX_TASKS_PER_TURN = 512;

    final Clock clock;
    /** The time at the start of the current step. It is never ahead of the clock. */
    long now;
    /** It is set by start. */
    Workers workers;

    private final Selector selector;
    private final Thread thread = Workers.createDaemon(Thread::new, this::run, "epochkv-event-loop");
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final TreeSet<Timer> timers = new TreeSet<>();
    private final AtomicBoolean isSleeping = new AtomicBoolean();
    private final LongAdder submittedCount = new LongAdder();
    private volatile long startedCount;
    private Consumer<Throwable> failureHandler;
    private long timerCount;
    private boolean isStopping;
    private volatile boolean hasStopped;

    /** An action that runs once for each time that is set. */
    final class Timer implements Comparable<Timer> {
        private final Runnable action;
        private long time = Clock.NEVER;
        private long order;

        private Timer(Runnable action) {
            this.action = action;
        }

        /** Replaces the timer's time. Clock.NEVER stops it. */
        void set(long newTime) {
            if (isSet()) {
                timers.remove(this);
            }
            time = newTime;
            order = ++timerCount;
            if (isSet()) {
                timers.add(this);
            }
        }

        void setNoLaterThan(long latestTime) {
            if (latestTime < time) {
                set(latestTime);
            }
        }

        boolean isSet() {
            return time != Clock.NEVER;
        }

        @Override
        public int compareTo(Timer other) {
            return time == other.time ? Long.compare(order, other.order) : Long.compare(time, other.time);
        }
    }

    /** An action that runs once at the end of a turn, however often it was requested. */
    final class Batch {
        private final Runnable task;
        private boolean isRequested;

        private Batch(Runnable action) {
            task = () -> {
                isRequested = false;
                action.run();
            };
        }

        void request() {
            if (!isRequested) {
                isRequested = true;
                deferredTasks.add(task);
            }
        }
    }

    EventLoop(Clock clock) {
        this.clock = clock;
        now = clock.getTime();
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts the thread. onFailure gets an unexpected exception, such as an OutOfMemoryError, and must call stop. */
    void start(Workers startedWorkers, Consumer<Throwable> onFailure) {
        workers = startedWorkers;
        failureHandler = onFailure;
        thread.start();
    }

    Timer createTimer(Runnable action) {
        return new Timer(action);
    }

    Batch createBatch(Runnable action) {
        return new Batch(action);
    }

    SelectionKey register(SelectableChannel channel, Runnable onReady) throws IOException {
        return channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, onReady);
    }

    /** Runs task on the loop, after the earlier ones. Any thread may call it. Once the loop has stopped, the caller runs it. */
    void execute(Runnable task) {
        submittedCount.increment();
        tasks.add(task);
        if (hasStopped) {
            drainTasks();
        } else if (isSleeping.get() && isSleeping.getAndSet(false)) {
            selector.wakeup();
        }
    }

    /** Returns about the number of tasks that wait for the loop. Any thread may call it. */
    long countQueuedTasks() {
        return hasStopped ? 0 : submittedCount.sum() - startedCount;
    }

    void stop() {
        isStopping = true;
    }

    boolean isStopping() {
        return isStopping;
    }

    private void run() {
        try (selector) {
            while (!isStopping) {
                runTurn();
            }
        } catch (IOException | RuntimeException | Error e) {
            failureHandler.accept(e);
        } finally {
            hasStopped = true;
            drainTasks();
        }
    }

    private void runTurn() throws IOException {
        long sleep = timers.isEmpty() ? Clock.NEVER : Math.min(timers.first().time - clock.getTime(), MAX_SLEEP);
        isSleeping.set(true);
        if (sleep <= 0 || !tasks.isEmpty()) {
            isSleeping.set(false);
            selector.selectNow(this::handleReadyKey);
        } else {
            selector.select(this::handleReadyKey, sleep == Clock.NEVER ? 0 : (sleep - 1) / Clock.MILLISECOND + 1);
            isSleeping.set(false);
        }
        now = clock.getTime();
        int taskCount = 0;
        for (; taskCount < MAX_TASKS_PER_TURN && !tasks.isEmpty(); taskCount++) {
            tasks.remove().run();
        }
        startedCount += taskCount;
        while (!timers.isEmpty() && timers.first().time <= now) {
            Timer timer = timers.first();
            timer.set(Clock.NEVER);
            timer.action.run();
        }
        runAll(deferredTasks);
    }

    private void handleReadyKey(SelectionKey key) {
        isSleeping.set(false);
        now = clock.getTime();
        if (key.isValid()) {
            ((Runnable) key.attachment()).run();
        }
    }

    private synchronized void drainTasks() {
        runAll(tasks);
        runAll(deferredTasks);
    }

    private static void runAll(Queue<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }
}
