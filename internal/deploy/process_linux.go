package deploy

import "syscall"

// endWithParent keeps a node from holding its ports after its starter is killed.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
