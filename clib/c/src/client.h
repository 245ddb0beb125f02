/* What the files of the C half share. They hold sockets, threads and clocks; every decision is the core's. */
#pragma once
#include "../translated/enums.h"
#include "bridge.h"
#include "stagecast.h"
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#define SC_MS INT64_C(1000000)
#define SC_REFUSED (-1)

typedef struct sc_stream sc_stream;
typedef struct sc_queued sc_queued;

/* The lock guards all of it. Until the exit, only the client's thread reads, replaces or closes its sockets. */
struct stagecast_client {
    stagecast_client *next;
    int32_t id;
    stagecast_role role;
    void (*on_event)(void *context, const stagecast_event *event);
    void *context;
    pthread_t thread;
    int wake[2];
    int udp;
    int udp_family;
    sc_stream *streams;
    SSL_CTX *tls;
    struct OpusDecoder *decoders[SC_MOST_DECODERS];
    struct OpusEncoder *encoder;
    sc_queued *first_event, *last_event;
    bool closed;
    bool frees_itself;
};

typedef struct {
    int32_t call;
    int64_t numbers[3];
    const void *bytes;
    size_t length;
    void *answer;
    size_t answer_room;
} sc_request;

typedef union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} sc_address;

/* core.c. One lock serves the whole process, since the core has one heap. Functions that take a client need it held. */
void sc_lock(void);
void sc_unlock(void);
bool sc_has_lock(void);
void sc_leave_all(void);
void sc_enlist(stagecast_client *client);
void sc_delist(stagecast_client *client);
stagecast_client *sc_find(int32_t id);
int64_t sc_call(stagecast_client *client, sc_request request);
bool sc_fail(const char *format, ...) __attribute__((format(printf, 1, 2)));
void *sc_allocate(size_t bytes);
int64_t sc_wall_ns(void);

/* exit.c. Use OpenSSL only with the lock held and the process not exiting, or while it is borrowed. */
void sc_watch_for_exit(void);
bool sc_is_exiting(void);
bool sc_borrow_openssl(void);
void sc_return_openssl(void);

/* loop.c */
int sc_start_thread(pthread_t *thread, void *(*work)(void *), void *argument);
void sc_run(stagecast_client *client);
void sc_wake(stagecast_client *client);

/* events.c */
void sc_queue_event(stagecast_client *client, const int64_t *numbers, const void *bytes, size_t length);
void sc_deliver_events(stagecast_client *client);
void sc_drop_events(stagecast_client *client);

/* sockets.c. The core's form of an address is three numbers: the halves of an IPv6 address, and a port. */
int sc_prepare(int descriptor);
bool sc_is_ipv4(const int64_t *numbers);
socklen_t sc_address_from(const int64_t *numbers, int family, sc_address *address);
bool sc_open_udp(stagecast_client *client);
bool sc_transmit(stagecast_client *client, const int64_t *to, const void *bytes, size_t length);
void sc_read_udp(stagecast_client *client);
bool sc_look_up(stagecast_client *client, int64_t number, const char *name, size_t length);

/* streams.c */
SSL_CTX *sc_new_tls(const char *authority_file);
void sc_free_tls(SSL_CTX *tls);
void sc_connect(stagecast_client *client, int64_t id, const int64_t *to);
void sc_secure(stagecast_client *client, int64_t id, const char *name, size_t length);
bool sc_put(stagecast_client *client, int64_t id, const void *bytes, size_t length);
void sc_hang_up(stagecast_client *client, int64_t id);
int sc_watch_streams(stagecast_client *client, struct pollfd *watched, int room);
void sc_read_streams(stagecast_client *client);
bool sc_flush_streams(stagecast_client *client);

/* codec.c */
void sc_start_decoder(stagecast_client *client, int number);
int sc_decode(stagecast_client *client, int number, void *bytes, size_t length, int most_samples, bool copy);
void sc_start_encoder(stagecast_client *client, int bit_rate, int expected_loss_percent, int complexity);
int sc_encode(stagecast_client *client, void *bytes, size_t length, int most_bytes);

/* platform_*.c */
bool sc_trust_system(SSL_CTX *tls);
