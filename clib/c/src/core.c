/* The way into the translated core, and the services that it asks for. */
#include "client.h"
#include <openssl/rand.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "the core gives sound and figures little-endian");

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static stagecast_client *clients;
static int32_t last_id;
static stagecast_client *caller;
static const sc_request *at_hand;
static _Thread_local volatile bool has_lock;
static _Thread_local char error[512];

void sc_lock(void) {
    has_lock = true;
    pthread_mutex_lock(&lock);
}

void sc_unlock(void) {
    pthread_mutex_unlock(&lock);
    has_lock = false;
}

bool sc_has_lock(void) { return has_lock; }

void sc_leave_all(void) {
    for (stagecast_client *each = clients; each; each = each->next) {
        sc_call(each, (sc_request){.call = SC_CALL_LEAVE});
        sc_flush_streams(each);
    }
}

void sc_enlist(stagecast_client *client) {
    if (last_id == 0) sc_core_start(0, NULL);
    client->id = ++last_id;
    client->next = clients;
    clients = client;
}

void sc_delist(stagecast_client *client) {
    stagecast_client **link = &clients;
    while (*link != client) link = &(*link)->next;
    *link = client->next;
}

stagecast_client *sc_find(int32_t id) {
    stagecast_client *client = clients;
    while (client && client->id != id) client = client->next;
    return client;
}

int64_t sc_call(stagecast_client *client, sc_request request) {
    if (client->closed || sc_is_exiting()) { /* a closed client's last event may still be running */
        sc_fail(client->closed ? "the client is closed" : "the process is exiting");
        return SC_REFUSED;
    }
    caller = client;
    at_hand = &request;
    int64_t result = sc_core_call(client->id, request.call, request.numbers[0], request.numbers[1], request.numbers[2],
                                  (intptr_t) request.bytes, (int32_t) request.length);
    at_hand = NULL;
    return result;
}

bool sc_fail(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(error, sizeof error, format, arguments);
    va_end(arguments);
    return false;
}

const char *stagecast_error(void) { return error; }

/* Zeroed. Like the core, it ends the process when memory runs out. */
void *sc_allocate(size_t bytes) {
    void *memory = calloc(1, bytes);
    if (!memory) abort();
    return memory;
}

static int64_t read_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * (1000 * SC_MS) + now.tv_nsec;
}

int64_t stagecast_now_ns(void) { return read_ns(CLOCK_MONOTONIC); }

int64_t sc_wall_ns(void) { return read_ns(CLOCK_REALTIME); }

static int64_t random_bits(void) {
    int64_t bits;
    if (RAND_bytes((unsigned char *) &bits, sizeof bits) != 1) abort(); /* or its keys could be guessed */
    return bits;
}

int64_t sc_serve(int32_t service, const void *its_numbers, int32_t count, void *bytes, int32_t length) {
    const int64_t *numbers = its_numbers;
    (void) count;
    switch (service) {
    case SC_SERVICE_NOW_NS: return stagecast_now_ns();
    case SC_SERVICE_WALL_MS: return sc_wall_ns() / SC_MS;
    case SC_SERVICE_RANDOM: return random_bits();
    case SC_SERVICE_TRANSMIT: return sc_transmit(caller, numbers, bytes, length);
    case SC_SERVICE_PUT: return sc_put(caller, numbers[0], bytes, length);
    case SC_SERVICE_LOOK_UP: return sc_look_up(caller, numbers[0], bytes, length);
    case SC_SERVICE_DECODE: return sc_decode(caller, (int) numbers[2], bytes, length, (int) numbers[0], numbers[1]);
    case SC_SERVICE_ENCODE: return sc_encode(caller, bytes, length, (int) numbers[0]);
    case SC_SERVICE_START_DECODER: sc_start_decoder(caller, (int) numbers[0]); break;
    case SC_SERVICE_START_ENCODER:
        sc_start_encoder(caller, (int) numbers[0], (int) numbers[1], (int) numbers[2]);
        break;
    case SC_SERVICE_CONNECT: sc_connect(caller, numbers[0], numbers + 1); break;
    case SC_SERVICE_SECURE: sc_secure(caller, numbers[0], bytes, length); break;
    case SC_SERVICE_HANG_UP: sc_hang_up(caller, numbers[0]); break;
    case SC_SERVICE_TELL: sc_queue_event(caller, numbers, bytes, length); break;
    case SC_SERVICE_REFUSE: sc_fail("%.*s", length, (const char *) bytes); break;
    case SC_SERVICE_ANSWER:
        if ((size_t) length != at_hand->answer_room) abort();
        memcpy(at_hand->answer, bytes, length);
        break;
    default: abort();
    }
    return 0;
}
