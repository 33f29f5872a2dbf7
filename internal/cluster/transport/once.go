package transport

import (
	"context"
	"crypto/tls"

	"ration/internal/cluster/pki"
)

// askOnce, in place of a lane, asks only for the reply to a call of the kind Status. askCluster gives that call the payload WholeCluster.
const askOnce, askCluster = askInstance + 1, askInstance + 2

// WholeCluster asks a node for the status of its cluster, and not only its own.
const WholeCluster = "cluster"

// AskStatus makes that call for a command that has a node's credentials. Unlike a Transport, it is not taken for that node.
func AskStatus(ctx context.Context, credentials pki.Credentials, to NodeID, address string) ([]byte, error) {
	return askAsCommand(ctx, credentials, to, address, askOnce)
}

// AskClusterStatus is AskStatus with the payload WholeCluster.
func AskClusterStatus(ctx context.Context, credentials pki.Credentials, to NodeID, address string) ([]byte, error) {
	return askAsCommand(ctx, credentials, to, address, askCluster)
}

func askAsCommand(ctx context.Context, credentials pki.Credentials, to NodeID, address string, question byte) ([]byte, error) {
	_, config, err := credentials.TLS()
	if err != nil {
		return nil, err
	}
	config.NextProtos, config.ServerName = []string{protocol}, pki.NodeName(uint32(to))
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	k := &link{Conn: connection.(*tls.Conn)}
	defer k.close()
	defer context.AfterFunc(ctx, k.close)()
	if _, err := k.Write([]byte{question}); err != nil {
		return nil, err
	}
	reply, err := (&frameReader{from: k}).next()
	if err != nil {
		return nil, err
	}
	return reply.result()
}

func (t *Transport) answerOnce(k *link, from NodeID, question byte) error {
	call := frame{verb: verbCall, kind: Status}
	if question == askCluster {
		call.payload = []byte(WholeCluster)
	}
	return t.greet(k, greetTimeout, func() error {
		return writeFrames(k, []frame{t.answer(t.ctx, from, call)})
	})
}
