package gateway

// HoldPrinting takes a user's turn at printing, and tells how many wait behind it.
func (g *Gateway) HoldPrinting(payer Payer) (waiting func() int, leave func()) {
	return func() int {
		g.printing.mu.Lock()
		defer g.printing.mu.Unlock()
		return g.printing.lines[lineKey{user: payer.id}].members - 1
	}, g.printing.enter(payer, true)
}

// OnlyPayer is that of the gateway's one connection.
func (g *Gateway) OnlyPayer() Payer { return g.openConnections()[0].socket.memory.paidBy() }

// TakeAllPlaces has all handshakes wait at the gate for good.
func (g *Gateway) TakeAllPlaces() {
	g.gate.mu.Lock()
	defer g.gate.mu.Unlock()
	g.gate.free = 0
}

// Arrived is how much of a request the gateway's one connection has read since its deadline last passed.
func (g *Gateway) Arrived() int { return int(g.openConnections()[0].socket.arrived.Load()) }

// PassDeadline ends the time that this connection has for its request.
func (g *Gateway) PassDeadline() error { return g.openConnections()[0].expectInput(0) }
