# The parts of bench/run that --kubernetes uses for epochkv.

get_etcd_address() { get_address $((12 + $1)); }

list_generator_endpoints() {
	if [[ $uses_etcd_api && $store == epochkv ]]; then
		join_with_commas "$(get_etcd_address 0)" "$(get_etcd_address 1)" "$(get_etcd_address 2)"
	else
		echo "$endpoints"
	fi
}

# create_namespace makes the first node its owner. The quota is that of etcd's side.
create_namespace() {
	local partition
	wait_until "$work_directory/epochkv" namespace create default --quota 8GiB --endpoints "$endpoints"
	partition=$("$work_directory/epochkv" partition locate '{default}' --endpoints "$endpoints" | awk 'NR == 2 { print $1 }')
	wait_until "$work_directory/epochkv" partition move "$partition" --to n0 --endpoints "$endpoints"
}
