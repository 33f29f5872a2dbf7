package inject

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

// A proxy that leaked would make every partition in these tests an idle one.
func TestCutHoldsBackOneDirectionUntilItHeals(t *testing.T) {
	listener, err := net.Listen("tcp", loopback+":0")
	clustertest.Must(t, err)
	defer listener.Close()
	cluster := &Cluster{network: newNetwork(2)}
	address, err := cluster.network.proxy(t.Context(), 1, 2, listener.Addr().String())
	clustertest.Must(t, err)
	first, err := net.Dial("tcp", address)
	clustertest.Must(t, err)
	defer first.Close()
	second, err := listener.Accept()
	clustertest.Must(t, err)
	defer second.Close()
	receive := func(at net.Conn, wait time.Duration) error {
		_ = at.SetReadDeadline(time.Now().Add(wait))
		_, err := io.ReadFull(at, make([]byte, 1))
		return err
	}

	heal := cluster.Cut([]int{2}, []int{1})
	_, _ = first.Write([]byte{1})
	_, _ = second.Write([]byte{2})
	clustertest.Must(t, receive(second, time.Minute))
	if err := receive(first, 100*time.Millisecond); !os.IsTimeout(err) {
		t.Fatalf("reading across the cut gave %v", err)
	}
	heal()
	clustertest.Must(t, receive(first, time.Minute))
}
