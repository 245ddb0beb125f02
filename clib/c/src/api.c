/* The functions of stagecast.h. They check what C can get wrong, and the core checks the rest. */
#include "client.h"
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifdef __ENVIRONMENT_IPHONE_OS_VERSION_MIN_REQUIRED__
#define PLATFORM SC_PLATFORM_IOS
#else
#define PLATFORM SC_PLATFORM_NATIVE
#endif

/* Far more than any URL, token, resumption or packet. It keeps a wild argument from filling the core's heap. */
#define LONGEST_ARGUMENT 65536

static bool ask(stagecast_client *client, sc_request request) {
    if (!client) return sc_fail("the client is NULL");
    if (request.length > LONGEST_ARGUMENT) return sc_fail("an argument is over %d bytes long", LONGEST_ARGUMENT);
    sc_lock();
    bool done = sc_call(client, request) != SC_REFUSED;
    if (!request.answer || !done || client->first_event) sc_wake(client); /* a mere question leaves it nothing to do */
    sc_unlock();
    return done;
}

static bool has_role(stagecast_role role, const stagecast_client *client) {
    return !client || client->role == role ||
           sc_fail("this needs a client opened as STAGECAST_%s", role == STAGECAST_PLAYER ? "PLAYER" : "SPEAKER");
}

static bool listens(const stagecast_client *client) {
    return !client || client->role != STAGECAST_SPEAKER ||
           sc_fail("this needs a client opened as STAGECAST_PLAYER or STAGECAST_LISTENER");
}

static bool ask_as(stagecast_role role, stagecast_client *client, sc_request request) {
    if (!request.bytes && !request.answer) return sc_fail("the buffer is NULL");
    if (request.answer) memset(request.answer, 0, request.answer_room);
    return has_role(role, client) && ask(client, request);
}

static void destroy(stagecast_client *client) {
    sc_lock();
    sc_delist(client);
    sc_drop_events(client);
    sc_unlock();
    int descriptors[] = {client->udp, client->wake[0], client->wake[1]};
    for (int i = 0; i < 3; i++) {
        if (descriptors[i] >= 0) close(descriptors[i]);
    }
    sc_free_tls(client->tls);
    for (int i = 0; i < SC_MOST_DECODERS; i++) free(client->decoders[i]);
    free(client->encoder);
    free(client);
}

static void *live(void *its_client) {
    stagecast_client *client = its_client;
    sc_lock();
    sc_run(client);
    sc_unlock();
    if (client->frees_itself) {
        pthread_detach(pthread_self());
        destroy(client);
    }
    return NULL;
}

static bool start(stagecast_client *client) {
    if (pipe(client->wake) != 0 || !sc_open_udp(client)) return sc_fail("cannot open a socket: %s", strerror(errno));
    sc_prepare(client->wake[0]);
    sc_prepare(client->wake[1]);
    int failure = sc_start_thread(&client->thread, live, client);
    return !failure || sc_fail("cannot start a thread: %s", strerror(failure));
}

stagecast_client *stagecast_open(const stagecast_options *options) {
    if (!options || !options->relay_url || (unsigned) options->role > STAGECAST_SPEAKER) {
        sc_fail("the options must give a role and a relay_url");
        return NULL;
    }
    sc_watch_for_exit();
    SSL_CTX *tls = NULL;
    if (options->authority_file && !(tls = sc_new_tls(options->authority_file))) {
        sc_fail("cannot read PEM certificates from %s", options->authority_file);
        return NULL;
    }
    stagecast_client *client = sc_allocate(sizeof *client);
    *client = (stagecast_client){.role = options->role,
                                 .on_event = options->on_event,
                                 .context = options->context,
                                 .wake = {-1, -1},
                                 .udp = -1,
                                 .tls = tls};
    sc_request request = {.call = SC_CALL_OPEN,
                          .numbers = {options->role, PLATFORM},
                          .bytes = options->relay_url,
                          .length = strnlen(options->relay_url, LONGEST_ARGUMENT)};
    sc_lock();
    sc_enlist(client);
    bool opened = sc_call(client, request) != SC_REFUSED;
    bool started = opened && start(client);
    if (opened && !started) sc_call(client, (sc_request){.call = SC_CALL_CLOSE});
    sc_unlock();
    if (started) return client;
    destroy(client);
    return NULL;
}

bool stagecast_join(stagecast_client *client, const char *token, const char *resumption) {
    if (!token) return sc_fail("the token is NULL");
    size_t split = strlen(token), length = split + (resumption ? strlen(resumption) : 0);
    char *both = sc_allocate(length + 1);
    memcpy(both, token, split);
    if (resumption) memcpy(both + split, resumption, length - split);
    bool done =
        ask(client, (sc_request){.call = SC_CALL_JOIN, .numbers = {(int64_t) split}, .bytes = both, .length = length});
    free(both);
    return done;
}

void stagecast_leave(stagecast_client *client) { ask(client, (sc_request){.call = SC_CALL_LEAVE}); }

void stagecast_network_changed(stagecast_client *client) { ask(client, (sc_request){.call = SC_CALL_NETWORK_CHANGED}); }

bool stagecast_read(stagecast_client *player, int16_t sound[STAGECAST_READ_VALUES]) {
    sc_request request = {.call = SC_CALL_READ, .answer = sound, .answer_room = STAGECAST_READ_VALUES * sizeof *sound};
    return ask_as(STAGECAST_PLAYER, player, request);
}

bool stagecast_get_stats(stagecast_client *player, stagecast_stats *stats) {
    sc_request request = {.call = SC_CALL_STATS, .answer = stats, .answer_room = sizeof *stats};
    return ask_as(STAGECAST_PLAYER, player, request);
}

bool stagecast_want(stagecast_client *client, unsigned bits) {
    return listens(client) && ask(client, (sc_request){.call = SC_CALL_WANT, .numbers = {bits}});
}

bool stagecast_set_delay(stagecast_client *player, int32_t delay_ms) {
    sc_request request = {.call = SC_CALL_SET_DELAY, .numbers = {delay_ms * SC_MS}};
    return has_role(STAGECAST_PLAYER, player) && ask(player, request);
}

bool stagecast_set_output_latency(stagecast_client *player, int32_t latency_ms) {
    sc_request request = {.call = SC_CALL_SET_OUTPUT_LATENCY, .numbers = {latency_ms * SC_MS}};
    return has_role(STAGECAST_PLAYER, player) && ask(player, request);
}

bool stagecast_react(stagecast_client *client, const char *name, int32_t count) {
    if (!name) return sc_fail("the name is NULL");
    sc_request request = {.call = SC_CALL_REACT, .numbers = {count}, .bytes = name, .length = strlen(name)};
    return listens(client) && ask(client, request);
}

bool stagecast_set_hand(stagecast_client *client, bool raised) {
    return listens(client) && ask(client, (sc_request){.call = SC_CALL_SET_HAND, .numbers = {raised}});
}

bool stagecast_send_message(stagecast_client *speaker, const char *topic, const void *data, size_t data_bytes,
                            int64_t capture_ns, bool retain, int64_t tag) {
    if (!topic || (!data && data_bytes)) return sc_fail("the topic or the data is NULL");
    if (data_bytes > LONGEST_ARGUMENT) return sc_fail("an argument is over %d bytes long", LONGEST_ARGUMENT);
    size_t split = strlen(topic) + 1;
    char *both = sc_allocate(split + data_bytes);
    memcpy(both, topic, split);
    if (data) memcpy(both + split, data, data_bytes);
    sc_request request = {.call = SC_CALL_SEND_MESSAGE,
                          .numbers = {tag, capture_ns, retain},
                          .bytes = both,
                          .length = split + data_bytes};
    bool done = ask_as(STAGECAST_SPEAKER, speaker, request);
    free(both);
    return done;
}

bool stagecast_write_at(stagecast_client *speaker, const int16_t sound[STAGECAST_WRITE_VALUES], int64_t capture_ns) {
    sc_request request = {.call = SC_CALL_WRITE_AT,
                          .numbers = {capture_ns},
                          .bytes = sound,
                          .length = STAGECAST_WRITE_VALUES * sizeof *sound};
    return ask_as(STAGECAST_SPEAKER, speaker, request);
}

bool stagecast_write(stagecast_client *speaker, const int16_t sound[STAGECAST_WRITE_VALUES]) {
    sc_request request = {.call = SC_CALL_WRITE, .bytes = sound, .length = STAGECAST_WRITE_VALUES * sizeof *sound};
    return ask_as(STAGECAST_SPEAKER, speaker, request);
}

bool stagecast_send(stagecast_client *speaker, const uint8_t *packet, size_t bytes, int32_t duration_us,
                    int64_t capture_ns) {
    sc_request request = {.call = SC_CALL_SEND, .numbers = {duration_us, capture_ns}, .bytes = packet, .length = bytes};
    return ask_as(STAGECAST_SPEAKER, speaker, request);
}

void stagecast_close(stagecast_client *client) {
    if (!client) return;
    sc_lock();
    bool is_first = !client->closed; /* an event may close it while another thread waits for that event */
    bool waits = is_first && !pthread_equal(pthread_self(), client->thread);
    if (is_first) {
        sc_call(client, (sc_request){.call = SC_CALL_CLOSE});
        client->closed = true;
        client->frees_itself = !waits;
        sc_wake(client);
    }
    sc_unlock();
    if (waits) {
        pthread_join(client->thread, NULL);
        destroy(client);
    }
}

const char *stagecast_state_name(stagecast_state state) {
    static const char *const names[] = SC_STATE_NAMES;
    return (size_t) state < sizeof names / sizeof *names ? names[state] : "?";
}

const char *stagecast_cause_name(stagecast_cause cause) {
    static const char *const names[] = SC_CAUSE_NAMES;
    return (size_t) cause < sizeof names / sizeof *names ? names[cause] : "?";
}

const char *stagecast_send_result_name(stagecast_send_result result) {
    static const char *const names[] = SC_SEND_RESULT_NAMES;
    return (size_t) result < sizeof names / sizeof *names ? names[result] : "?";
}
