package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	"ration/internal/cluster/pki"
)

const (
	serviceName = "ration.Transport"
	dialTimeout = 3 * time.Second
	// A fixed window also turns off gRPC's bandwidth probes, which would add a
	// ping and its answer to almost every lone message.
	windowBytes     = 8 << 20
	maxMessageBytes = MaxPayloadBytes + frameHeaderBytes
)

var laneNames = [laneCount]string{urgent: "Urgent", bulk: "Bulk"}

var errNoAddress = errors.New("its address is not known")

// stream is what gRPC's client and server streams share.
type stream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// A link is an open stream, dialled by either side. Only its lane's writer
// sends on it and only its reader receives, as gRPC requires.
type link struct {
	stream stream
	close  context.CancelFunc
}

func (k *link) send(frames []frame) error {
	for len(frames) > 0 {
		count, size := 1, frames[0].size()
		for ; count < len(frames) && size+frames[count].size() <= maxBatchBytes; count++ {
			size += frames[count].size()
		}
		batch := frames[:count]
		if err := k.stream.SendMsg(&batch); err != nil {
			k.close()
			return err
		}
		frames = frames[count:]
	}
	return nil
}

func (t *Transport) newServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(t.tls)),
		grpc.ForceServerCodecV2(batchCodec{}),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ConnectionTimeout(dialTimeout),
	)
	service := &grpc.ServiceDesc{ServiceName: serviceName}
	for index, name := range laneNames {
		service.Streams = append(service.Streams, grpc.StreamDesc{
			StreamName: name, ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, stream grpc.ServerStream) error { return t.accept(index, stream) },
		})
	}
	server.RegisterService(service, nil)
	return server
}

// accept serves a stream until either side ends it.
func (t *Transport) accept(laneIndex int, stream grpc.ServerStream) error {
	remote, _ := grpcpeer.FromContext(stream.Context())
	node, err := pki.NodeOf(remote.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	t.peer(NodeID(node)).lanes[laneIndex].attach(&link{stream, cancel})
	<-ctx.Done()
	return nil
}

// dial uses a new gRPC client for each attempt, which leaves the pace of
// reconnection to the lane. gRPC's own back-off grows to two minutes.
func (l *lane) dial() (*link, error) {
	t := l.peer.transport
	address := t.address(l.peer.node)
	if address == "" {
		return nil, errNoAddress
	}
	tlsConfig := t.tls.Clone()
	tlsConfig.ServerName = pki.NodeName(uint32(l.peer.node))
	client, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithContextDialer(t.config.Dial),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
	)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.ctx)
	context.AfterFunc(ctx, func() { client.Close() })
	defer time.AfterFunc(dialTimeout, cancel).Stop()
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/"+serviceName+"/"+laneNames[l.index],
		grpc.ForceCodecV2(batchCodec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes))
	if err != nil {
		cancel()
		return nil, err
	}
	dialled := &link{stream, cancel}
	l.attach(dialled)
	return dialled, nil
}

// attach adds a link to the lane and reads from it until it breaks.
func (l *lane) attach(k *link) {
	l.mutex.Lock()
	l.links = append(l.links, k)
	l.mutex.Unlock()
	l.peer.hear()
	reading := l.peer.transport.spawn(func() {
		err := l.read(k)
		k.close()
		l.mutex.Lock()
		l.links = slices.DeleteFunc(l.links, func(other *link) bool { return other == k })
		l.mutex.Unlock()
		l.broke(err)
	})
	if !reading {
		k.close()
	}
}

func (l *lane) read(k *link) error {
	var frames []frame
	for {
		if err := k.stream.RecvMsg(&frames); err != nil {
			return err
		}
		l.peer.hear()
		for _, f := range frames {
			l.peer.receive(f)
		}
		clear(frames)
		frames = frames[:0]
	}
}
