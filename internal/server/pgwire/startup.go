package pgwire

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// A connection's first packet starts with one of these codes, or with a version of the protocol.
const cancelCode, tlsCode, kerberosCode = 80877102, 80877103, 80877104

// These bound the messages of a client that has yet to show a token. A provider's token lists groups, so it can be long.
const maxStartupBytes, maxPasswordBytes = 4 << 10, 16 << 10

// cancelKey is a session's process ID and secret, both random.
type cancelKey [8]byte

// start signs the client in.
func (s *session) start() error {
	_ = s.socket.SetReadDeadline(time.Now().Add(admission.ProgressTimeout))
	hello, err := s.negotiate(s.TLS, s.cancel)
	if err != nil {
		return err
	}
	_, secured := s.socket.(*tls.Conn)
	if from, ok := s.socket.RemoteAddr().(*net.TCPAddr); !secured && (!ok || !from.IP.IsLoopback()) {
		return refuse(stateNotAuthorized, "a token may leave its machine only under TLS: connect with sslmode=verify-full")
	}
	var extensions []string
	for name := range hello.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(hello.Parameters, name)
		}
	}
	if hello.ProtocolVersion != pgproto3.ProtocolVersion30 || extensions != nil {
		s.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	s.input = bufio.NewReader(s.socket)
	if err := s.authenticate(hello.Parameters["user"]); err != nil {
		return err
	}
	s.settings.put("session_authorization", s.user.Name, false)
	if err := s.settings.start(hello.Parameters); err != nil {
		return err
	}
	s.SecurityLog.Note(s.event(apitypes.EventSignIn))
	s.send(&pgproto3.AuthenticationOk{})
	s.reportSettings()
	rand.Read(s.key[:])
	s.key[0] &= 0x7f // clients take a process ID to be positive
	s.sessions.Store(s.key, s)
	s.send(&pgproto3.BackendKeyData{ProcessID: binary.BigEndian.Uint32(s.key[:]), SecretKey: s.key[4:]})
	s.ready()
	return nil
}

// cancel stops the waiting job of the session that has a key, and the jobs that were sent together with it.
func (s *Server) cancel(key []byte) {
	if len(key) != len(cancelKey{}) {
		return
	}
	if found, ok := s.sessions.Load(cancelKey(key)); ok {
		if interrupt := found.(*session).interrupt.Load(); interrupt != nil {
			(*interrupt)()
		}
	}
}

func (s *session) authenticate(name string) error {
	s.send(&pgproto3.AuthenticationCleartextPassword{})
	s.flush()
	kind, err := s.input.ReadByte()
	if err != nil || kind != 'p' {
		return errGone
	}
	size, err := readSize(s.input, maxPasswordBytes)
	if err != nil {
		return err
	}
	var password pgproto3.PasswordMessage
	if err := s.readBody(&password, size); err != nil {
		return err
	}
	s.token = password.Password
	if err := s.enter(); err != nil {
		return err
	}
	if s.user.Name != name && s.user.Name != catalog.SignOnPrefix+name {
		return refuse(stateBadPassword, "this token is not that of the user %.80q: give your own name as the user", name)
	}
	return nil
}
