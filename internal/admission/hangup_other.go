//go:build !linux

package admission

// HasHungUp is always false here, so only a read finds that a client has gone.
func (*Connection) HasHungUp() bool { return false }
