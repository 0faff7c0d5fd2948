package io.github.epochkv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster of real processes with TLS. EPOCHKV_BINARY names the server binary; the default is epochkv on the PATH. */
final class Cluster {
    private static final String BINARY = Objects.requireNonNullElse(System.getenv("EPOCHKV_BINARY"), "epochkv");

    final Path authorityDirectory;
    final Path adminDirectory;
    final String endpoints;
    private final Process process;
    private final List<JsonObject> nodes;

    Cluster(Path directory) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(BINARY, "dev", "--tls", "--base-port", "0", "--controllers", "1", "--data-dir",
                directory.resolve("data").toString()).redirectErrorStream(true);
        builder.environment().put("EPOCHKV_MARKER_DIR", directory.resolve("markers").toString());
        process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        assertTrue(process.inputReader(UTF_8).lines().anyMatch(line -> line.startsWith("ready")), "the cluster has exited before it was ready");
        authorityDirectory = directory.resolve("data/tls/ca");
        adminDirectory = directory.resolve("data/tls/admin");
        nodes = JsonParser.parseString(Files.readString(directory.resolve("data/cluster.json"))).getAsJsonObject().getAsJsonArray("processes")
                .asList().stream().map(JsonElement::getAsJsonObject).filter(node -> node.get("role").getAsString().equals("node")).toList();
        endpoints = nodes.stream().map(node -> node.get("address").getAsString()).collect(Collectors.joining(","));
    }

    void stop() throws InterruptedException {
        process.toHandle().destroy();
        process.waitFor();
    }

    Client.Builder createBuilder() {
        return Client.builder(endpoints).tlsDirectory(adminDirectory);
    }

    /** Runs a command of epochkv as the administrator, and returns its output. */
    String runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(0, List.of(BINARY, "--endpoints", endpoints, "--tls-dir", adminDirectory.toString()));
        return runProcess(command);
    }

    String findOwnerAddress(String key) throws IOException, InterruptedException {
        JsonElement owner = JsonParser.parseString(runCommand("partition", "locate", key, "-o", "json")).getAsJsonObject().get("owner");
        return nodes.stream().filter(node -> node.get("id").equals(owner)).findFirst().orElseThrow().get("address").getAsString();
    }

    /** Sends the signal with name to all nodes. */
    void signalNodes(String name) throws IOException, InterruptedException {
        for (JsonObject node : nodes) {
            runProcess(List.of("sh", "-c", "kill -" + name + " " + node.get("pid")));
        }
    }

    /** Returns a new key that is also a tag. */
    static String createKey() {
        return "{" + UUID.randomUUID() + "}";
    }

    static EpochKvException assertFails(ErrorCode expectedCode, CompletableFuture<?> future) {
        EpochKvException error = EpochKvException.findIn(assertThrows(CompletionException.class, future::join)).orElseThrow();
        assertEquals(expectedCode, error.getCode(), error.getMessage());
        return error;
    }

    /** The test's timeout bounds the wait. */
    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }

    static <T> T callOnLoop(Client client, Supplier<T> function) {
        return CompletableFuture.supplyAsync(function, client.engine.loop::execute).join();
    }

    /** Returns the output of program in a JVM whose resolver knows only localhost, at an address without a node. */
    static String runWithOwnHostsFile(Class<?> program, Path directory, String... arguments) throws IOException, InterruptedException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), formatHostsFile("127.0.0.2"));
        List<String> command = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Djdk.net.hosts.file=" + hostsFile, "-cp", System.getProperty("java.class.path"), program.getName()));
        command.addAll(List.of(arguments));
        Process child = new ProcessBuilder(command).redirectError(directory.resolve("errors").toFile()).start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8).strip();
        assertEquals(0, child.waitFor(), Files.readString(directory.resolve("errors")));
        return output;
    }

    /** Names localhost in upper and lower case, which the JDK's reader of the file distinguishes, unlike a resolver. */
    static String formatHostsFile(String address) {
        return address + IntStream.range(0, 64).mapToObj(variant -> " " + HostNames.varyCase("localhost", variant)).collect(Collectors.joining());
    }

    private static String runProcess(List<String> command) throws IOException, InterruptedException {
        Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, child.waitFor(), command + ": " + output);
        return output;
    }
}
