package com.stagecast.relay.api.wire;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.RoomQuality;
import com.stagecast.relay.control.ops.RoomReactions;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import java.util.List;
import java.util.Map;

/** The whole API. The server and the client both work from this list, and a test holds the OpenAPI file to it. */
public final class Endpoints {
    /** Carries a write's request id. */
    public static final String REQUEST_ID_HEADER = "Idempotency-Key";

    private static final Map<String, Object> PAGE = Map.of("after", "", "limit", 100);
    private static final Map<String, Object> ANY_FLOOR =
            Map.of("expected_grant", Write.ANY_GRANT, "expected_revision", Write.ANY_REVISION);
    private static final Map<String, Object> ANY_REVISION = Map.of("expected_revision", Write.ANY_REVISION);

    public static final List<Endpoint> ALL = List.of(
            Endpoint.of("POST /v1/rooms", Write.CreateRoom.class, RoomInfo.class)
                    .withDefaults(Map.of(
                            "cells",
                            List.of(),
                            "handoff",
                            "barrier",
                            "region",
                            "",
                            "tier",
                            "standard",
                            "record",
                            false,
                            "empty_timeout_s",
                            0,
                            "max_listeners",
                            0,
                            "reactions",
                            List.of())),
            Endpoint.of("GET /v1/rooms", Read.ListRooms.class, Read.RoomPage.class)
                    .withDefaults(PAGE),
            Endpoint.of("GET /v1/rooms/{room}", Read.GetRoom.class, RoomInfo.class),
            Endpoint.of("DELETE /v1/rooms/{room}", Write.EndRoom.class, RoomInfo.class)
                    .withDefaults(Map.of("expected_id", Write.EndRoom.ANY_ID)),
            Endpoint.of("PUT /v1/rooms/{room}/cells", Write.AssignCells.class, RoomInfo.class),
            Endpoint.of("PUT /v1/rooms/{room}/floor", Write.GrantFloor.class, RoomInfo.class)
                    .withDefaults(Map.of(
                            "expected_grant", Write.ANY_GRANT, "cue_ms", 0, "expected_revision", Write.ANY_REVISION)),
            Endpoint.of("DELETE /v1/rooms/{room}/floor", Write.RevokeFloor.class, RoomInfo.class)
                    .withDefaults(ANY_FLOOR),
            Endpoint.of("PUT /v1/rooms/{room}/stage", Write.SetStage.class, RoomInfo.class)
                    .withDefaults(ANY_FLOOR),
            Endpoint.of("POST /v1/rooms/{room}/messages", Write.SendMessage.class, Write.Sent.class)
                    .withDefaults(Map.of("text", "", "binary", "", "capture_at_ms", 0, "retain", false)),
            Endpoint.of("GET /v1/rooms/{room}/retained", Read.ListRetained.class, Read.Retained.class),
            Endpoint.of("GET /v1/rooms/{room}/speakers", Read.ListSpeakers.class, Read.SpeakerPage.class)
                    .withDefaults(PAGE),
            Endpoint.of("GET /v1/rooms/{room}/counts", Read.GetCounts.class, Read.Counts.class),
            Endpoint.of("GET /v1/rooms/{room}/quality", Read.GetQuality.class, RoomQuality.class),
            Endpoint.of("GET /v1/rooms/{room}/listeners", Read.ListListeners.class, Read.ListenerPage.class)
                    .withDefaults(PAGE),
            Endpoint.of(
                    "GET /v1/rooms/{room}/listeners/{participant}", Read.GetAssignment.class, Read.Assignment.class),
            Endpoint.of(
                    "GET /v1/rooms/{room}/listeners/{participant}/diagnosis",
                    Read.Diagnose.class,
                    Read.Diagnosis.class),
            Endpoint.of(
                    "DELETE /v1/rooms/{room}/participants/{participant}",
                    Write.RemoveParticipant.class,
                    RoomInfo.class),
            Endpoint.of("GET /v1/rooms/{room}/presence", Read.ListPresence.class, Read.PresencePage.class)
                    .withDefaults(Map.of("cursor", "")),
            Endpoint.of("GET /v1/rooms/{room}/reactions", Read.GetReactions.class, RoomReactions.class),
            Endpoint.of("GET /v1/rooms/{room}/hands", Read.ListHands.class, Read.HandPage.class)
                    .withDefaults(PAGE),
            Endpoint.of("DELETE /v1/rooms/{room}/hands", Write.LowerHands.class, RoomInfo.class)
                    .withFixed("participant", ""),
            Endpoint.of("DELETE /v1/rooms/{room}/hands/{participant}", Write.LowerHands.class, RoomInfo.class),
            Endpoint.of("GET /v1/rooms/{room}/hand-events", Read.ListHandEvents.class, Read.HandEventPage.class)
                    .withDefaults(Map.of("cursor", "")),
            Endpoint.of("PUT /v1/rooms/{room}/recording", Write.StartRecording.class, RoomInfo.class)
                    .withDefaults(ANY_REVISION),
            Endpoint.of("DELETE /v1/rooms/{room}/recording", Write.StopRecording.class, RoomInfo.class)
                    .withDefaults(ANY_REVISION),
            Endpoint.of("GET /v1/recordings", Read.ListRecordings.class, Read.RecordingPage.class)
                    .withDefaults(Map.of("room", "", "before", 0, "limit", 100)),
            Endpoint.of("GET /v1/events", Read.ListEvents.class, Read.EventPage.class)
                    .withDefaults(Map.of("room", "", "after", 0, "limit", 100, "also", "")),
            Endpoint.of("GET /v1/webhooks", Read.ListWebhooks.class, Read.Webhooks.class),
            Endpoint.of("PUT /v1/webhooks/{name}", Write.PutWebhook.class, Write.Change.class),
            Endpoint.of("DELETE /v1/webhooks/{name}", Write.RemoveWebhook.class, Write.Change.class),
            Endpoint.of("DELETE /v1/token-keys/{thumbprint}", Write.RetireTokenKey.class, Write.Change.class),
            Endpoint.of("GET /v1/overview", Read.GetOverview.class, Read.Overview.class)
                    .withDefaults(Map.of("search", "", "offset", 0, "limit", 20)),
            Endpoint.of("GET /v1/cluster", Read.GetCluster.class, ClusterInfo.class),
            Endpoint.of("PUT /v1/cluster", Write.FoundCluster.class, Write.Change.class),
            Endpoint.of("PUT /v1/cluster/level", Write.RaiseLevel.class, Write.Change.class)
                    .withFixed("cell", ""),
            Endpoint.of("PUT /v1/cells/{cell}/level", Write.RaiseLevel.class, Write.Change.class),
            Endpoint.of("PUT /v1/cells/{name}", Write.PutCell.class, Write.Change.class)
                    .withDefaults(Map.of("weight", Cell.DEFAULT_WEIGHT)),
            Endpoint.of("DELETE /v1/cells/{name}", Write.RemoveCell.class, Write.Change.class),
            Endpoint.of("PUT /v1/cells/{name}/drain", Write.Drain.class, Write.Change.class)
                    .withDefaults(Map.of("force", false, "expected_revision", Write.ANY_REVISION))
                    .withFixed("target", "cell"),
            Endpoint.of("DELETE /v1/cells/{name}/drain", Write.CancelDrain.class, Write.Change.class)
                    .withDefaults(ANY_REVISION)
                    .withFixed("target", "cell"),
            Endpoint.of("PUT /v1/nodes/{name}", Write.PutNode.class, Write.Change.class)
                    .withDefaults(Map.of(
                            "cell",
                            "",
                            "lane",
                            "a",
                            "spare",
                            false,
                            "region",
                            "",
                            "seats",
                            0,
                            "other_addresses",
                            List.of(),
                            "private_address",
                            ""))
                    .withFixed("drain_by_ms", 0)
                    .withFixed("edge_url", ""),
            Endpoint.of("DELETE /v1/nodes/{name}", Write.RemoveNode.class, Write.Change.class),
            Endpoint.of("PUT /v1/nodes/{name}/fence", Write.FenceBroker.class, Write.Change.class),
            Endpoint.of("PUT /v1/nodes/{name}/drain", Write.Drain.class, Write.Change.class)
                    .withDefaults(Map.of("force", false, "expected_revision", Write.ANY_REVISION))
                    .withFixed("target", "node"),
            Endpoint.of("DELETE /v1/nodes/{name}/drain", Write.CancelDrain.class, Write.Change.class)
                    .withDefaults(ANY_REVISION)
                    .withFixed("target", "node"));

    private Endpoints() {}

    public static Endpoint of(Request<?> request) {
        return ALL.stream()
                .filter(endpoint -> endpoint.serves(request))
                .findFirst()
                .orElseThrow();
    }
}
