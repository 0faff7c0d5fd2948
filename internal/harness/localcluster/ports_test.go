package localcluster

import "testing"

func TestPortsWithoutAListenerStayReservedUntilStop(t *testing.T) {
	first := &Cluster{layout: Layout{NodeCount: 3, ControllerCount: 3}}
	if err := first.choosePorts(); err != nil {
		t.Fatal(err)
	}
	second := &Cluster{layout: first.layout}
	defer second.releasePorts()
	if second.reservePorts() == nil {
		t.Errorf("two clusters have base port %d", first.layout.BasePort)
	}
	if err := first.Stop(); err != nil {
		t.Fatal(err)
	}
	if err := second.reservePorts(); err != nil {
		t.Errorf("reservePorts after Stop: %v", err)
	}
}
