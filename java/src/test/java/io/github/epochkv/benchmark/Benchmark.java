package io.github.epochkv.benchmark;

import io.github.epochkv.Client;
import io.github.epochkv.Entry;
import io.github.epochkv.Lease;
import io.github.epochkv.LeaseOptions;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The load of {@code epochkv bench} from one client: renewals with new values, and reads with a Zipf distribution. It checks
 * every answer, and exits with status 1 after a wrong one or a failure. The script java/benchmark runs it.
 */
public final class Benchmark {
    private static final double READ_SHARE = 10.0 / 13;
    private static final double SKEW = 0.99;
    private static final int VALUE_BYTES = 128;
    private static final long BUCKET_NANOS = 10_000;
    private static final int BUCKET_COUNT = 200_000;

    private final Client client;
    private final List<Lease> leases = new ArrayList<>();
    private final double[] cumulativeWeights;
    /** The highest version that a completed operation has shown for each lease. No later read may return a lower one. */
    private final AtomicLongArray knownVersions;
    private final AtomicLong renewalCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private volatile AtomicLongArray latencyCounts = new AtomicLongArray(BUCKET_COUNT);

    private Benchmark(Client client, int leaseCount) {
        this.client = client;
        knownVersions = new AtomicLongArray(leaseCount);
        cumulativeWeights = IntStream.rangeClosed(1, leaseCount).mapToDouble(rank -> Math.pow(rank, -SKEW)).toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        String prefix = String.format("bench/%016x/", ThreadLocalRandom.current().nextLong());
        LeaseOptions options = LeaseOptions.defaults().withTtl(Duration.ofMinutes(10));
        while (leases.size() < leaseCount) {
            IntStream.range(leases.size(), Math.min(leases.size() + 1000, leaseCount))
                    .mapToObj(index -> client.tryLock(prefix + index, options.withValue(createValue(index)))).toList()
                    .forEach(future -> leases.add(future.join()));
        }
    }

    /** Runs the benchmark, and prints one line. */
    public static void main(String[] arguments) throws InterruptedException {
        Client.Builder builder = Client.builder(System.getProperty("endpoints", "127.0.0.1:7400"));
        if (System.getProperty("tlsDirectory") != null) {
            builder.tlsDirectory(Path.of(System.getProperty("tlsDirectory")));
        }
        if (Boolean.getBoolean("tcpOnly")) {
            builder.tcpOnly();
        }
        Benchmark benchmark = new Benchmark(builder.build(), Integer.getInteger("leases", 60_000));
        long rate = Long.getLong("rate", 0);
        if (rate == 0) {
            IntStream.range(0, Integer.getInteger("concurrency", 2048)).forEach(caller -> benchmark.runClosedLoop());
        } else {
            CompletableFuture.runAsync(() -> benchmark.runOpenLoop(rate));
        }
        TimeUnit.SECONDS.sleep(Integer.getInteger("warmupSeconds", 10));
        List<ProcessHandle> servers = Arrays.stream(System.getProperty("serverPids", "").split(",")).filter(text -> !text.isEmpty())
                .map(text -> ProcessHandle.of(Long.parseLong(text)).orElseThrow()).toList();
        benchmark.measure(Integer.getInteger("seconds", 10), servers);
        System.exit(benchmark.failureCount.get() == 0 ? 0 : 1);
    }

    private void measure(int seconds, List<ProcessHandle> servers) throws InterruptedException {
        List<ProcessHandle> self = List.of(ProcessHandle.current());
        AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
        long serverMicros = -sumCpuMicros(servers);
        long clientMicros = -sumCpuMicros(self);
        long startTime = System.nanoTime();
        latencyCounts = counts;
        TimeUnit.SECONDS.sleep(seconds);
        latencyCounts = new AtomicLongArray(BUCKET_COUNT);
        double elapsedSeconds = (System.nanoTime() - startTime) / 1e9;
        serverMicros += sumCpuMicros(servers);
        clientMicros += sumCpuMicros(self);
        long[] cumulativeCounts = IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).toArray();
        Arrays.parallelPrefix(cumulativeCounts, Long::sum);
        double total = cumulativeCounts[BUCKET_COUNT - 1];
        System.out.printf("%.0f operations/s, p50 %.2f ms, p99 %.2f ms, CPU time per operation: client %.2f us, servers %.2f us, %d failed%n",
                total / elapsedSeconds, findLatencyMillis(cumulativeCounts, total * 0.5), findLatencyMillis(cumulativeCounts, total * 0.99),
                clientMicros / total, serverMicros / total, failureCount.get());
    }

    private void runClosedLoop() {
        startOperation(System.nanoTime()).thenRun(this::runClosedLoop);
    }

    /** Latency counts from each operation's scheduled time. */
    private void runOpenLoop(long rate) {
        long startTime = System.nanoTime();
        for (long index = 0; failureCount.get() == 0; index++) {
            long scheduledAt = startTime + (long) (index * 1e9 / rate);
            while (System.nanoTime() < scheduledAt) {
                LockSupport.parkNanos(scheduledAt - System.nanoTime());
            }
            startOperation(scheduledAt);
        }
    }

    private CompletableFuture<Long> startOperation(long scheduledAt) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        boolean isRead = random.nextDouble() < READ_SHARE;
        int index = isRead ? -1 - Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[leases.size() - 1]))
                : (int) (renewalCount.getAndIncrement() % leases.size());
        Lease lease = leases.get(index);
        long minVersion = knownVersions.get(index);
        CompletableFuture<Long> operation = isRead ? client.get(lease.getKey()).thenApply(entry -> checkEntry(entry.orElseThrow(), index))
                : lease.setValue(createValue(index));
        return operation.whenComplete((version, failure) -> {
            if (failure == null && version >= minVersion + (isRead ? 0 : 1)) {
                knownVersions.accumulateAndGet(index, version, Math::max);
                latencyCounts.incrementAndGet((int) Math.min((System.nanoTime() - scheduledAt) / BUCKET_NANOS, BUCKET_COUNT - 1));
            } else if (failureCount.getAndIncrement() == 0) {
                System.err.printf("%s: version %s after %d, failure %s%n", lease.getKey(), version, minVersion, failure);
            }
        });
    }

    private long checkEntry(Entry entry, int index) {
        ByteBuffer value = ByteBuffer.wrap(entry.getValue());
        if (entry.getToken() != leases.get(index).getToken() || value.limit() != VALUE_BYTES || value.getInt(0) != index
                || value.getLong(Integer.BYTES) != value.getLong(VALUE_BYTES - Long.BYTES)) {
            throw new IllegalStateException(entry + " is not a state of lease " + index);
        }
        return entry.getVersion();
    }

    private static byte[] createValue(int index) {
        long content = ThreadLocalRandom.current().nextLong();
        return ByteBuffer.allocate(VALUE_BYTES).putInt(index).putLong(content).putLong(VALUE_BYTES - Long.BYTES, content).array();
    }

    private static double findLatencyMillis(long[] cumulativeCounts, double rank) {
        return (Arrays.stream(cumulativeCounts).filter(count -> count < rank).count() + 1) * BUCKET_NANOS / 1e6;
    }

    private static long sumCpuMicros(List<ProcessHandle> processes) {
        return processes.stream().mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos() / 1000).sum();
    }
}
