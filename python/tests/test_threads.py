import subprocess
import sys
import threading

from cluster import TIMEOUT_SECONDS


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


def test_watches_need_no_new_thread(client, key, monkeypatch):
    def reject_start(_thread):
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(threading.Thread, "start", reject_start)
    assert next(client.observe_leader(key)) is None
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
import _thread, os, signal, sys, time, epochkv

client, key = epochkv.Client(sys.argv[1], timeout=30), sys.argv[2]
lease, watch = client.acquire_lease(key, ttl=3), client.watch(key + "child")
_thread.start_new_thread(signal.pause, ())  # Like a thread of a C library, it is unknown to the threading module.
if sys.argv[3] == "closed":
    client.close()
if os.fork() == 0:
    signal.alarm(30)
    print(lease.is_held(), epochkv.Client(sys.argv[1]).get(key).token == lease.token)
    for call in (lambda: client.put(key + "child", b"child"), lambda: next(watch), lease.release):
        try:
            call()
            print("done")
        except epochkv.ClosedError:
            print("closed")
    client.close()
    sys.exit(0)
print(os.wait()[1])
if sys.argv[3] == "open":
    print(next(watch).entry.value, client.put(key + "child", b"") == next(watch).entry.version)
    print(lease.wait_until_ended(3.5))
"""


def test_forked_child_uses_the_client_and_leaves_the_parent_working(cluster, key):
    output = run_script(CLIENT_AFTER_FORK, cluster.endpoints[0], key, "open")
    assert output == "False True\ndone\nclosed\nclosed\n0\nb'child' True\nFalse\n"


def test_child_can_create_a_client_after_the_parent_has_closed_its_own(cluster, key):
    output = run_script(CLIENT_AFTER_FORK, cluster.endpoints[0], key, "closed")
    assert output == "False True\nclosed\nclosed\nclosed\n0\n"


def test_large_values_and_waits_end_no_lease(client, executor, key):
    def write_values(index):
        while not end.wait(0.1):
            client.put(f"{key}{index}", bytes(1 << 20))
            client.get(f"{key}{index}")

    lease, end = client.acquire_lease(key, ttl=4), threading.Event()
    watches = [client.watch(f"{key}idle{index}") for index in range(300)]
    writers = [executor.submit(write_values, index) for index in range(4)]
    try:
        assert not lease.wait_until_ended(4.5)
    finally:
        end.set()
    assert [writer.result() for writer in writers] == [None] * len(writers)
    assert client.put(f"{key}idle0", b"") == next(watches[0]).entry.version


def test_blocked_renewals_delay_no_other_renewal(proxied_client, proxy, executor, key):
    list(executor.map(lambda index: proxied_client.acquire_lease(f"{key}{index}", ttl=8), range(150)))
    proxy.default_fault = lambda attempt: attempt.forward() if attempt.request.key == key.encode() else None
    assert not proxied_client.acquire_lease(key, ttl=3).wait_until_ended(4)


def test_leases_share_renewal_times(client, executor, key):
    leases = executor.map(lambda index: client.acquire_lease(f"{key}{index}", ttl=3000), range(50))
    assert 1 <= len({round(lease._lease._renewal_time, 3) for lease in leases}) <= 4


LOCK_AFTER_INTERRUPT = """
import contextlib, signal, sys, epochkv

client, key = epochkv.Client(sys.argv[1]), sys.argv[2]
signal.signal(signal.SIGALRM, signal.default_int_handler)
with client.lock(key, ttl=3600), contextlib.suppress(KeyboardInterrupt):
    signal.alarm(1)
    client.lock(key, ttl=3600)
client.acquire_lease(key)
print(len(client.get_lease_history(key).leases))
"""


def test_interrupted_lock_leaves_no_waiter(cluster, key):
    assert run_script(LOCK_AFTER_INTERRUPT, cluster.endpoints[0], key) == "2\n"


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


FINALIZER_ON_THE_LOOP = """
import gc, sys, epochkv

class Owner:
    def __del__(self):
        self.lease.release()
        self.client.close()

gc.disable()
client, key, owner = epochkv.Client(sys.argv[1]), sys.argv[2], Owner()
owner.client, owner.lease, owner.cycle = epochkv.Client(sys.argv[1]), client.lock(key, ttl=3600), owner
del owner
client._core.loop.call_soon(gc.collect)
print(client.lock(key).is_held())
"""


def test_finalizer_on_the_loop_blocks_nothing(cluster, key):
    assert run_script(FINALIZER_ON_THE_LOOP, cluster.endpoints[0], key) == "True\n"


USE_IN_FINALIZER = """
import sys, epochkv

class Worker:
    def __init__(self):
        self.client = epochkv.Client(sys.argv[1])
        self.lease, self.watch = self.client.lock(sys.argv[2]), self.client.watch(sys.argv[2])
        self.cache = self.client.cache_prefix(sys.argv[2])

    def __del__(self):
        for call in (lambda: self.client.get("a"), lambda: self.lease.add_loss_callback(print)):
            try:
                call()
            except epochkv.ClosedError:
                print("closed")
        with self.client, self.lease, self.watch, self.cache:
            pass
        print("finalized", flush=True)

worker = Worker()
"""


def test_program_exits_if_a_finalizer_uses_the_client(cluster, key):
    assert run_script(USE_IN_FINALIZER, cluster.endpoints[0], key) == "closed\nclosed\nfinalized\n"


FORK_DURING_FIRST_CALL = """
import asyncio, os, signal, sys, threading, epochkv

get_running_loop, is_in_call, has_forked = asyncio.get_running_loop, threading.Event(), threading.Event()

def get_loop_slowly():
    if sys._getframe(1).f_code.co_name == "loop":
        asyncio.get_running_loop = get_running_loop
        is_in_call.set()
        has_forked.wait(20)
    return get_running_loop()

asyncio.get_running_loop = get_loop_slowly
threading.Thread(target=epochkv.Client(sys.argv[1]).get, args=["a"], daemon=True).start()
is_in_call.wait(20)
if os.fork() == 0:
    signal.alarm(int(sys.argv[2]))
    epochkv.Client(sys.argv[1]).get("a")
    os._exit(0)
has_forked.set()
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_child_that_is_forked_during_a_first_call_can_call(cluster):
    assert run_script(FORK_DURING_FIRST_CALL, cluster.endpoints[0], str(TIMEOUT_SECONDS // 2)) == "0\n"
