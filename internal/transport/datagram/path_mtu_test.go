package datagram

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// readAtMTU reads valueBytes every 200 ms for duration, beside small reads, on a path that drops packets above mtuBytes.
// It returns the number of lost reads, and the size of the node's last full packet.
func (c *testCluster) readAtMTU(mtuBytes, valueBytes int, duration time.Duration) (lostCount, packetBytes int) {
	n := c.nodes[0]
	n.dropsPacket = func(packet []byte) bool {
		if kind(packet[0]) == kindResponses && len(packet) > valueBytes/16 {
			packetBytes = len(packet)
		}
		return len(packet) > mtuBytes
	}
	for end := c.now + duration; c.now < end; c.runFor(200 * time.Millisecond) {
		c.responses = nil
		c.send(n, newRead(valueBytes))
		lostCount += 1 - len(c.responses)
	}
	return lostCount, packetBytes
}

func (c *testCluster) countProbes() int {
	return len(slices.DeleteFunc(slices.Clone(c.sent), func(packet []byte) bool { return kind(packet[0]) != kindProbe }))
}

func TestPacketSizeFollowsThePathMTU(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, step := range []struct{ mtuBytes, expectedBytes, maxLostCount int }{
		{1472, 1472, 0}, {8972, MaxPacketBytes, 0}, {1422, 1400, 6}, {1252, minPacketBytes, 6}, {3872, 3800, 0},
	} {
		lostCount, packetBytes := c.readAtMTU(step.mtuBytes, 10_000, maxSearchInterval+time.Minute)
		if packetBytes != step.expectedBytes || lostCount > step.maxLostCount {
			t.Errorf("%+v: packets of %d bytes, and %d lost reads", step, packetBytes, lostCount)
		}
	}
}

func TestReadIsServedAfterThePathMTUHasFallen(t *testing.T) {
	for _, mtuBytes := range []int{1472, 8972} {
		c := newTestCluster(t, 1)
		c.readAtMTU(mtuBytes, 2000, 10*time.Second)
		if lostCount, _ := c.readAtMTU(1280, 2000, time.Minute); lostCount > 6 {
			t.Errorf("%d reads were lost after a fall from %d bytes, expected those of at most a second", lostCount, mtuBytes)
		}
	}
}

func TestRandomLossKeepsLargePacketsAndCausesFewProbes(t *testing.T) {
	const seconds = 100
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	c.readAtMTU(8972, 10_000, time.Second)
	n, smallCount := c.nodes[0], 0
	c.sent, n.dropsPacket = nil, func([]byte) bool { return random.IntN(10) == 0 }
	for range 20 * seconds {
		c.now += time.Second / 20
		if c.send(n, newRead(1000)); n.path.session.mtu.packetBytes != MaxPacketBytes {
			smallCount++
		}
	}
	if probeCount := c.countProbes(); smallCount > 0 || probeCount > seconds {
		t.Errorf("%d reads with a lower limit and %d probes, expected none and at most %d", smallCount, probeCount, seconds)
	}
}

func TestSessionWithSmallResponsesSendsNoProbe(t *testing.T) {
	c, random := newTestCluster(t, 1), rand.New(rand.NewPCG(1, 2))
	c.nodes[0].dropsPacket = func([]byte) bool { return random.IntN(10) == 0 }
	if c.runFor(time.Minute); c.countProbes() > 0 {
		t.Errorf("%d probes, expected none", c.countProbes())
	}
}

func TestSessionWithoutAPacketLimitKeepsTheSizeOfItsJoin(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[0].path.session.mtu = mtuSearch{} // As after the accept of release 0.4.0.
	if lostCount, packetBytes := c.readAtMTU(8972, 10_000, time.Minute); lostCount > 0 || packetBytes != minPacketBytes || c.countProbes() > 0 {
		t.Errorf("%d lost reads, packets of %d bytes and %d probes, expected 0, %d and 0", lostCount, packetBytes, c.countProbes(), minPacketBytes)
	}
}

func TestAnswersToAProbeAreBounded(t *testing.T) {
	c := newTestCluster(t, 1)
	n := c.nodes[0]
	for _, test := range []struct{ sizes, expected []int }{
		{[]int{40, 40, 40, 40, 40}, []int{40, 40, 40, 40}},
		{[]int{MaxPacketBytes, MaxPacketBytes}, []int{MaxPacketBytes}},
		{[]int{MaxPacketBytes + 1}, nil},
		{[]int{overheadBytes - 1}, nil},
	} {
		var probe []byte
		for _, size := range test.sizes {
			probe = binary.BigEndian.AppendUint16(probe, uint16(size))
		}
		var sizes []int
		for _, answer := range c.exchange(n, n.path.session.appendPacket(nil, kindProbe, laneCalls, append(probe, 1), 0), clientAddress) {
			sizes = append(sizes, len(answer))
		}
		if !slices.Equal(sizes, test.expected) {
			t.Errorf("a probe for %v has answers of %v bytes, expected %v", test.sizes, sizes, test.expected)
		}
	}
}
