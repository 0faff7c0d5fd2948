package daemon

import (
	"errors"

	"github.com/prometheus/procfs"
)

// countDroppedDatagrams implements node.Config.CountDroppedDatagrams, for all sockets of the network namespace.
func countDroppedDatagrams() (uint64, error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	ipv4, ipv4Err := process.Snmp()
	ipv6, ipv6Err := process.Snmp6()
	var count uint64
	for _, counter := range []*float64{ipv4.Udp.RcvbufErrors, ipv6.Udp6.RcvbufErrors} {
		if counter != nil {
			count += uint64(*counter)
		}
	}
	return count, errors.Join(ipv4Err, ipv6Err)
}
