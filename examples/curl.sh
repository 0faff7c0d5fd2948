#!/usr/bin/env bash
# Holds a lease and records progress under it, with curl and jq. The arguments are the nodes' HTTP addresses.
set -euo pipefail
addresses=("${@:-127.0.0.1:7403}")

# send_write PATH JSON prints the answer. The attempts share an idempotency key, so the write applies at most once.
# A write that needs a permit gets 428, whose body has one.
send_write() {
	local idempotency_key=$$-$EPOCHREALTIME attempt response permit=
	for attempt in {0..9}; do
		response=$(curl --silent --max-time 3 --write-out '%{http_code}' --header "Idempotency-Key: $idempotency_key" \
			--header "Epochkv-Permit: $permit" --json "$2" "http://${addresses[attempt % ${#addresses[@]}]}/v1/$1") || response=000
		case ${response: -3} in
		200) echo "${response%???}" && return ;;
		428) permit=$(jq -r '.error.permit // ""' <<<"${response%???}") ;;
		000 | 429 | 503 | 504) sleep 0.05 ;;
		*) echo "$1 failed: $response" >&2 && return 1 ;;
		esac
	done
	echo "the outcome of $1 is unknown: $response" >&2
	return 1
}

token=$(send_write lease/acquire '{"key": "{curl}/lease", "holder": "curl", "ttl_ms": 20000}' | jq .token)
lease='{"key": "{curl}/lease", "token": '$token'}'
for step in {1..20}; do
	sleep 0.1 # The work.
	send_write lease/renew "$lease" >/dev/null
	# The put applies only while the lease is held. Values in JSON are base64.
	put='{"key": "{curl}/progress", "value": "'$(printf %s "$step" | base64)'"}'
	epoch=$(send_write txn '{"conditions": ['"$lease"'], "operations": [{"put": '"$put"'}]}' | jq -r .epoch)
	echo "step $step in epoch $epoch"
done
send_write lease/release "$lease" >/dev/null
