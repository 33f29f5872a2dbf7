package pgwire

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/admission"
)

// A wire carries a session's messages. It knows nothing of what they say once the session has started.
type wire struct {
	socket  net.Conn              // replaced only by negotiate, when TLS begins
	counted *admission.Connection // the socket beneath any TLS
	input   *bufio.Reader         // nil until negotiate has returned, so that nothing in the clear is read ahead
	output  []byte                // not yet written
	broken  bool                  // a write has failed, and no other is tried
}

// readSize reads a message's length, and returns that of its body.
func readSize(input io.Reader, limit int) (int, error) {
	var length [4]byte
	if _, err := io.ReadFull(input, length[:]); err != nil {
		return 0, errGone
	}
	size := int64(binary.BigEndian.Uint32(length[:])) - int64(len(length))
	if size < 0 || size > int64(limit) {
		return 0, refuse(stateTooLarge, "a message is over the limit of %d KiB", limit>>10)
	}
	return int(size), nil
}

func (w *wire) readBody(message pgproto3.FrontendMessage, size int) error {
	body := make([]byte, size)
	if _, err := io.ReadFull(w.input, body); err != nil {
		return errGone
	}
	if message.Decode(body) != nil {
		return errMalformed
	}
	return nil
}

// isGone reports whether the client has closed its connection.
func (w *wire) isGone() bool {
	_ = w.socket.SetReadDeadline(time.Now().Add(time.Millisecond))
	return w.broken || w.counted.HasHungUp() || w.readsEnd()
}

// readsEnd reports whether the connection ends before its deadline. It takes no message from it.
func (w *wire) readsEnd() bool {
	_, err := w.input.Peek(w.input.Size())
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}

// whenGone calls a function as soon as the client closes its connection. Nothing else may read until stop has returned.
func (w *wire) whenGone(then func()) (stop func()) {
	var watcher sync.WaitGroup
	_ = w.socket.SetReadDeadline(time.Time{})
	watcher.Go(func() {
		if w.readsEnd() {
			then()
		}
	})
	return func() {
		_ = w.socket.SetReadDeadline(time.Now())
		watcher.Wait()
	}
}

func (w *wire) send(message pgproto3.BackendMessage) {
	var err error
	w.output, err = message.Encode(w.output)
	if w.broken = w.broken || err != nil; len(w.output) >= admission.ProgressBytes {
		w.flush()
	}
}

func (w *wire) flush() {
	if len(w.output) > 0 && !w.broken {
		_, err := w.socket.Write(w.output)
		w.broken = err != nil
	}
	if w.output = nil; w.broken {
		_ = w.socket.Close()
	}
}

// replayed is a connection whose first byte has been looked at.
type replayed struct {
	net.Conn
	input   io.Reader
	counted *admission.Connection
}

// BeginHandshake is for the node's configuration of TLS.
func (r *replayed) BeginHandshake() { r.counted.BeginHandshake() }

func (r *replayed) Read(buffer []byte) (int, error) { return r.input.Read(buffer) }

// takeDirectTLS serves a client with sslnegotiation=direct, which opens with a handshake. No packet's length starts with that byte.
func (w *wire) takeDirectTLS(config *tls.Config) error {
	const handshake = 0x16
	first := make([]byte, 1)
	if _, err := io.ReadFull(w.socket, first); err != nil {
		return errGone
	}
	if w.socket = (&replayed{w.socket, io.MultiReader(bytes.NewReader(first), w.socket), w.counted}); first[0] != handshake {
		return nil
	} else if config == nil {
		return errGone
	}
	secured := tls.Server(w.socket, config)
	if w.socket = secured; secured.Handshake() != nil {
		return errGone
	} else if secured.ConnectionState().NegotiatedProtocol == "" { // so that no other protocol's client can be led here
		return refuse(stateProtocol, "a direct TLS connection must name the protocol postgresql, with ALPN")
	}
	return nil
}

// negotiate answers what may come before the startup message. It reads no byte beyond
// each packet, so nothing that was sent in the clear can pass for a message under TLS.
func (w *wire) negotiate(config *tls.Config, cancel func(key []byte)) (*pgproto3.StartupMessage, error) {
	if err := w.takeDirectTLS(config); err != nil {
		return nil, err
	}
	for range 3 { // a client may ask for Kerberos, and then for TLS
		size, err := readSize(w.socket, maxStartupBytes)
		if err != nil || size < 4 {
			return nil, refuse(stateProtocol, "this port speaks PostgreSQL's protocol, and expected a startup message")
		}
		packet := make([]byte, size)
		if _, err := io.ReadFull(w.socket, packet); err != nil {
			return nil, errGone
		}
		_, secured := w.socket.(*tls.Conn)
		switch code := binary.BigEndian.Uint32(packet); {
		case code == cancelCode:
			cancel(packet[4:])
			return nil, errGone
		case code == tlsCode && config != nil && !secured:
			w.output = append(w.output, 'S')
			w.flush()
			w.socket = tls.Server(w.socket, config)
		case code == tlsCode || code == kerberosCode:
			w.output = append(w.output, 'N')
			w.flush()
		default:
			var hello pgproto3.StartupMessage
			if hello.Decode(packet) != nil {
				return nil, errMalformed
			}
			return &hello, nil
		}
	}
	return nil, errMalformed
}
