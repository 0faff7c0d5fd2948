# The mode --worker-cost of bench/run, which sources this file.

# read_node_ticks prints the nodes' total CPU time, in clock ticks.
read_node_ticks() {
	local process_id
	for process_id in "${server_ids[@]}"; do
		cat "/proc/$process_id/stat"
	done | awk '{ total += $14 + $15 } END { print total }'
}

# read_memory prints the nodes' total RSS in KiB and their open files, and then the machine's KiB of kernel objects and
# socket buffers, and its open files.
read_memory() {
	local process_id rss_kib=0 files=()
	for process_id in "${server_ids[@]}"; do
		rss_kib=$((rss_kib + $(awk '/^VmRSS/ { print $2 }' "/proc/$process_id/status")))
		files+=("/proc/$process_id/fd"/*)
	done
	echo "$rss_kib ${#files[@]}" "$(awk -v page_kib=$(($(getconf PAGESIZE) >> 10)) '
		$1 == "SUnreclaim:" || $1 == "SReclaimable:" { kib += $2 }
		$1 == "TCP:" || $1 == "UDP:" { kib += $NF * page_kib }
		FILENAME ~ /file-nr/ { print kib, $1 }
	' /proc/meminfo /proc/net/sockstat /proc/sys/fs/file-nr)"
}

# measure_workers WORKER_COUNT LEASE_COUNT sets setup_ticks to the nodes' CPU time beyond an idle cluster's while the
# workers connect and acquire the leases, and memory to the output of read_memory before that and after two renewals of each lease.
measure_workers() {
	local idle_seconds=3 idle_ticks start_ticks start_time
	start_cluster
	start_ticks=$(read_node_ticks)
	sleep "$idle_seconds"
	idle_ticks=$(($(read_node_ticks) - start_ticks))
	memory=$(read_memory) start_ticks=$(read_node_ticks) start_time=${EPOCHREALTIME/[.,]/}
	result_file=$output_directory/$store-$1-workers.json
	# The long TTL keeps renewals out of the set-up.
	start_generator $(($2 / 10)) --workers "$1" --leases "$2" --schedulers 0 --read-share 0 --ttl 10m --warmup 0s --duration 22s
	wait_for_load "$generator_id"
	setup_ticks=$(($(read_node_ticks) - start_ticks - idle_ticks * (${EPOCHREALTIME/[.,]/} - start_time) / (idle_seconds * 1000000)))
	sleep 20
	memory+=" $(read_memory)"
	wait_for_generator "the run with $1 workers failed"
	stop_cluster
	(($(count_failures) == 0)) || fail "the run with $1 workers had $(count_failures) failures"
}

# run_worker_cost compares the workers with 16 clients that hold the same leases. The kernel does not attribute its
# memory to processes, so the nodes get the share that they have of the new open files.
run_worker_cost() {
	local lease_count=$((15 * mode_value)) reference_count=16 reference_memory
	measure_workers "$reference_count" "$lease_count"
	reference_memory=$memory
	measure_workers "$mode_value" "$lease_count"
	awk -v workers="$mode_value" -v added=$((mode_value - reference_count)) -v nodes="${#node_addresses[@]}" \
		-v ms=$((1000 * setup_ticks / $(getconf CLK_TCK))) -v steal="$(get_field steal_percent)" '{
			for (field = 1; field <= 4; field++) growth[field] = ($(field + 4) - $field) - ($(field + 12) - $(field + 8))
			rss = growth[1] / added / nodes
			kernel = growth[3] * growth[2] / growth[4] / added / nodes
			printf "result %.2f ms of server CPU time and %.1f connections for each new worker; steal time %s%%\n",
				ms / workers, growth[2] / added, steal
			printf "result %.1f KiB of a node for each worker: %.1f resident and %.1f in the kernel\n", rss + kernel, rss, kernel
		}' <<<"$memory $reference_memory"
}
