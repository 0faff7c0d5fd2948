"""The adapter of docs/internals/conformance.md, on epochkv.aio."""

import asyncio
import json
import sys

import epochkv
from epochkv import aio

ERROR_NAMES = {
    epochkv.OutcomeUnknownError: "unknown",
    epochkv.NotFoundError: "not_found",
    epochkv.ConditionFailedError: "condition_failed",
    epochkv.LeaseHeldError: "lease_held",
    epochkv.LeaseLostError: "lease_lost",
    epochkv.HistoryLostError: "history_lost",
}

clients, handles, tasks = {}, {}, set()


def print_message(message):
    print(json.dumps(message), flush=True)


def describe_error(error):
    name = ERROR_NAMES.get(type(error), "failed")
    if name == "lease_lost" and error.current:
        name = "unknown"  # The call has written the lease, which has ended since.
    return {"error": name, "message": repr(error), "failed_condition": error.failed_condition or 0}


def describe_entry(entry):
    fields = {"key": entry.key, "version": entry.version, "token": entry.token, "holder": entry.holder}
    return fields | {"value": entry.value.decode()}


def start_task(coroutine):
    task = asyncio.create_task(coroutine)
    tasks.add(task)
    task.add_done_callback(tasks.discard)


def build_transaction(command):
    transaction = epochkv.Transaction()
    for condition in command.get("conditions") or []:
        if condition.get("if_version"):
            transaction.if_version(condition["key"], condition["if_version"])
        elif condition.get("token"):
            transaction.if_token(condition["key"], condition["token"])
        else:
            transaction.if_absent(condition["key"])
    for operation in command.get("operations") or []:
        values = [operation.get("value", "").encode()] if operation["op"] == "put" else []
        getattr(transaction, operation["op"])(operation["key"], *values)
    return transaction


async def report_changes(name, watch):
    try:
        async for event in watch:
            change = {"type": event.type.name.lower(), "record": describe_entry(event.entry)}
            print_message({"event": "change", "handle": name} | change)
    except epochkv.Error as error:
        print_message({"event": "end", "handle": name} | describe_error(error))


def keep_lease(name, lease):
    handles[name] = lease
    lease.add_loss_callback(lambda: print_message({"event": "end", "handle": name, "error": "lease_lost"}))
    return {"token": lease.token}


async def execute_command(command):
    if command["op"] == "connect":
        tls = epochkv.load_tls(command["tls_directory"]) if command.get("tls_directory") else None
        clients[command["client"]] = aio.Client(command["endpoints"], tls=tls)
        return {}
    timeout, name, key = command["timeout_ms"] / 1000, command.get("handle"), command.get("key", "")
    client, value = clients[command["client"]].with_timeout(timeout), command.get("value", "").encode()
    conditions = {"if_version": command.get("if_version") or None, "token": command.get("token") or None}
    session = handles.get(command.get("session"))
    lease_options = {"holder": command.get("holder"), "ttl": command.get("ttl_ms", 0) / 1000}
    match command["op"]:
        case "close":
            await client.close()
        case "get":
            entry = await client.get(key)
            return {"record": describe_entry(entry)} if entry else {"error": "not_found"}
        case "put":
            if_absent = command.get("if_absent", False)
            return {"version": await client.put(key, value, if_absent=if_absent, session=session, **conditions)}
        case "delete":
            return {"version": await client.delete(key, **conditions)}
        case "transaction":
            result = await client.commit(build_transaction(command))
            return {"version": result.version, "records": list(map(describe_entry, result.results))}
        case "list":
            return {"records": list(map(describe_entry, (await client.list_prefix(key)).entries))}
        case "watch":
            handles[name] = await client.watch(key, prefix=command.get("is_prefix", False))
            start_task(report_changes(name, handles[name]))
        case "unwatch":
            handles[name].close()
        case "acquire":
            lease_options |= {"value": value, "session": session, "permits": command.get("permits") or None}
            lease_options["shared"] = command.get("is_shared", False)
            if command.get("waits"):
                return keep_lease(name, await client.lock(key, timeout=timeout, **lease_options))
            return keep_lease(name, await client.acquire_lease(key, **lease_options))
        case "open_session":
            return keep_lease(name, await client.open_session(key, **lease_options))
        case "claim":
            return keep_lease(name, await client.claim(key, timeout=timeout, **lease_options))
        case "check":
            remaining = handles[name].get_remaining()
            return {"remaining_ms": int(remaining * 1000)} if remaining else {"error": "lease_lost"}
        case "release":
            await handles[name].release(timeout=timeout)
        case "transfer":
            await handles[name].transfer(command["holder"], timeout=timeout)
    return {}


async def answer_command(command):
    try:
        reply = await execute_command(command)
    except epochkv.Error as error:
        reply = describe_error(error)
    print_message({"id": command["id"]} | reply)


async def main():
    reader = asyncio.StreamReader(limit=16 << 20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    async for line in reader:
        start_task(answer_command(json.loads(line)))
    for client in clients.values():
        await client.close()


asyncio.run(main())
