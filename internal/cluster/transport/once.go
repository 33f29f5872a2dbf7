package transport

import (
	"context"
	"crypto/tls"

	"ration/internal/cluster/pki"
)

// A command that has a node's credentials sends one of these in place of a lane, and gets only the reply to one call.
const (
	askOnce = askInstance + 1 + iota
	askCluster
	vouchForNode
	vouchForAll
)

var commandCalls = map[byte]frame{
	askOnce:      {verb: verbCall, kind: Status},
	askCluster:   {verb: verbCall, kind: Status, payload: []byte(WholeCluster)},
	vouchForNode: {verb: verbCall, kind: Vouch},
	vouchForAll:  {verb: verbCall, kind: Vouch, payload: []byte(WholeCluster)},
}

// WholeCluster, as the payload of a call of the kind Status or Vouch, makes it one about every node.
const WholeCluster = "cluster"

// AskStatus makes a call of the kind Status for a command that has a node's credentials. Unlike a Transport, it is not taken for that node.
func AskStatus(ctx context.Context, credentials pki.Credentials, to NodeID, address string) ([]byte, error) {
	return askAsCommand(ctx, credentials, to, address, askOnce)
}

// AskClusterStatus is AskStatus with the payload WholeCluster.
func AskClusterStatus(ctx context.Context, credentials pki.Credentials, to NodeID, address string) ([]byte, error) {
	return askAsCommand(ctx, credentials, to, address, askCluster)
}

// GiveWord makes a call of the kind Vouch for a command.
func GiveWord(ctx context.Context, credentials pki.Credentials, to NodeID, address string, forAll bool) ([]byte, error) {
	if forAll {
		return askAsCommand(ctx, credentials, to, address, vouchForAll)
	}
	return askAsCommand(ctx, credentials, to, address, vouchForNode)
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
	return t.greet(k, greetTimeout, func() error {
		return writeFrames(k, []frame{t.answer(t.ctx, from, commandCalls[question])})
	})
}
