package io.slicewatch.emitter.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.wire.Protocol;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A non-blocking connection to a node, which frames payloads and encrypts them if asked. */
final class TcpConnection implements Platform.Connection {
  private static final int CONGESTED_BYTES = 1 << 20;

  /**
   * A node whose queue of new connections is full drops the request, and the kernel repeats it only
   * after a second. So it is made afresh after this long, and after twice as long once more. That
   * is only for a lane's own nodes: the directory and a detour can be had from any other.
   */
  private static final long REDIAL_NS = 250_000_000;

  private static final int REDIALS = 2;
  private static final Pattern NEEDS_NO_LOOKUP = Pattern.compile("[0-9.]+|.*:.*|localhost");

  private static final Executor LOOKUPS = HelperThreads.pool("slicewatch-dns", 4);

  private final SenderLoop loop;
  private final HandshakeGate gate;
  private final Platform.Listener listener;
  private final @Nullable Credentials credentials;
  private final NodesUser nodesUser;
  private final String ticketName;
  private final ByteQueue unsent = new ByteQueue();
  private final ByteQueue encrypted;
  private final ByteQueue received = new ByteQueue();
  private final boolean takesTurns;
  private final boolean isStandby;
  private final int mostRedials;
  private @Nullable Runnable leaveGate;
  private @Nullable Runnable onAnswer;
  private @Nullable Tls tls;
  private @Nullable SelectionKey key;
  private boolean awaitsTurn;
  private boolean flushDue;
  private boolean inputEnded;
  private boolean closed;

  private interface Io {
    void run() throws IOException;
  }

  TcpConnection(
      SenderLoop loop,
      HandshakeGate gate,
      @Nullable Credentials credentials,
      NodesUser nodesUser,
      int lane,
      Platform.Listener listener) {
    this.loop = loop;
    this.gate = gate;
    this.listener = listener;
    this.credentials = credentials;
    this.nodesUser = nodesUser;
    this.takesTurns = credentials != null && lane != Protocol.DIRECTORY;
    this.isStandby = Protocol.isStandby(lane);
    this.mostRedials = lane <= Protocol.DIRECTORY ? 0 : REDIALS;
    this.ticketName =
        lane == Protocol.DIRECTORY ? "directory" : "source-" + System.identityHashCode(listener);
    this.encrypted = credentials == null ? unsent : new ByteQueue();
    unsent.add(Protocol.preamble(lane), 0, Protocol.PREAMBLE_BYTES);
    if (credentials != null) {
      send(credentials.token().getBytes(US_ASCII));
    }
  }

  /** Each connection opens in a task of its own, so that thousands do not hold up the others. */
  void connect(String address) {
    awaitsTurn = true;
    Runnable start =
        () -> {
          awaitsTurn = false;
          loop.execute(() -> guarded(() -> lookUp(ClusterEndpoint.parse(address))));
        };
    if (takesTurns) {
      leaveGate = () -> gate.leave(address, start);
      gate.enter(address, isStandby, start);
    } else {
      start.run();
    }
  }

  private void endTurn() {
    if (leaveGate != null) {
      leaveGate.run();
      leaveGate = null;
    }
  }

  @Override
  public boolean isEstablished() {
    return key != null && key.channel() instanceof SocketChannel channel && channel.isConnected();
  }

  @Override
  public boolean isComputing() {
    return tls == null ? awaitsTurn : tls.isBusy();
  }

  private void lookUp(InetSocketAddress name) throws IOException {
    if (NEEDS_NO_LOOKUP.matcher(name.getHostString()).matches()) {
      open(ClusterEndpoint.resolve(name));
    } else {
      LOOKUPS.execute(() -> {
        InetSocketAddress resolved = ClusterEndpoint.resolve(name);
        loop.execute(() -> guarded(() -> open(resolved)));
      });
    }
  }

  private void open(InetSocketAddress address) throws IOException {
    if (address.isUnresolved()) {
      throw new IOException("unknown host");
    }
    if (credentials != null) {
      tls =
          new Tls(
              credentials.sslContext(),
              ticketName,
              loop::execute,
              () -> guarded(this::resumeHandshake));
    }
    dial(address, 0);
  }

  private void dial(InetSocketAddress address, int redials) throws IOException {
    SocketChannel channel = SocketChannel.open();
    Runnable onReady = () -> guarded(this::ready);
    key =
        channel.configureBlocking(false).register(loop.selector, SelectionKey.OP_CONNECT, onReady);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    if (startConnecting(channel, address)) {
      write();
    } else if (redials < mostRedials) {
      loop.schedule(REDIAL_NS << redials, () -> guarded(() -> redial(channel, address, redials)));
    }
  }

  private void redial(SocketChannel channel, InetSocketAddress address, int redials)
      throws IOException {
    if (channel.isConnected()) {
      return;
    }
    if (channel.finishConnect()) {
      write();
    } else {
      channel.close();
      dial(address, redials + 1);
    }
  }

  private boolean startConnecting(SocketChannel channel, InetSocketAddress address)
      throws IOException {
    InetSocketAddress local = loop.ports.takeBind(address, loop.selector.keys().size());
    if (local != null && tryToBind(channel, local)) {
      return channel.connect(address);
    }
    long startNs = System.nanoTime();
    boolean connected = channel.connect(address);
    loop.ports.searched(address, System.nanoTime() - startNs);
    return connected;
  }

  private static boolean tryToBind(SocketChannel channel, InetSocketAddress local)
      throws IOException {
    try {
      channel.bind(local);
      return true;
    } catch (BindException noneIsFree) {
      return false;
    }
  }

  @Override
  public void send(byte[] payload, int offset, int length) {
    unsent.addInt(length);
    unsent.add(payload, offset, length);
    if (!flushDue && key != null) {
      flushDue = true;
      loop.afterTask(() -> guarded(this::write));
    }
  }

  @Override
  public boolean isCongested() {
    return unsent.size() + (tls == null ? 0 : encrypted.size()) > CONGESTED_BYTES;
  }

  @Override
  public void close() {
    closed = true;
    endTurn();
    if (tls != null) {
      tls.abandon();
    }
    if (key != null) {
      try {
        key.channel().close();
      } catch (IOException e) {
        WarningLog.warn("could not close a connection", e);
      }
    }
  }

  private void ready() throws IOException {
    if (key != null && key.channel() instanceof SocketChannel channel && channel.finishConnect()) {
      if (key.isReadable()) {
        read(channel);
      }
      if (!closed) {
        write();
      }
    }
  }

  private void write() throws IOException {
    flushDue = false;
    boolean wasCongested = isCongested();
    if (key != null && key.channel() instanceof SocketChannel channel && channel.isConnected()) {
      if (tls != null) {
        tls.encrypt(unsent, encrypted);
      } else if (onAnswer == null) {
        onAnswer =
            nodesUser.admitConnected(
                (InetSocketAddress) channel.getRemoteAddress(), System.nanoTime());
      }
      if (encrypted.size() > 0) {
        channel.write(encrypted.waiting());
      }
      encrypted.trim();
      key.interestOps(SelectionKey.OP_READ | (encrypted.size() > 0 ? SelectionKey.OP_WRITE : 0));
    }
    if (wasCongested && !isCongested()) {
      loop.execute(() -> guarded(listener::drained));
    }
  }

  private void read(SocketChannel channel) throws IOException {
    ByteBuffer arrived = loop.readBuffer.clear();
    inputEnded = channel.read(arrived) < 0;
    take(arrived.flip());
  }

  private void resumeHandshake() throws IOException {
    take(loop.readBuffer.limit(0));
    if (!closed) {
      write();
    }
  }

  private void take(ByteBuffer arrived) throws IOException {
    if (tls == null) {
      received.add(arrived);
    } else {
      do {
        tls.encrypt(unsent, encrypted);
      } while (tls.decrypt(arrived, received));
      if (tls.hasFinishedHandshake()) {
        endTurn();
      }
    }
    deliverFrames();
    if (tls == null ? inputEnded : tls.isClosed() || (inputEnded && !tls.isBusy())) {
      throw new IOException("the node closed the connection");
    }
  }

  private void deliverFrames() throws IOException {
    ByteBuffer bytes = received.waiting();
    while (!closed && bytes.remaining() >= Integer.BYTES) {
      int length = bytes.getInt(bytes.position());
      int start = bytes.position() + Integer.BYTES;
      if (length == Protocol.UNAUTHORIZED) {
        String why = credentials == null ? "needs credentials" : "refuses these credentials";
        WarningLog.warn("the cluster " + why + " (" + Credentials.VARIABLE + ")", null);
        throw new IOException("the cluster " + why);
      } else if (length <= 0 || length > Protocol.MAX_FRAME_BYTES) {
        throw new IOException("it does not speak this version of Slicewatch's protocol");
      } else if (bytes.limit() - start < length) {
        break;
      }
      bytes.position(start + length);
      if (onAnswer != null) {
        onAnswer.run();
      }
      listener.frame(bytes.array(), bytes.arrayOffset() + start, length);
    }
    received.trim();
  }

  private void guarded(Io action) {
    try {
      if (!closed) {
        action.run();
      }
    } catch (IOException | IllegalArgumentException e) {
      if (!closed) {
        close();
        listener.closed(e.getMessage() == null ? e.toString() : e.getMessage());
      }
    }
  }
}
