package transport

// A request or a reply can be lost while the caller sees nothing break, as when the server writes to a
// connection that the caller has already hung up. Signs of life can't show that, since other traffic
// gives them too. So a caller inquires about each long call by its number, and the server disowns a call
// that it is not working on.

// inquiryBeats pass between two inquiries about one call.
const inquiryBeats = 40

// inquire runs at each beat.
func (p *peer) inquire() {
	if p.transport.isLossless() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for number, call := range p.awaited {
		switch call.beats++; {
		case call.beats%inquiryBeats != 0 || call.lane == nil:
		case call.disowned:
			close(call.replies)
			delete(p.awaited, number)
		default:
			call.lane.offer(frame{verb: verbInquire, call: number}) // behind the request
		}
	}
}

// answerInquiry uses the bulk lane, so that its word cannot overtake a large reply. If that lane's
// connection is dead, the word makes it owe a sign of life, and a later one takes a new connection.
func (p *peer) answerInquiry(number uint64) {
	p.mutex.Lock()
	_, isServing := p.serving[number]
	p.mutex.Unlock()
	if !isServing {
		p.lanes[bulk].offer(frame{verb: verbDisown, call: number})
	}
}

// noteDisowned gives the call inquiryBeats more, since a small reply may be under way on the other lane.
func (p *peer) noteDisowned(number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if call := p.awaited[number]; call != nil && !call.disowned {
		call.disowned, call.beats = true, 0
	}
}
