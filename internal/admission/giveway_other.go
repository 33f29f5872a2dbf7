//go:build !linux

package admission

func yieldProcessor() {}
