package gateway

import (
	"errors"
	"strings"
	"testing"
)

func TestProbesLeaveTheResponseIntact(t *testing.T) {
	const response = "HTTP/1.1 200 OK\r\n"
	var output strings.Builder
	p := &httpProber{output: &output}
	for range len(responsePrefix) {
		if err := p.sendProbe(); err != nil {
			t.Fatal(err)
		}
	}
	excessErr := p.sendProbe()
	if _, err := p.writeResponse([]byte(response)); err != nil {
		t.Fatal(err)
	}
	if lateErr := p.sendProbe(); !errors.Is(excessErr, errUnconfirmedCaller) || !errors.Is(lateErr, errUnconfirmedCaller) || output.String() != response {
		t.Errorf("excessErr %v, lateErr %v, output %q, expected %v twice and %q", excessErr, lateErr, output.String(), errUnconfirmedCaller, response)
	}
}
