package io.github.epochkv;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a handle. An interrupt of get cancels it, as it ends Lock.lockInterruptibly, because the program then
 * has no handle to close, and the lease would renew itself for ever.
 */
final class AcquisitionPromise<T> extends Promise<T> {
    AcquisitionPromise(Engine engine) {
        super(engine);
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        try {
            return super.get();
        } catch (InterruptedException e) {
            return handleInterrupt(e);
        }
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return super.get(timeout, unit);
        } catch (InterruptedException e) {
            return handleInterrupt(e);
        }
    }

    /** If the result has come first, the caller gets it, and its thread stays interrupted. */
    private T handleInterrupt(InterruptedException interrupt) throws InterruptedException, ExecutionException {
        if (cancel(false)) {
            throw interrupt;
        }
        Thread.currentThread().interrupt();
        return super.get();
    }
}
