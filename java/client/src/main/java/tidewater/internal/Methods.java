package tidewater.internal;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.protobuf.ProtoUtils;
import tidewater.wire.AssignRequest;
import tidewater.wire.AssignResponse;
import tidewater.wire.AuthenticateRequest;
import tidewater.wire.AuthenticateResponse;
import tidewater.wire.LeaseGrantRequest;
import tidewater.wire.LeaseGrantResponse;
import tidewater.wire.LeaseKeepAliveRequest;
import tidewater.wire.LeaseKeepAliveResponse;
import tidewater.wire.LeaseRevokeRequest;
import tidewater.wire.MemberListResponse;
import tidewater.wire.NodeListRequest;
import tidewater.wire.RangeRequest;
import tidewater.wire.RangeResponse;
import tidewater.wire.ResponseHeader;
import tidewater.wire.StatusResponse;
import tidewater.wire.TurnRequest;
import tidewater.wire.TurnResponse;
import tidewater.wire.TxnRequest;
import tidewater.wire.TxnResponse;
import tidewater.wire.WatchRequest;
import tidewater.wire.WatchResponse;

/** The gRPC methods that the client calls. A reply whose content is not needed is read as empty. */
public final class Methods {
  public static final MethodDescriptor<RangeRequest, RangeResponse> RANGE =
      unary("etcdserverpb.KV/Range", RangeRequest.getDefaultInstance(),
          RangeResponse.getDefaultInstance());
  public static final MethodDescriptor<TxnRequest, TxnResponse> TXN = unary(
      "etcdserverpb.KV/Txn", TxnRequest.getDefaultInstance(), TxnResponse.getDefaultInstance());
  public static final MethodDescriptor<LeaseGrantRequest, LeaseGrantResponse> GRANT =
      unary("etcdserverpb.Lease/LeaseGrant", LeaseGrantRequest.getDefaultInstance(),
          LeaseGrantResponse.getDefaultInstance());
  /** A stream that carries one renewal is a unary call on the wire. */
  public static final MethodDescriptor<LeaseKeepAliveRequest, LeaseKeepAliveResponse> RENEW =
      unary("etcdserverpb.Lease/LeaseKeepAlive", LeaseKeepAliveRequest.getDefaultInstance(),
          LeaseKeepAliveResponse.getDefaultInstance());
  public static final MethodDescriptor<LeaseRevokeRequest, Empty> REVOKE =
      unary("etcdserverpb.Lease/LeaseRevoke", LeaseRevokeRequest.getDefaultInstance(),
          Empty.getDefaultInstance());
  static final MethodDescriptor<TurnRequest, TurnResponse> TURN = unary("tidewaterpb.Sharing/Turn",
      TurnRequest.getDefaultInstance(), TurnResponse.getDefaultInstance());
  static final MethodDescriptor<AssignRequest, AssignResponse> ASSIGN =
      unary("tidewaterpb.Sharing/Assign", AssignRequest.getDefaultInstance(),
          AssignResponse.getDefaultInstance());
  static final MethodDescriptor<AuthenticateRequest, AuthenticateResponse> LOG_IN =
      unary("etcdserverpb.Auth/Authenticate", AuthenticateRequest.getDefaultInstance(),
          AuthenticateResponse.getDefaultInstance());
  static final MethodDescriptor<Empty, MemberListResponse> CLUSTER =
      unary("etcdserverpb.Cluster/MemberList", Empty.getDefaultInstance(),
          MemberListResponse.getDefaultInstance());
  static final MethodDescriptor<NodeListRequest, MemberListResponse> NODES =
      unary("etcdserverpb.Cluster/MemberList", NodeListRequest.getDefaultInstance(),
          MemberListResponse.getDefaultInstance());
  static final MethodDescriptor<Empty, StatusResponse> STATUS =
      unary("etcdserverpb.Maintenance/Status", Empty.getDefaultInstance(),
          StatusResponse.getDefaultInstance());
  /** Any reply will do. 0.5.0 would take a Check for an offer to be sent away. */
  static final MethodDescriptor<Empty, Empty> PROBE =
      unary("grpc.health.v1.Health/List", Empty.getDefaultInstance(), Empty.getDefaultInstance());
  static final MethodDescriptor<WatchRequest, WatchResponse> WATCH =
      method(MethodType.BIDI_STREAMING, "etcdserverpb.Watch/Watch",
          WatchRequest.getDefaultInstance(), WatchResponse.getDefaultInstance());

  private Methods() {}

  /** A client's first call has one of these replies, and so have those that it keeps making. */
  static long clusterOf(Object reply) {
    return headerOf(reply).getClusterId();
  }

  static ResponseHeader headerOf(Object reply) {
    if (reply instanceof LeaseKeepAliveResponse renewed) {
      return renewed.getHeader();
    } else if (reply instanceof LeaseGrantResponse granted) {
      return granted.getHeader();
    } else if (reply instanceof RangeResponse read) {
      return read.getHeader();
    } else if (reply instanceof TxnResponse applied) {
      return applied.getHeader();
    }
    return ResponseHeader.getDefaultInstance();
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> unary(
      String name, Q request, R reply) {
    return method(MethodType.UNARY, name, request, reply);
  }

  private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> method(
      MethodType type, String name, Q request, R reply) {
    return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(reply))
        .setType(type)
        .setFullMethodName(name)
        .build();
  }
}
