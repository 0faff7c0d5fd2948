package zonenet

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/memory/bufferpool"
)

const (
	// MaxLateness is the time beyond its link's delay from which a packet counts as late.
	MaxLateness = 5 * time.Millisecond
	// pollInterval is the pause of an idle relay. A blocking read would make each sender pay for waking it.
	pollInterval = 50 * time.Microsecond
	// offloadHeaderBytes is the size of struct virtio_net_hdr, which precedes each packet. It lets a relay pass up to
	// 64 KiB of a TCP stream as one packet, without a checksum.
	offloadHeaderBytes = 10
	maxPacketBytes     = offloadHeaderBytes + 1<<16
	// maxReadCount bounds the packets that a relay reads from one input before it writes again.
	maxReadCount = 256
)

type packet struct {
	// content is lent by bufferpool.
	content *[]byte
	// dueAt is the packet's delay after its read, and lateAt is MaxLateness and that delay after its earliest possible send.
	dueAt, lateAt time.Time
}

// input holds the packets that one site has sent, by destination.
type input struct {
	site   Site
	queues [siteCount][]packet
	// drainedAt is the last time at which the site's device had no packet.
	drainedAt time.Time
}

// relay is a thread that forwards the packets of some sites.
type relay struct {
	network *Network
	inputs  []*input
	// descriptors holds the TUN device of each site.
	descriptors [siteCount]int
	buffer      [maxPacketBytes]byte

	forwardedCount, lateCount, droppedCount atomic.Int64
}

func (r *relay) run(core int) {
	pinThread(core)
	for site, tunnel := range r.network.tunnels {
		r.descriptors[site] = int(tunnel.Fd())
	}
	for !r.network.isClosed.Load() {
		isIdle := true
		for _, in := range r.inputs {
			isIdle = r.readPackets(in) && isIdle
			r.writeDuePackets(in)
		}
		if isIdle {
			sleepThread(pollInterval)
		}
	}
}

func (r *relay) readPackets(in *input) (isDrained bool) {
	for range maxReadCount {
		now := time.Now()
		byteCount, err := syscall.Read(r.descriptors[in.site], r.buffer[:])
		if err != nil {
			in.drainedAt = now
			return true
		}
		destination, exists := getDestination(r.buffer[offloadHeaderBytes:byteCount])
		if !exists {
			continue
		}
		fault := r.network.faults[in.site][destination].Load()
		if rand.Float64() < fault.LossShare {
			r.droppedCount.Add(1)
			continue
		}
		delay := fault.Delay
		if in.site != Clients && destination != Clients {
			delay += zoneDelay
		}
		content := bufferpool.Take(byteCount)
		*content = append(*content, r.buffer[:byteCount]...)
		in.queues[destination] = append(in.queues[destination], packet{content, now.Add(delay), in.drainedAt.Add(delay + MaxLateness)})
	}
	return false
}

func (r *relay) writeDuePackets(in *input) {
	for destination, queue := range in.queues {
		for now := time.Now(); len(queue) > 0 && !queue[0].dueAt.After(now); queue = queue[1:] {
			_, _ = syscall.Write(r.descriptors[destination], *queue[0].content) // It fails only for a device that is down.
			bufferpool.Release(queue[0].content)
			r.forwardedCount.Add(1)
			if time.Now().After(queue[0].lateAt) {
				r.lateCount.Add(1)
			}
		}
		in.queues[destination] = queue
	}
}
