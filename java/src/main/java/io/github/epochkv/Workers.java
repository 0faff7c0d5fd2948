package io.github.epochkv;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads for what may block. Each kind of task has its own pool, so that callbacks that have reached the process's
 * thread limit stop neither a dial nor the report of a lost lease.
 */
final class Workers {
    static final Workers SHARED = new Workers(Thread::new);

    /** Runs dials, name lookups and file reads. */
    final WorkerPool io;
    /** Completes the futures of operations. */
    final WorkerPool completions;
    /** Completes the futures of Lease.whenEnded. */
    final WorkerPool leaseEnds;

    /** Gives each task a thread of its own. While no thread can start, the tasks share one that exists beforehand. */
    static final class WorkerPool implements Executor {
        private final Executor cached;
        private final ThreadPoolExecutor reserve;

        private WorkerPool(ThreadFactory threadFactory, String name) {
            ThreadFactory daemonFactory = task -> createDaemon(threadFactory, task, name);
            cached = Executors.newCachedThreadPool(daemonFactory);
            reserve = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), daemonFactory);
        }

        @Override
        public void execute(Runnable task) {
            if (!tryExecute(task)) {
                executeOnReserve(task);
            }
        }

        void executeOnReserve(Runnable task) {
            reserve.submit(task); // An exception in a submitted task does not end the thread.
        }

        /** Returns false, and drops task, if no thread is idle and none can start. */
        boolean tryExecute(Runnable task) {
            try {
                cached.execute(task);
                return true;
            } catch (OutOfMemoryError e) {
                return false;
            }
        }
    }

    Workers(ThreadFactory threadFactory) {
        io = new WorkerPool(threadFactory, "epochkv-io");
        completions = new WorkerPool(threadFactory, "epochkv-worker");
        leaseEnds = new WorkerPool(threadFactory, "epochkv-lease-end");
    }

    /** Starts the reserve thread of each pool, unless it is running. */
    void startReserveThreads() {
        for (WorkerPool pool : new WorkerPool[] {io, completions, leaseEnds}) {
            pool.reserve.prestartCoreThread();
        }
    }

    static Thread createDaemon(ThreadFactory threadFactory, Runnable task, String name) {
        Thread daemon = threadFactory.newThread(task);
        daemon.setName(name);
        daemon.setDaemon(true);
        return daemon;
    }
}
