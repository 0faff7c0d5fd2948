package sim

// readPing answers a ping as a real host does: with the inputs that precede all requests, and at the cost of a request.
// If the node declines that, it calls queueRequest.
func (p *process) readPing(c *connection, payload []byte, chargeRequest, queueRequest func()) {
	read := func() {
		answer := p.node.AnswerPing(payload, p.Now())
		if answer == nil {
			p.simulation.schedule(0, queueRequest)
			return
		}
		chargeRequest()
		p.processor.chargeFrame(payload)
		p.Reply(c.id, answer)
	}
	if p.processor != nil {
		p.processor.addInput(read)
	} else {
		p.run(read)
	}
}
