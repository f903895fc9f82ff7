package hashicorp

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"
)

const (
	// recordMagic begins every record that the adapter sends or stores, and includes its version. No request of
	// hashicorp/raft begins with its first byte.
	recordMagic    = "\xffAH1"
	maxRecordBytes = 1 << 20
	connectTimeout = 10 * time.Second
)

// writeRecord writes the magic, a length and a value in CBOR.
func writeRecord[T any](w io.Writer, value T) error {
	body, err := cbor.Marshal(value)
	if err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint32([]byte(recordMagic), uint32(len(body))), body...))
	}
	return err
}

// readRecord reads what writeRecord wrote, and no byte beyond it.
func readRecord[T any](r io.Reader) (value T, err error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return value, err
	}
	size := binary.BigEndian.Uint32(head[4:])
	if string(head[:4]) != recordMagic || size > maxRecordBytes {
		return value, errors.New("the data is not in the format of Afloat's adapter, and may be hashicorp/raft's")
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return value, err
	}
	err = cbor.Unmarshal(body, &value)
	return value, err
}

// greeting opens every connection. If Question is nil, Afloat's own protocol follows. Otherwise the connection carries
// only the answer to that question about the bootstrap.
type greeting struct {
	To       raft.ServerID
	Question *question
}

// network is Afloat's listener and dialer on the application's stream layer.
// It can be closed even if the stream layer's Accept or Dial goes on blocking, as that of a shared port may.
type network struct {
	raft.StreamLayer
	self     raft.ServerID
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func newNetwork(stream raft.StreamLayer, self raft.ServerID) *network {
	n := &network{StreamLayer: stream, self: self, accepted: make(chan net.Conn)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// serve accepts connections until the network is closed.
func (n *network) serve(respond func(question) answer, logger *slog.Logger) {
	for n.ctx.Err() == nil {
		conn, err := n.StreamLayer.Accept()
		if err != nil {
			if pause(n.ctx, 100*time.Millisecond) {
				logger.Warn("cannot accept a connection", "err", err)
			}
			continue
		}
		go func() {
			if err := n.receive(conn, respond); err != nil {
				logger.Warn("refused a connection", "from", conn.RemoteAddr(), "err", err)
				conn.Close()
			}
		}()
	}
}

// receive answers a connection's question, or passes the connection to the host.
func (n *network) receive(conn net.Conn, respond func(question) answer) error {
	ctx, cancel := context.WithTimeout(n.ctx, connectTimeout)
	defer cancel()
	clearDeadline(conn)
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	switch g, err := readRecord[greeting](conn); {
	case err == io.EOF || n.ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	case g.To != n.self:
		return fmt.Errorf("it is meant for server %.300q", g.To)
	case g.Question != nil:
		return writeRecord(conn, respond(*g.Question))
	}
	select {
	case n.accepted <- conn:
		keep()
	case <-ctx.Done():
	}
	return nil
}

// clearDeadline removes a deadline that the stream layer has left, as it may under hashicorp/raft, which sets its own
// for each request. It fails only if the connection is closed or has no deadlines.
func clearDeadline(conn net.Conn) { _ = conn.SetDeadline(time.Time{}) }

func (n *network) Accept() (net.Conn, error) {
	select {
	case conn := <-n.accepted:
		return conn, nil
	case <-n.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (n *network) Close() error {
	n.cancel()
	return n.StreamLayer.Close()
}

func (n *network) dialHost(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, parseMemberAddress(address), nil)
}

func (n *network) dial(ctx context.Context, to raft.Server, q *question) (net.Conn, error) {
	connected, failed := make(chan net.Conn), make(chan error, 1)
	go func() {
		conn, err := n.Dial(to.Address, connectTimeout)
		if err != nil {
			failed <- err
			return
		}
		clearDeadline(conn)
		keep := context.AfterFunc(ctx, func() { conn.Close() })
		err = writeRecord(conn, greeting{To: to.ID, Question: q})
		if keep(); err != nil {
			failed <- errors.Join(err, conn.Close())
			return
		}
		select {
		case connected <- conn:
		case <-ctx.Done():
			conn.Close()
		}
	}()
	select {
	case conn := <-connected:
		return conn, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask puts one question to a server.
func (n *network) ask(to raft.Server, q question) (answer, error) {
	ctx, cancel := context.WithTimeout(n.ctx, connectTimeout)
	defer cancel()
	conn, err := n.dial(ctx, to, &q)
	if err != nil {
		return answer{}, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return readRecord[answer](conn)
}

// NewTCPStreamLayer takes the place of raft.NewTCPTransport. Like that, it neither encrypts nor authenticates.
// Peers are told to dial advertise, or if that is nil the address that is listened on.
func NewTCPStreamLayer(bind string, advertise net.Addr) (raft.StreamLayer, error) {
	listener, err := net.Listen("tcp", bind)
	if err != nil {
		return nil, err
	}
	if advertise == nil {
		advertise = listener.Addr()
	}
	if tcp, ok := advertise.(*net.TCPAddr); ok && (tcp.IP == nil || tcp.IP.IsUnspecified()) {
		return nil, errors.Join(fmt.Errorf("peers cannot dial %s; give an address to advertise", advertise), listener.Close())
	}
	return tcpLayer{listener, advertise}, nil
}

type tcpLayer struct {
	net.Listener
	advertise net.Addr
}

func (l tcpLayer) Addr() net.Addr { return l.advertise }

func (tcpLayer) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	return net.DialTimeout("tcp", string(address), timeout)
}
