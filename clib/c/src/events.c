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
    case STAGECAST_EVENT_MESSAGE: {
        size_t topic_at = (size_t) numbers[6] + 1, data_at = topic_at + (size_t) numbers[7] / 2 + 1;
        event->grant = numbers[1];
        event->message = (stagecast_message){.topic = queued->bytes + topic_at,
                                             .data = (const uint8_t *) queued->bytes + data_at,
                                             .data_bytes = length - data_at,
                                             .number = numbers[2],
                                             .sent_ns = numbers[3],
                                             .capture_ns = numbers[4],
                                             .expires_ns = numbers[5],
                                             .retained = numbers[7] % 2};
        break;
    }
    case STAGECAST_EVENT_MESSAGES_MISSED:
        event->grant = numbers[1];
        event->count = numbers[2];
        break;
    case STAGECAST_EVENT_SEND_RESULT:
        event->result = (stagecast_send_result) numbers[1];
        event->tag = numbers[2];
        break;
    case STAGECAST_EVENT_LISTENER_COUNT:
    case STAGECAST_EVENT_REACTION: event->count = numbers[1]; break;
    case STAGECAST_EVENT_PRESENCE: event->presence = (stagecast_presence) numbers[1]; break;
    case STAGECAST_EVENT_LANES: event->lanes = (int32_t) numbers[1]; break;
    default: event->grant = numbers[1];
    }
    *(client->first_event ? &client->last_event->next : &client->first_event) = queued;
    client->last_event = queued;
}

/* Only the wall clock goes on while the device sleeps. */
static bool is_past(const sc_queued *queued, int64_t last_ns) {
    return stagecast_now_ns() >= last_ns || queued->queued_ns + (sc_wall_ns() - queued->queued_wall_ns) >= last_ns;
}

/* A frame's margin is that of the listener's own last check. */
static void deliver(stagecast_client *client, sc_queued *queued) {
    stagecast_event *event = &queued->event;
    if (event->kind == STAGECAST_EVENT_FRAME && is_past(queued, event->frame.expires_ns - SC_HAND_OVER_NS)) return;
    if (event->kind == STAGECAST_EVENT_MESSAGE && is_past(queued, event->message.expires_ns)) {
        *event = (stagecast_event){
            .kind = STAGECAST_EVENT_MESSAGES_MISSED, .grant = event->grant, .text = event->text, .count = 1};
    }
    client->on_event(client->context, event);
}

void sc_deliver_events(stagecast_client *client) {
    int64_t until_ns = stagecast_now_ns() + EVENTS_PER_TURN_NS;
    while (client->first_event && !client->closed && stagecast_now_ns() < until_ns) {
        sc_queued *queued = client->first_event;
        client->first_event = queued->next;
        sc_unlock();
        deliver(client, queued);
        free(queued);
        sc_lock();
    }
}

void sc_drop_events(stagecast_client *client) {
    for (sc_queued *queued; (queued = client->first_event); free(queued)) client->first_event = queued->next;
}
