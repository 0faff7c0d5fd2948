# The parts of bench/run that --stall-ms uses.

# stall_process PID PERCENT stops PID for PERCENT of the time. Each stop and each gap lasts 0.5 to 1.5 times its mean.
stall_process() {
	local stop_us=$((1000 * stall_ms)) timer
	local gap_us=$((stop_us * (100 - $2) / $2))
	# A read that times out starts no process, which would take as long as a short stop.
	exec {timer}<> <(:)
	wait_about() {
		local duration_us=$(($1 / 2 + $1 * RANDOM / 32768)) duration
		printf -v duration %d.%06d $((duration_us / 1000000)) $((duration_us % 1000000))
		read -rt "$duration" -u "$timer" || true
	}
	while wait_about "$gap_us" && kill -STOP "$1"; do
		wait_about "$stop_us"
		kill -CONT "$1"
	done
}

# start_stalls GENERATOR_PID starts them stall_delay seconds after the generator's set-up.
start_stalls() {
	local index percent percents
	IFS=, read -ra percents <<<"$stall_percents"
	wait_for_load "$1"
	sleep "$stall_delay"
	for index in "${!server_ids[@]}"; do
		percent=${percents[index]:-${percents[-1]}}
		((percent > 0)) || continue
		stall_process "${server_ids[index]}" "$percent" 2>/dev/null &
		# wait_for_generator expects the generator last.
		process_ids=($! "${process_ids[@]}")
	done
}

# print_relief prints the p99 of the reads in each interval, and the controller's decisions on slow nodes.
print_relief() {
	echo "  read p99 by interval:$(grep -o '"read_p99_ms":[0-9.]*' "$result_file" | awk -F: 'NR > 1 { printf " %.0f", $2 }')"
	grep -hE 'node is (slow|saturated|no longer slow)' "$cluster_directory"/controller*.log | sed 's/^/  /' || true
}
