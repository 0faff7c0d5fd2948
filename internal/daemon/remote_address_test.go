package daemon

import "testing"

func TestRemoteAddressNeedsAValidPort(t *testing.T) {
	for address, isValid := range map[string]bool{
		"n1.test:7401": true, "n1.test:https": true, "n1.test:7401\r": false, "n1.test:65536": false, "n1.test:0": false, "n1.test:": false,
	} {
		if err := checkRemoteAddress("--advertise", address); (err == nil) != isValid {
			t.Errorf("checkRemoteAddress(%q): error %v, expected valid=%v", address, err, isValid)
		}
	}
}
