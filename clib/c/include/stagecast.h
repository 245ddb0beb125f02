/*
 * Stagecast's client for C, and for every language that can call C. docs/c-library.md is its manual.
 *
 * Any thread may call any function, also from an event. No function waits for the network. All texts are UTF-8.
 */
#ifndef STAGECAST_H
#define STAGECAST_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define STAGECAST_SAMPLE_RATE 48000
#define STAGECAST_READ_VALUES 960  /* 10 ms of stereo, left first */
#define STAGECAST_WRITE_VALUES 960 /* 20 ms of mono */
#define STAGECAST_NO_CAPTURE INT64_MIN

typedef struct stagecast_client stagecast_client;

typedef enum {
    STAGECAST_PLAYER,   /* gives sound through stagecast_read */
    STAGECAST_LISTENER, /* gives only events, for an application with a decoder of its own */
    STAGECAST_SPEAKER
} stagecast_role;

typedef enum { STAGECAST_JOINING, STAGECAST_LISTENING, STAGECAST_RECONNECTING, STAGECAST_ENDED } stagecast_state;

/* docs/sdk.md says what each means. Act on a cause only when the state is STAGECAST_ENDED. */
typedef enum {
    STAGECAST_CAUSE_NONE,
    STAGECAST_CAUSE_UNREACHABLE,
    STAGECAST_CAUSE_SERVER_LOST,
    STAGECAST_CAUSE_NO_FEED,
    STAGECAST_CAUSE_LEFT,
    STAGECAST_CAUSE_BAD_TOKEN,
    STAGECAST_CAUSE_TOKEN_EXPIRED,
    STAGECAST_CAUSE_WRONG_ROLE,
    STAGECAST_CAUSE_NO_SUCH_ROOM,
    STAGECAST_CAUSE_ROOM_ENDED,
    STAGECAST_CAUSE_WRONG_CELL,
    STAGECAST_CAUSE_OVERLOADED,
    STAGECAST_CAUSE_UNAVAILABLE,
    STAGECAST_CAUSE_DRAINING,
    STAGECAST_CAUSE_REPLACED,
    STAGECAST_CAUSE_REMOVED,
    STAGECAST_CAUSE_WRONG_VERSION,
    STAGECAST_CAUSE_FAILED,
    STAGECAST_CAUSE_TOO_LATE
} stagecast_cause;

/* What is known of whoever holds the floor. */
typedef enum {
    STAGECAST_PRESENCE_CONNECTED,
    STAGECAST_PRESENCE_LOST,
    STAGECAST_PRESENCE_NONE,
    STAGECAST_PRESENCE_UNKNOWN
} stagecast_presence;

/* What a cued hand-off will do to a speaker. NONE follows when it is over or withdrawn. */
typedef enum { STAGECAST_CUE_NONE, STAGECAST_CUE_GAINS_FLOOR, STAGECAST_CUE_LOSES_FLOOR } stagecast_cue;

/* What a listener or player may ask for besides sound. */
enum { STAGECAST_WANT_MESSAGES = 1, STAGECAST_WANT_LISTENER_COUNT = 2, STAGECAST_WANT_REACTIONS = 4 };

/* What became of a speaker's message. docs/messages.md says what each means. */
typedef enum {
    STAGECAST_SEND_ACCEPTED,
    STAGECAST_SEND_NO_FLOOR,
    STAGECAST_SEND_TOO_FAST,
    STAGECAST_SEND_TOO_LARGE,
    STAGECAST_SEND_BAD_TOPIC,
    STAGECAST_SEND_BAD_TIME,
    STAGECAST_SEND_UNSUPPORTED,
    STAGECAST_SEND_UNCONFIRMED
} stagecast_send_result;

/* Each comment names the fields that the event fills. The others are 0. */
typedef enum {
    STAGECAST_EVENT_STATE,         /* state, cause. A speaker has only STAGECAST_JOINING and STAGECAST_ENDED */
    STAGECAST_EVENT_SEATED,        /* text: the server that a listener or player now hears */
    STAGECAST_EVENT_FRAME,         /* frame */
    STAGECAST_EVENT_PRESENCE,      /* presence */
    STAGECAST_EVENT_SPEAKER_NAMED, /* grant; text: its participant, or empty if the relay cannot tell */
    STAGECAST_EVENT_TALKING,       /* text: who is talking on the room's stage, one participant a line */
    STAGECAST_EVENT_RESUMPTION,    /* text: keep the newest as you would a token, for stagecast_join */
    STAGECAST_EVENT_FLOOR,         /* grant: under which a speaker now holds the floor, or 0 */
    STAGECAST_EVENT_LANES,         /* lanes: how many brokers a speaker reaches. One is enough */
    STAGECAST_EVENT_WARNING,       /* text: for your log */
    STAGECAST_EVENT_CUE,           /* cue; cue_ns: when it is due, on stagecast_now_ns, for a countdown */

    /* These come only after stagecast_want, stagecast_send_message or stagecast_set_hand. */
    STAGECAST_EVENT_MESSAGE,         /* message; grant and text: its speaker's, or 0 and empty for the backend */
    STAGECAST_EVENT_MESSAGES_MISSED, /* count: so many were lost here in their sender's order; grant, text: as above */
    STAGECAST_EVENT_SEND_RESULT,     /* result; tag: as given to stagecast_send_message */
    STAGECAST_EVENT_LISTENER_COUNT,  /* count */
    STAGECAST_EVENT_REACTION,        /* text: its name; count: the room's running total. One comes for each name */
    STAGECAST_EVENT_HAND_LOWERED     /* by the backend, or after a minute without a seat */
} stagecast_event_kind;

/* One Opus packet. Frames come in rising order of grant and sequence, and never after they expire. */
typedef struct {
    int64_t grant;
    int64_t sequence; /* a skipped one is a lost frame, unless the grant changed or a take starts */
    bool starts_take;
    int64_t media_us; /* where it starts in its take */
    int32_t duration_us;
    int64_t capture_ns; /* the earliest that it can have been captured, on stagecast_now_ns */
    int64_t expires_ns; /* at most 400 ms after that */
    const uint8_t *packet;
    size_t packet_bytes;
} stagecast_frame;

/* A listener gets it as it arrives. A player gets it once stagecast_read has given the sound of its capture time. */
typedef struct {
    const char *topic;
    const uint8_t *data; /* a zero follows it, so text may be used as it is */
    size_t data_bytes;
    int64_t number;     /* in its sender's order */
    int64_t sent_ns;    /* on stagecast_now_ns */
    int64_t capture_ns; /* on stagecast_now_ns, or STAGECAST_NO_CAPTURE */
    int64_t expires_ns; /* from then on its speaker may have lost the floor, or INT64_MAX */
    bool retained;
} stagecast_message;

/* It and its pointers are valid until the handler returns. */
typedef struct {
    stagecast_event_kind kind;
    stagecast_state state;
    stagecast_cause cause;
    stagecast_presence presence;
    int64_t grant;
    int32_t lanes;
    const char *text; /* never NULL */
    stagecast_frame frame;
    stagecast_cue cue;
    int64_t cue_ns;
    stagecast_message message;
    int64_t count;
    stagecast_send_result result;
    int64_t tag;
} stagecast_event;

typedef struct {
    stagecast_role role;
    const char *relay_url;
    /* A PEM file of the authorities to trust for HTTPS, such as the cluster's ca.pem. NULL means the system's. */
    const char *authority_file;
    /* Called on the client's own thread, which reads no datagram meanwhile, so keep it short. It may be NULL. */
    void (*on_event)(void *context, const stagecast_event *event);
    void *context;
} stagecast_options;

/* What a player has made of its frames since it last joined. */
typedef struct {
    int64_t played_ns;
    int64_t recovered_ns; /* lost sound that the next packet had a rough copy of */
    int64_t concealed_ns; /* sound that was made up */
    int64_t delay_ns;     /* from the last frame's capture until stagecast_read gave it */
} stagecast_stats;

/* Makes a client that is in no room yet. Returns NULL on failure. */
stagecast_client *stagecast_open(const stagecast_options *options);

/*
 * Joins the room that the token names, in place of any present one, and keeps trying until it is turned away for good.
 * The resumption may be NULL. Returns false, and stays where it is, if the token is malformed.
 * A speaker that has ended for its token stays the same device, so one that has replaced it keeps the air.
 */
bool stagecast_join(stagecast_client *client, const char *token, const char *resumption);

/* Gives up the seat and stops using the network, until the next stagecast_join. */
void stagecast_leave(stagecast_client *client);

/* Call it when the platform says that the device is on another network. */
void stagecast_network_changed(stagecast_client *client);

/*
 * Gives a player's next 10 ms, which are silent if there is nothing to play. Call it at the pace of the device.
 * It takes a lock, so call it from an ordinary thread and not from a real-time one.
 */
bool stagecast_read(stagecast_client *player, int16_t sound[STAGECAST_READ_VALUES]);

bool stagecast_get_stats(stagecast_client *player, stagecast_stats *stats);

/* Asks for these STAGECAST_WANT_ bits, from the next stagecast_join on. */
bool stagecast_want(stagecast_client *client, unsigned bits);

/*
 * Plays the sound, the messages and the events that go with them up to 60,000 ms later. Raising it pauses for the
 * difference, and lowering it skips that much sound but no message. It holds for later rooms too. Frames stay live.
 */
bool stagecast_set_delay(stagecast_client *player, int32_t delay_ms);

/* How long after stagecast_read its sound is heard, up to a second. Timed messages wait for that too. */
bool stagecast_set_output_latency(stagecast_client *player, int32_t latency_ms);

/* Adds to the room's total of one of its reactions. */
bool stagecast_react(stagecast_client *client, const char *name, int32_t count);

/* Call it after stagecast_join. The next join or leave takes the hand down. */
bool stagecast_set_hand(stagecast_client *client, bool raised);

/*
 * Sends a message to the room. capture_ns is the moment of the sound that it goes with, or STAGECAST_NO_CAPTURE. If it
 * returns true, one STAGECAST_EVENT_SEND_RESULT with this tag follows.
 */
bool stagecast_send_message(stagecast_client *speaker, const char *topic, const void *data, size_t data_bytes,
                            int64_t capture_ns, bool retain, int64_t tag);

/*
 * Encodes and sends a speaker's next 20 ms. Without the floor they are dropped. capture_ns is when their last sample
 * was captured, on stagecast_now_ns: take it from the device's timestamp. Their 400 ms count from then.
 */
bool stagecast_write_at(stagecast_client *speaker, const int16_t sound[STAGECAST_WRITE_VALUES], int64_t capture_ns);

/* The same for a device that has no timestamps. The sound's age is guessed from the pace of the calls. */
bool stagecast_write(stagecast_client *speaker, const int16_t sound[STAGECAST_WRITE_VALUES]);

/* The same for an Opus packet of your own, of at most 1,100 bytes and 120 ms. */
bool stagecast_send(stagecast_client *speaker, const uint8_t *packet, size_t bytes, int32_t duration_us,
                    int64_t capture_ns);

/*
 * Leaves and frees the client, which no thread may use from then on. No event follows. It waits for an event that
 * is running on another thread, so that event must not wait for the caller.
 */
void stagecast_close(stagecast_client *client);

/* Why this thread's last call that returned false or NULL did so. */
const char *stagecast_error(void);

/* The clock of every time that the library takes or gives: CLOCK_MONOTONIC. */
int64_t stagecast_now_ns(void);

const char *stagecast_state_name(stagecast_state state);
const char *stagecast_cause_name(stagecast_cause cause);
const char *stagecast_send_result_name(stagecast_send_result result);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
