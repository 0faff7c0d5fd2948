#!/usr/bin/env bash
# Counts with conditional writes, with grpcurl (through reflection) and jq. The arguments are the nodes' HTTP addresses.
set -euo pipefail
addresses=("${@:-127.0.0.1:7403}")

# call_store ATTEMPT METHOD JSON prints the answer of the node that ATTEMPT selects.
call_store() { grpcurl -plaintext -max-time 3 -d "$3" "${addresses[$1 % ${#addresses[@]}]}" "epochkv.v1.Store/$2"; }

# send_put JSON prints the answer. The attempts share an idempotency key, so the write applies at most once.
send_put() {
	local request attempt permit
	request=$(jq --arg key "$$-$EPOCHREALTIME" '.idempotency_key = $key' <<<"$1")
	for attempt in {0..9}; do
		# A write without a version condition needs a permit.
		if [[ $request != *if_version* ]]; then
			permit=$(call_store "$attempt" GetPermit "$(jq '{key}' <<<"$request")") || continue
			request=$(jq ". + $permit" <<<"$request")
		fi
		call_store "$attempt" Put "$request" && return
	done
	return 1
}

condition='"if_absent": true'
for step in {1..20}; do
	sleep 0.1 # The work.
	entry=$(send_put '{"key": "{grpcurl}/progress", "value": "'"$(printf %s "$step" | base64)"'", '"$condition"'}')
	condition='"if_version": '$(jq .version <<<"$entry")
	echo "step $step in epoch $(jq -r .epoch <<<"$entry")"
done
