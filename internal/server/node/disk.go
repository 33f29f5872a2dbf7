package node

import (
	"errors"
	"syscall"
)

// diskFault says why the disk cannot be used. It names no file, so anyone may see it.
func diskFault(err error) string {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return "its disk is full"
	}
	if cause, isSystem := errors.AsType[syscall.Errno](err); isSystem {
		return "its disk fails with " + cause.Error()
	}
	return "see its log"
}
