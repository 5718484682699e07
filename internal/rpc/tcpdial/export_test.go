package tcpdial

// SetHostAddress makes host resolve to address from now on.
func SetHostAddress(host, address string) {
	answer := &lookup{done: make(chan struct{}), addresses: []string{address}}
	close(answer.done)
	sharedDialer.lookups.Store(host, answer)
}
