/* The core's events wait here, so that the application gets them outside the lock and may call back. */
#include "client.h"
#include <stdlib.h>
#include <string.h>

/* After this long the client reads and pings before it goes on, so that a slow application keeps its seat. */
#define EVENTS_PER_TURN_NS (20 * SC_MS)

struct sc_queued {
    sc_queued *next;
    int64_t queued_ns, queued_wall_ns;
    stagecast_event event;
    char bytes[];
};

void sc_queue_event(stagecast_client *client, const int64_t *numbers, const void *bytes, size_t length) {
    if (!client->on_event) return;
    sc_queued *queued = sc_allocate(sizeof *queued + length + 1);
    memcpy(queued->bytes, bytes, length);
    queued->queued_wall_ns = sc_wall_ns();
    queued->queued_ns = stagecast_now_ns();
    stagecast_event *event = &queued->event;
    event->kind = (stagecast_event_kind) numbers[0];
    event->text = queued->bytes;
    switch (event->kind) {
    case STAGECAST_EVENT_STATE:
        event->state = (stagecast_state) numbers[1];
        event->cause = (stagecast_cause) numbers[2];
        break;
    case STAGECAST_EVENT_FRAME:
        event->text = "";
        event->frame = (stagecast_frame){.grant = numbers[1],
                                         .sequence = numbers[2],
                                         .starts_take = numbers[3],
                                         .media_us = numbers[4],
                                         .duration_us = (int32_t) numbers[5],
                                         .capture_ns = numbers[6],
                                         .expires_ns = numbers[7],
                                         .packet = (const uint8_t *) queued->bytes,
                                         .packet_bytes = length};
        break;
    case STAGECAST_EVENT_CUE:
        event->cue = (stagecast_cue) numbers[1];
        event->cue_ns = numbers[2];
        break;
    case STAGECAST_EVENT_PRESENCE: event->presence = (stagecast_presence) numbers[1]; break;
    case STAGECAST_EVENT_LANES: event->lanes = (int32_t) numbers[1]; break;
    default: event->grant = numbers[1];
    }
    *(client->first_event ? &client->last_event->next : &client->first_event) = queued;
    client->last_event = queued;
}

/* Only the wall clock goes on while the device sleeps. The margin is that of the listener's own last check. */
static bool has_expired(const sc_queued *queued) {
    if (queued->event.kind != STAGECAST_EVENT_FRAME) return false;
    int64_t last_ns = queued->event.frame.expires_ns - SC_HAND_OVER_NS;
    return stagecast_now_ns() >= last_ns || queued->queued_ns + (sc_wall_ns() - queued->queued_wall_ns) >= last_ns;
}

void sc_deliver_events(stagecast_client *client) {
    int64_t until_ns = stagecast_now_ns() + EVENTS_PER_TURN_NS;
    while (client->first_event && !client->closed && stagecast_now_ns() < until_ns) {
        sc_queued *queued = client->first_event;
        client->first_event = queued->next;
        sc_unlock();
        if (!has_expired(queued)) client->on_event(client->context, &queued->event);
        free(queued);
        sc_lock();
    }
}

void sc_drop_events(stagecast_client *client) {
    for (sc_queued *queued; (queued = client->first_event); free(queued)) client->first_event = queued->next;
}
