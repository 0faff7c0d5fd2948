#!/usr/bin/env bash
# Counts with conditional writes, with grpcurl (through reflection) and jq. The arguments are the nodes' HTTP addresses.
set -euo pipefail
addresses=("${@:-127.0.0.1:7403}")

# send_put JSON prints the answer. The attempts share an idempotency key, so the write applies at most once.
send_put() {
	local request attempt
	request=$(jq --arg key "$$-$EPOCHREALTIME" '.idempotency_key = $key' <<<"$1")
	for attempt in {0..9}; do
		grpcurl -plaintext -max-time 3 -d "$request" "${addresses[attempt % ${#addresses[@]}]}" epochkv.v1.Store/Put && return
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
