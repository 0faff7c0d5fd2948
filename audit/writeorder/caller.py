"""Reads one write as JSON from each line, sends it with the Python package, and prints its outcome."""

import json
import sys
from typing import Any

import epochkv

client = epochkv.Client(sys.argv[1], timeout=float(sys.argv[2]), endpoints_only=True)
leases: dict[str, epochkv.Lease] = {}


def execute_write(write: dict[str, Any]) -> None:
    key, value, keyed = write["Key"], write["Value"].encode(), {"idempotency_key": write["IdempotencyKey"] or None}
    transaction = epochkv.Transaction()
    match write["Kind"]:
        case "put" | "create":
            client.put(key, value, if_absent=write["Kind"] == "create", **keyed)
        case "swap":
            client.put(key, value, if_version=write["Version"], **keyed)
        case "put-with-token":
            client.put(key, value, token=write["Token"], **keyed)
        case "delete":
            client.delete(key, **keyed)
        case "commit":
            client.commit(transaction.put(key, value), **keyed)
        case "commit-delete":
            client.commit(transaction.delete(key), **keyed)
        case "commit-fenced":
            client.commit(transaction.if_fence(key, "scheduler", write["Token"]).put(key, value), **keyed)
        case "reset-fence":
            client.reset_fence(key)
        case "delete-prefix":
            client.delete_prefix(key)
        case "acquire":
            # The event of a background renewal would repeat the value of the last write.
            leases[key] = client.acquire_lease(key, holder="caller", ttl=7 * 24 * 3600)
        case "revoke":
            client.revoke_lease(key)
        case "revoke-holder":
            client.revoke_leases("caller", prefix=key)
        case _:
            leases[key].set_value(value)


for line in sys.stdin:
    try:
        execute_write(json.loads(line))
        print("applied")
    except epochkv.OutcomeUnknownError:
        print("unknown")
    except (epochkv.ConditionFailedError, epochkv.NotFoundError):
        print("failed")
    except epochkv.Error:
        print("rejected")
