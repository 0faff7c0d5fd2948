package io.github.epochkv.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.github.epochkv.Client;
import io.github.epochkv.Entry;
import io.github.epochkv.EpochKvException;
import io.github.epochkv.Lease;
import io.github.epochkv.LeaseOptions;
import io.github.epochkv.Session;
import io.github.epochkv.Transaction;
import io.github.epochkv.WatchOptions;
import io.github.epochkv.Watcher;
import io.github.epochkv.WriteOptions;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The adapter of docs/internals/conformance.md. */
public final class Adapter {
    private static final Gson JSON = new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES).create();
    private static final Map<String, Object> EMPTY = Map.of();
    private static final Map<String, Object> NOT_FOUND = Map.of("error", "not_found");

    private final PrintStream output = new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    private final Map<String, Client> clients = new ConcurrentHashMap<>();
    private final Map<String, Lease> leases = new ConcurrentHashMap<>();
    private final Map<String, Session> sessions = new ConcurrentHashMap<>();
    private final Map<String, Watcher> watchers = new ConcurrentHashMap<>();

    /** A command, or a condition or an operation of a transaction. */
    private static final class Command {
        long id;
        String op;
        String client = "";
        long timeoutMs;
        List<String> endpoints;
        String tlsDirectory;
        String handle = "";
        String key = "";
        String value = "";
        String holder;
        String session;
        long ifVersion;
        boolean ifAbsent;
        long token;
        long ttlMs;
        int permits;
        boolean isPrefix;
        boolean isShared;
        boolean waits;
        List<Command> conditions = List.of();
        List<Command> operations = List.of();
    }

    private Adapter() {
    }

    /** Serves the commands on stdin. */
    public static void main(String[] arguments) throws IOException {
        Adapter adapter = new Adapter();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            Command command = JSON.fromJson(line, Command.class);
            CompletableFuture.completedFuture(command).thenCompose(adapter::execute).exceptionally(Adapter::describeFailure)
                    .thenAccept(reply -> adapter.write(reply, Map.of("id", command.id)));
        }
    }

    private CompletableFuture<Map<String, Object>> execute(Command command) {
        if (command.op.equals("connect")) {
            Client.Builder builder = Client.builder(String.join(",", command.endpoints));
            clients.put(command.client, (command.tlsDirectory == null ? builder : builder.tlsDirectory(Path.of(command.tlsDirectory))).build());
            return CompletableFuture.completedFuture(EMPTY);
        }
        Client client = clients.get(command.client).withTimeout(Duration.ofMillis(command.timeoutMs));
        String key = command.key;
        String handle = command.handle;
        return switch (command.op) {
            case "close" -> CompletableFuture.runAsync(client::close).thenApply(done -> EMPTY);
            case "get" -> client.get(key).thenApply(entry -> entry.isEmpty() ? NOT_FOUND : Map.of("record", describeEntry(entry.get())));
            case "put" -> client.put(key, command.value, createWriteOptions(command)).thenApply(version -> Map.of("version", version));
            case "delete" -> client.delete(key, createWriteOptions(command))
                    .thenApply(version -> version.isEmpty() ? NOT_FOUND : Map.of("version", version.getAsLong()));
            case "transaction" -> client.commit(createTransaction(command))
                    .thenApply(result -> Map.of("version", result.version(), "records", describeEntries(result.entries())));
            case "list" -> client.list(key).thenApply(listing -> Map.of("records", describeEntries(listing.entries())));
            case "watch" -> client.watch(key, command.isPrefix ? WatchOptions.defaults().asPrefix() : WatchOptions.defaults())
                    .thenApply(watcher -> addWatcher(handle, watcher));
            case "unwatch" -> CompletableFuture.runAsync(watchers.remove(handle)::close).thenApply(done -> EMPTY);
            case "acquire" -> (command.waits ? client.lock(key, createLeaseOptions(command)) : client.tryLock(key, createLeaseOptions(command)))
                    .thenApply(lease -> addLease(handle, lease));
            case "claim" -> client.claim(key, createLeaseOptions(command)).thenApply(lease -> addLease(handle, lease));
            case "open_session" -> client.openSession(key, createLeaseOptions(command)).thenApply(session -> {
                sessions.put(handle, session);
                return trackHandle(handle, session.getToken(), session.whenEnded());
            });
            case "check" -> CompletableFuture.completedFuture(checkHandle(handle));
            case "release" -> limit(leases.containsKey(handle) ? leases.get(handle).release() : sessions.get(handle).release(), command);
            case "transfer" -> limit(leases.get(handle).transfer(command.holder), command);
            default -> throw new IllegalArgumentException("unknown op " + command.op);
        };
    }

    private static CompletableFuture<Map<String, Object>> limit(CompletableFuture<Void> future, Command command) {
        return future.orTimeout(command.timeoutMs, TimeUnit.MILLISECONDS).thenApply(done -> EMPTY);
    }

    private Map<String, Object> checkHandle(String handle) {
        Duration remaining = leases.containsKey(handle) ? leases.get(handle).getRemainingTime() : sessions.get(handle).getRemainingTime();
        return remaining.isZero() ? Map.of("error", "lease_lost") : Map.of("remaining_ms", remaining.toMillis());
    }

    private Map<String, Object> addLease(String handle, Lease lease) {
        leases.put(handle, lease);
        return trackHandle(handle, lease.getToken(), lease.whenEnded());
    }

    private Map<String, Object> trackHandle(String handle, long token, CompletableFuture<EpochKvException> ending) {
        ending.thenAccept(cause -> write(Map.of("error", "lease_lost", "message", cause.getMessage()), Map.of("event", "end", "handle", handle)));
        return Map.of("token", token);
    }

    private Map<String, Object> addWatcher(String handle, Watcher watcher) {
        watchers.put(handle, watcher);
        reportEvents(handle, watcher);
        return EMPTY;
    }

    private void reportEvents(String handle, Watcher watcher) {
        watcher.next().whenCompleteAsync((events, failure) -> {
            if (failure != null) {
                write(describeFailure(failure), Map.of("event", "end", "handle", handle));
                return;
            }
            events.forEach(event -> write(Map.of("type", event.type().name().toLowerCase(Locale.ROOT), "record", describeEntry(event.entry())),
                    Map.of("event", "change", "handle", handle)));
            reportEvents(handle, watcher);
        });
    }

    private WriteOptions createWriteOptions(Command command) {
        WriteOptions options = WriteOptions.defaults();
        options = command.ifVersion == 0 ? options : options.ifVersion(command.ifVersion);
        options = command.ifAbsent ? options.ifAbsent() : options;
        options = command.token == 0 ? options : options.withToken(command.token);
        return command.session == null ? options : options.inSession(sessions.get(command.session));
    }

    private LeaseOptions createLeaseOptions(Command command) {
        LeaseOptions options = LeaseOptions.defaults().withValue(command.value).withMaxWait(Duration.ofMillis(command.timeoutMs));
        options = command.holder == null ? options : options.withHolder(command.holder);
        options = command.ttlMs == 0 ? options : options.withTtl(Duration.ofMillis(command.ttlMs));
        options = command.permits == 0 ? options : options.withPermits(command.permits);
        options = command.isShared ? options.asShared() : options;
        return command.session == null ? options : options.inSession(sessions.get(command.session));
    }

    private static Transaction createTransaction(Command command) {
        Transaction transaction = new Transaction();
        for (Command condition : command.conditions) {
            if (condition.ifAbsent) {
                transaction.ifAbsent(condition.key);
            } else if (condition.token != 0) {
                transaction.ifToken(condition.key, condition.token);
            } else {
                transaction.ifVersion(condition.key, condition.ifVersion);
            }
        }
        for (Command operation : command.operations) {
            switch (operation.op) {
                case "get" -> transaction.get(operation.key);
                case "put" -> transaction.put(operation.key, operation.value);
                default -> transaction.delete(operation.key);
            }
        }
        return transaction;
    }

    private static List<Map<String, Object>> describeEntries(List<Entry> entries) {
        return entries.stream().map(Adapter::describeEntry).toList();
    }

    private static Map<String, Object> describeEntry(Entry entry) {
        return Map.of("key", entry.getKey(), "value", entry.getText(), "version", entry.getVersion(), "token", entry.getToken(),
                "holder", entry.getHolder());
    }

    private static Map<String, Object> describeFailure(Throwable failure) {
        EpochKvException error = EpochKvException.findIn(failure).orElse(null);
        if (error == null) {
            return Map.of("error", failure.getCause() instanceof IllegalArgumentException ? "failed" : "unknown", "message", failure.toString());
        }
        String name = switch (error.getCode()) {
            case UNKNOWN, NOT_FOUND, CONDITION_FAILED, LEASE_HELD, LEASE_LOST, HISTORY_LOST -> error.getCode().name().toLowerCase(Locale.ROOT);
            case LEASE_UNCONFIRMED, LEASE_RELEASED -> "lease_lost";
            default -> "failed";
        };
        return Map.of("error", error.getFailedCondition().isPresent() ? "condition_failed" : name, "message", error.getMessage(),
                "failed_condition", error.getFailedCondition().orElse(0));
    }

    private void write(Map<String, Object> fields, Map<String, Object> header) {
        Map<String, Object> message = new HashMap<>(fields);
        message.putAll(header);
        output.println(JSON.toJson(message));
    }
}
