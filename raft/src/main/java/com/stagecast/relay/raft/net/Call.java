package com.stagecast.relay.raft.net;

import com.stagecast.relay.protocol.wire.Datagram;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.JavaUtils;

/** What a member answers besides Raft's own calls, on the same port and under the same TLS. */
public enum Call {
    /** From the caller's name to the member's standing. */
    STANDING,

    /** As {@link #STANDING}, but only a follower that has lost its leader answers. */
    VACANCY,
    /** The same, but only a member that has caught up and reaches a majority answers. */
    CANDIDACY,
    /** From the caller's name to what the member's machine reports to its leader. */
    REPORT,
    /** From nothing to the member's standing. Until it restarts, it waits only for a majority with their disks whole. */
    STOP_WAITING,
    /** From a list of members to nothing, once they are the group. The leader alone answers. */
    SET_MEMBERS,
    /** From the caller's name to an archive of all that the member has, whether or not it knows it to be committed. */
    RECORDS,
    /** From the caller's name to the member's last fingerprints. */
    FINGERPRINTS,
    /** From the caller's name to nothing. A leader soon logs another comparison. */
    COMPARE,
    /** From one byte, 1 if no other node need vouch for it, to an archive of all that was acknowledged before the call. The leader alone answers. */
    BACKUP;

    /** It ends in the version that nodes speak, so that members of two versions never pass each other's census. */
    private static final String SERVICE = "stagecast.Member" + Datagram.NODE_VERSION;

    /** The {@code large} calls are answered with an archive, which is sent without being copied. */
    public static ServerServiceDefinition serve(
            Map<Call, Function<byte[], CompletableFuture<byte[]>>> small,
            Map<Call, Function<byte[], CompletableFuture<ByteString>>> large) {
        Map<Call, Function<byte[], CompletableFuture<ByteString>>> handlers = new EnumMap<>(large);
        small.forEach((call, handler) ->
                handlers.put(call, request -> handler.apply(request).thenApply(ByteString::copyFrom)));
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(SERVICE);
        handlers.forEach((call, handler) -> service.addMethod(
                call.method(), ServerCalls.asyncUnaryCall((request, reply) -> answer(handler, request, reply))));
        return service.build();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Either outcome goes to the caller.
    private static void answer(
            Function<byte[], CompletableFuture<ByteString>> handler,
            ByteString request,
            StreamObserver<ByteString> reply) {
        CompletableFuture.completedFuture(request.toByteArray())
                .thenCompose(handler)
                .whenComplete((bytes, failure) -> {
                    if (failure == null) {
                        reply.onNext(bytes);
                        reply.onCompleted();
                    } else {
                        String why =
                                JavaUtils.unwrapCompletionException(failure).getMessage();
                        reply.onError(
                                Status.FAILED_PRECONDITION.withDescription(why).asException());
                    }
                });
    }

    MethodDescriptor<ByteString, ByteString> method() {
        return MethodDescriptor.newBuilder(new Bytes(), new Bytes())
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name()))
                .build();
    }

    private static final class Bytes implements MethodDescriptor.Marshaller<ByteString> {
        @Override
        public InputStream stream(ByteString value) {
            return value.newInput();
        }

        @Override
        public ByteString parse(InputStream in) {
            try {
                return ByteString.readFrom(in);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
