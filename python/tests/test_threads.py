import subprocess
import sys
import threading

import pytest

import epochkv
from cluster import TIMEOUT_SECONDS, wait_until
from epochkv import _renewer
from known_issues import KnownIssueError, expected_failure


def run_script(source, *arguments):
    command = [sys.executable, "-c", source, *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS, check=True).stdout


def test_lease_is_renewed_and_its_loss_signalled_while_no_thread_can_start(client, other_client, key, monkeypatch):
    def reject_start(_thread):
        raise RuntimeError("can't start new thread")

    lease, lost = client.acquire_lease(key, ttl=3), threading.Event()
    lease.add_loss_callback(lost.set)
    monkeypatch.setattr(threading.Thread, "start", reject_start)
    assert not lease.wait_until_ended(lease.ttl + 0.5)
    other_client.revoke_lease(key)
    assert lost.wait(TIMEOUT_SECONDS)


def test_watch_works_after_a_thread_could_not_start(client, key, monkeypatch):
    def reject_start(_thread):
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", reject_start)
    with pytest.raises(RuntimeError):
        next(client.observe_leader(key))
    monkeypatch.undo()
    with client.watch(key) as watch:
        assert client.put(key, b"") == next(watch).entry.version


CALLBACK_AFTER_MAIN_THREAD = """
import sys, threading, time, epochkv

def print_thread_name():
    time.sleep(0.2)
    print(threading.current_thread().name)

def revoke_lease():
    threading.main_thread().join()
    client.revoke_lease(sys.argv[2])

client = epochkv.Client(sys.argv[1])
client.acquire_lease(sys.argv[2]).add_loss_callback(print_thread_name)
threading.Thread(target=revoke_lease).start()
"""


def test_callback_has_its_own_thread_after_the_main_thread_returns(cluster, key):
    assert run_script(CALLBACK_AFTER_MAIN_THREAD, cluster.endpoints[0], key) == "epochkv-callbacks\n"


CLIENT_AFTER_FORK = """
import os, signal, sys, epochkv

client = epochkv.Client(sys.argv[1], timeout=30)
client.get("key")
if os.fork() == 0:
    signal.alarm(30)
    for call in (lambda: epochkv.Client(sys.argv[1]).get("key"), lambda: client.get("key")):
        try:
            call()
        except epochkv.ClosedError as error:
            print("spawn" in str(error), flush=True)
    client.close()
    os._exit(0)
print(os.wait()[1], client.get("key"))
"""


def test_forked_child_of_a_client_gets_an_error(cluster):
    assert run_script(CLIENT_AFTER_FORK, cluster.endpoints[0]) == "True\nTrue\n0 None\n"


CLIENT_AFTER_CLOSE_AND_FORK = """
import os, signal, sys, epochkv

with epochkv.Client(sys.argv[1], timeout=30) as client:
    client.get("key")
epochkv._process._SHUTDOWN_TIMEOUT_SECONDS = 20  # A busy machine can delay gRPC's threads.
if os.fork() == 0:
    signal.alarm(30)
    print(epochkv.Client(sys.argv[1]).get("key"), flush=True)
    os._exit(0)
print(os.wait()[1])
"""


def test_child_can_create_a_client_after_the_parent_has_closed_its_own(cluster):
    assert run_script(CLIENT_AFTER_CLOSE_AND_FORK, cluster.endpoints[0]) == "None\n0\n"


@expected_failure()
def test_unrelated_native_thread_does_not_prevent_a_client_after_a_fork(cluster):
    # Like a thread of a C library, this one is unknown to the threading module.
    start_thread = "import _thread; _thread.start_new_thread(signal.pause, ())\n"
    script = CLIENT_AFTER_CLOSE_AND_FORK.replace("if os.fork()", start_thread + "if os.fork()").replace("= 20", "= 2")
    if (output := run_script(script, cluster.endpoints[0])) != "None\n0\n":
        raise KnownIssueError(f"output {output!r}, expected the child's result and exit status 0")


def test_renewals_share_no_connection_with_waits_or_values(proxied_client, proxy, key):
    with epochkv.Client(proxy.address) as other_client, proxied_client.watch(key):
        proxied_client.acquire_lease(key).set_value(b"")
        proxied_client.put(key + "plain", b"")
        other_client.get(key)
        peers = [proxy.peers_by_method[method] for method in ("RenewLease", "Watch", "Put", "Get")]
    assert len(set(peers)) == len(peers)


@pytest.fixture
def blocked_batches(monkeypatch):
    """Lists the batches of renewals, each of which blocks its thread until the test ends."""
    batches, test_end = [], threading.Event()

    def block_batch(_self, batch, _route):
        batches.append(batch)
        test_end.wait()

    monkeypatch.setattr(_renewer.Renewer, "_send_batch", block_batch)
    yield batches
    test_end.set()


def test_blocked_batches_delay_no_other_batch(client, executor, key, blocked_batches, monkeypatch):
    monkeypatch.setattr(_renewer, "_MAX_BATCH_SIZE", 1)
    monkeypatch.setattr(_renewer, "_RENEWALS_PER_TTL", 3600)
    leases = list(executor.map(lambda index: client.acquire_lease(f"{key}{index}", ttl=3600), range(150)))
    wait_until(lambda: len(blocked_batches) == len(leases))


def test_leases_with_different_ttls_share_renewal_times(client, executor, key):
    list(executor.map(lambda index: client.acquire_lease(f"{key}{index}", ttl=3000 + index), range(50)))
    assert 1 <= len({timer.boot_time for timer in client._renewer._timers if timer.is_renewal}) <= 2


WATCH_AFTER_INTERRUPT = """
import contextlib, signal, sys, threading, epochkv

client = epochkv.Client(sys.argv[1])
watch = client.watch(sys.argv[2])
signal.signal(signal.SIGALRM, signal.default_int_handler)
with contextlib.suppress(KeyboardInterrupt):
    signal.alarm(1)
    next(watch)
threading.Timer(0.5, client.put, (sys.argv[2], b"value")).start()
print(next(watch).entry.value)
"""


def test_watch_continues_after_an_interrupted_next(cluster, key):
    assert run_script(WATCH_AFTER_INTERRUPT, cluster.endpoints[0], key) == "b'value'\n"


NEW_WATCH_AFTER_INTERRUPTED_UNLOCK = """
import concurrent.futures, os, sys, threading, epochkv

def interrupt_unlock(frame, _event, _argument):
    # CPython can run a signal handler at the entry of any Python function. _next is grpcio's.
    if frame.f_code is threading.Condition.__exit__.__code__ and frame.f_back.f_code.co_name == "_next":
        raise KeyboardInterrupt

def receive_from_new_watch():
    with client.watch(key) as new_watch:
        client.put(key, b"second")
        return next(new_watch).entry.value

client, key = epochkv.Client(sys.argv[1], timeout=30), sys.argv[2]
watch = client.watch(key)
client.put(key, b"first")
sys.settrace(interrupt_unlock)
try:
    next(watch)
except KeyboardInterrupt:
    print("interrupted")
sys.settrace(None)
future = concurrent.futures.ThreadPoolExecutor().submit(receive_from_new_watch)
concurrent.futures.wait([future], timeout=3)
print(future.result() if future.done() else "blocked", flush=True)
os._exit(0)  # A normal exit would join the blocked thread.
"""


@expected_failure()
def test_interrupted_next_blocks_no_other_watch(cluster, key):
    output = run_script(NEW_WATCH_AFTER_INTERRUPTED_UNLOCK, cluster.endpoints[0], key)
    if output == "interrupted\nblocked\n":
        raise KnownIssueError("a new watch is blocked for 3 s after an interrupted next, expected its event")
    assert output == "interrupted\nb'second'\n"
