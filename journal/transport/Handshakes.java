import io.slicewatch.emitter.Credentials;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Request;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.Socket;
import javax.net.ssl.SSLSocket;

// java -cp 'LIB/*' Handshakes.java emit.credentials PORT NODE_PID COUNT
// Opens emitter connections as after a failover, three times, and prints the node's CPU for each.
void main(String[] args) throws Exception {
  Credentials credentials = Credentials.read(Path.of(args[0]));
  int port = Integer.parseInt(args[1]);
  ProcessHandle node = ProcessHandle.of(Long.parseLong(args[2])).orElseThrow();
  int count = Integer.parseInt(args[3]);
  for (int round = 0; round < 3; round++) {
    Duration before = node.info().totalCpuDuration().orElseThrow();
    List<Socket> open = new CopyOnWriteArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (int i = 0; i < count; i++) {
        String name = "unresumed-" + round + "-" + i;
        threads.submit(() -> open.add(connect(credentials, name, port)));
      }
    }
    Duration used = node.info().totalCpuDuration().orElseThrow().minus(before);
    IO.println(open.size() + " connections, " + used.toNanos() / 1000 / count + " us each");
    for (Socket socket : open) {
      socket.close();
    }
    Thread.sleep(500);
  }
}

Socket connect(Credentials credentials, String name, int port) throws IOException {
  Socket plain = new Socket("127.0.0.1", port);
  plain.setTcpNoDelay(true);
  var tls = (SSLSocket) credentials.sslContext().getSocketFactory().createSocket(plain, name, port, true);
  var out = new DataOutputStream(new BufferedOutputStream(tls.getOutputStream()));
  out.write(Protocol.preamble(Protocol.DIRECTORY));
  for (byte[] frame : List.of(credentials.token().getBytes(), new Request.AskDirectory(0).encode())) {
    out.writeInt(frame.length);
    out.write(frame);
  }
  out.flush();
  var in = new DataInputStream(tls.getInputStream());
  in.readNBytes(in.readInt());
  return tls;
}
