package io.slicewatch.server.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Operations on Netty's channels, for callers that do not wait for the outcome. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Sockets {
  /** How long a closing connection waits for a client that does not read. */
  static final int LAST_WRITE_SECONDS = 5;

  private Sockets() {}

  /** Closes at once, dropping what has not been written. */
  public static void abort(Channel channel) {
    channel.close();
  }

  /** Queues bytes for the next flush. A failure closes the channel. */
  static void write(Channel channel, ByteBuf bytes) {
    channel.write(bytes, channel.voidPromise());
  }

  /** Writes a last message and closes, but waits only briefly for a client that does not read. */
  public static void writeLast(Channel channel, Object message) {
    Future<?> giveUp =
        channel.eventLoop().schedule(() -> abort(channel), LAST_WRITE_SECONDS, SECONDS);
    channel.closeFuture().addListener(_ -> giveUp.cancel(false));
    channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
  }

  /** Runs a task, on the channel's loop, when an operation has succeeded or failed. */
  public static void when(ChannelFuture operation, Consumer<Boolean> succeeded) {
    operation.addListener(done -> succeeded.accept(done.isSuccess()));
  }

  /** Moves a channel that is not reading to another loop, and runs a task there. */
  static void move(Channel channel, IoLoop loop, Runnable then) {
    when(
        channel.deregister(),
        _ ->
            when(
                loop.register(channel),
                registered -> {
                  if (registered && channel.isActive()) {
                    then.run();
                  }
                }));
  }

  /** Splits {@code host:port}, and looks the host up. */
  public static InetSocketAddress resolve(String endpoint) {
    int colon = endpoint.lastIndexOf(':');
    return new InetSocketAddress(
        endpoint.substring(0, colon), Integer.parseInt(endpoint.substring(colon + 1)));
  }
}
