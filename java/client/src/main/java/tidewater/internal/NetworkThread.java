package tidewater.internal;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;

/**
 * A thread for one connection. gRPC's shared ones die for good when memory runs out, so a client
 * that has met a failure uses them no more.
 */
final class NetworkThread {
  private NetworkThread() {}

  static void give(NettyChannelBuilder connection, Scope open) {
    var group = new NioEventLoopGroup(1, new DefaultThreadFactory("tidewater-network", true));
    open.onEnd(group::shutdownGracefully);
    connection.eventLoopGroup(group).channelType(NioSocketChannel.class);
  }
}
