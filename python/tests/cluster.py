"""A cluster of real processes. EPOCHKV_BINARY names the server binary; the default is epochkv on the PATH."""

import contextlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path

BINARY = os.environ.get("EPOCHKV_BINARY", "epochkv")
TIMEOUT_SECONDS = 60


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"{predicate} is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        threads = Path(f"/proc/{process_id}/task")
        wait_until(lambda: all("State:\tT" in path.read_text() for path in threads.glob("*/status")))
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@contextlib.contextmanager
def kill_process(process_id):
    os.kill(process_id, signal.SIGKILL)
    yield


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


class Cluster:
    def __init__(self, manifest):
        self.nodes = [process for process in manifest["processes"] if process["role"] == "node"]
        self.native_endpoints = ",".join(manifest["endpoints"])

    @property
    def endpoints(self):
        """The HTTP addresses, which programs for the package of 0.3.0 have."""
        return [node["http_address"] for node in self.nodes]

    def run_command(self, *arguments):
        return subprocess.check_output([BINARY, *arguments, "--endpoints", self.native_endpoints])

    def locate_key(self, key):
        return json.loads(self.run_command("partition", "locate", key, "-o", "json"))

    def move_owner_first(self, key):
        """Makes the owner of key the first endpoint, and returns its process ID."""
        owner = self.locate_key(key)["owner"]
        self.nodes.sort(key=lambda node: node["id"] != owner)
        return self.nodes[0]["pid"]


@contextlib.contextmanager
def start_cluster(directory, *flags):
    environment = {**os.environ, "EPOCHKV_MARKER_DIR": str(directory / "markers")}
    command = [BINARY, "dev", "--base-port", "0", "--controllers", "1", "--data-dir", directory / "data", *flags]
    with start_process(*command, env=environment) as process:
        assert any(line.startswith("ready") for line in process.stdout), f"{command} exited before it was ready"
        yield Cluster(json.loads((directory / "data/cluster.json").read_text()))


def is_listening(address):
    with contextlib.suppress(OSError), socket.create_connection(address.split(":")):
        return True
    return False


def iterate_free_addresses():
    """Avoids the ephemeral ports and those of `epochkv dev`, which another test could take before a server listens."""
    for port in random.sample(range(32000, 32768), 100):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield f"127.0.0.1:{port}"


@contextlib.contextmanager
def start_successor(directory, backup_path):
    """Yields a cluster that has been restored from backup_path, which `epochkv dev` cannot create."""
    controller, *nodes = itertools.islice(iterate_free_addresses(), 4)
    commands = [["controller", "--id", "c1", "--listen", controller, "--peers", f"c1={controller}"]]
    for index, address in enumerate(nodes):
        commands.append(
            ["node", "--id", f"n{index}", "--listen", address, "--rack", f"r{index}", "--controllers", controller]
        )
    environment = {**os.environ, "EPOCHKV_MARKER_DIR": str(directory / "markers")}
    with contextlib.ExitStack() as stack:
        for command in commands:
            flags = ["--data-dir", directory / command[2], "--http-listen", "127.0.0.1:0", "--unsafe-volatile-storage"]
            process = stack.enter_context(start_process(BINARY, *command, *flags, env=environment))
            stack.callback(process.kill)
        wait_until(lambda: all(map(is_listening, (controller, *nodes))))
        cluster = Cluster({"processes": [], "endpoints": nodes})
        subprocess.run([BINARY, "bootstrap", "--controllers", controller, "--await-restore"], check=True)
        cluster.run_command("restore", backup_path, "--lease-delay", "0s", "--timeout", f"{TIMEOUT_SECONDS}s")
        yield cluster
