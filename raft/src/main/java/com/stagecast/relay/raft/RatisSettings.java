package com.stagecast.relay.raft;

import com.stagecast.relay.raft.store.DataDirectory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we differ from Ratis's defaults, and why. */
final class RatisSettings {
    // Without Succession, a follower notices a dead leader within two timeouts, and a split vote costs a third: 1.8 s.
    static final long ELECTION_MIN_MS = 400;
    private static final long ELECTION_MAX_MS = 600;

    private RatisSettings() {}

    static RaftProperties of(Setup setup, DataDirectory directory, boolean standsBy) {
        RaftProperties settings = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(settings, List.of(directory.ratis().toFile()));
        network(settings, setup);
        elections(settings);
        if (standsBy) {
            // Nothing else keeps a member that is alone from electing itself. These 24 days are the most that Ratis
            // takes.
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, ms(Integer.MAX_VALUE - 1));
            RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, ms(Integer.MAX_VALUE));
        }
        log(settings, setup.tuning().segmentBytes());
        return settings;
    }

    private static void network(RaftProperties settings, Setup setup) {
        settings.set(RaftConfigKeys.Rpc.TYPE_KEY, GatedGrpc.class.getName());
        GrpcConfigKeys.Server.setHost(settings, setup.bind().getAddress().getHostAddress());
        GrpcConfigKeys.Server.setPort(settings, setup.bind().getPort());
        // A second connection for heartbeats would double the handshakes, and batches are too small to hold them up.
        GrpcConfigKeys.Server.setHeartbeatChannel(settings, false);
        Log.Appender.setWaitTimeMin(settings, TimeDuration.ZERO);
        // By default, resends to a follower that was down back off to 5 s.
        settings.set(Log.Appender.RETRY_POLICY_KEY, "1ms,10,100ms,1000000000");
        // Commands carry their own request ids, and nothing is ever resubmitted under the same call id.
        RaftServerConfigKeys.RetryCache.setExpiryTime(settings, TimeDuration.ONE_SECOND);
    }

    private static void elections(RaftProperties settings) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(settings, ms(ELECTION_MIN_MS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(settings, ms(ELECTION_MAX_MS));
        // A deposed leader sits out elections for this long, even when it alone has the newest entry.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, ms(ELECTION_MAX_MS));
        // By default, a pause of a minute closes the server.
        RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        // A newcomer answers nothing until it has passed its gate, and by default has three election timeouts for that.
        RaftServerConfigKeys.setStagingTimeout(settings, TimeDuration.valueOf(20, TimeUnit.SECONDS));
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(settings, true);
    }

    private static void log(RaftProperties settings, int segmentBytes) {
        Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf(DataDirectory.MAX_ENTRY_BYTES));
        Log.setWriteBufferSize(settings, SizeInBytes.valueOf(DataDirectory.MAX_ENTRY_BYTES + 1024));
        Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.ONE_MB);
        Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(segmentBytes));
        Log.setPreallocatedSize(settings, SizeInBytes.valueOf(segmentBytes / 4));
        Log.setSegmentCacheNumMax(settings, 2);
        // So that it waits for the result of Applier.flush after it has synced the log, and not before.
        Log.StateMachineData.setSync(settings, false);
        Log.setPurgeGap(settings, 1);
        // Composed appends form one chain of futures. One that a snapshot overtakes fails, and so does every later one.
        Log.setAppendEntriesComposeEnabled(settings, false);
        // Logging the commit index doubles the syncs, only to start applying sooner after a restart.
        Log.setLogMetadataEnabled(settings, false);
    }

    private static TimeDuration ms(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
