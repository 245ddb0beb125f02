/* The tunnels' TCP connections, with or without TLS. The core only marks and fills them; the client's thread does the
 * rest. */
#include "client.h"
#include <errno.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Audio that waited behind more than this would arrive too late to be played. */
#define WAITING_BYTES 8192
#define SEND_BUFFER_BYTES 16384

/* A whole TLS record, so that nothing stays inside OpenSSL where poll cannot see it. */
#define READ_BYTES 16384
#define READS_PER_TURN 64

struct sc_stream {
    sc_stream *next;
    int64_t id;
    int socket;
    const struct pollfd *watch; /* from sc_watch_streams until sc_read_streams */
    SSL *tls;
    bool connected, awaits_room, broken, hung_up;
    const char *distrust;
    size_t waiting_bytes;
    char waiting[WAITING_BYTES];
};

static SSL_CTX *new_tls(const char *authority_file) {
    SSL_CTX *tls = SSL_CTX_new(TLS_client_method());
    if (!tls) return NULL;
    SSL_CTX_set_verify(tls, SSL_VERIFY_PEER, NULL);
    SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION);
    SSL_CTX_set_mode(tls, SSL_MODE_ENABLE_PARTIAL_WRITE);
    if (authority_file ? SSL_CTX_load_verify_locations(tls, authority_file, NULL) : sc_trust_system(tls)) return tls;
    SSL_CTX_free(tls);
    ERR_clear_error();
    return NULL;
}

SSL_CTX *sc_new_tls(const char *authority_file) {
    if (!sc_borrow_openssl()) return NULL;
    SSL_CTX *tls = new_tls(authority_file);
    sc_return_openssl();
    return tls;
}

void sc_free_tls(SSL_CTX *tls) {
    if (!sc_borrow_openssl()) return;
    SSL_CTX_free(tls);
    sc_return_openssl();
}

/* The core names only streams that it has neither hung up nor been told the end of. */
static sc_stream *find(stagecast_client *client, int64_t id) {
    sc_stream *stream = client->streams;
    while (stream->id != id) stream = stream->next;
    return stream;
}

void sc_connect(stagecast_client *client, int64_t id, const int64_t *to) {
    sc_stream *stream = sc_allocate(sizeof *stream);
    stream->id = id;
    stream->distrust = "";
    stream->next = client->streams;
    client->streams = stream;
    sc_address address;
    socklen_t size = sc_address_from(to, sc_is_ipv4(to) ? AF_INET : AF_INET6, &address);
    stream->socket = sc_prepare(socket(address.any.sa_family, SOCK_STREAM, 0));
    setsockopt(stream->socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(stream->socket, SOL_SOCKET, SO_SNDBUF, &(int){SEND_BUFFER_BYTES}, sizeof(int));
    stream->broken = connect(stream->socket, &address.any, size) != 0 && errno != EINPROGRESS;
}

void sc_secure(stagecast_client *client, int64_t id, const char *its_name, size_t length) {
    sc_stream *stream = find(client, id);
    char *name = memcpy(sc_allocate(length + 1), its_name, length);
    SSL *tls = stream->tls = client->tls ? SSL_new(client->tls) : NULL;
    bool is_set_up = tls && SSL_set_fd(tls, stream->socket) &&
                     (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), name) ||
                      (SSL_set1_host(tls, name) && SSL_set_tlsext_host_name(tls, name)));
    if (is_set_up) SSL_set_connect_state(tls);
    stream->broken |= !is_set_up;
    free(name);
}

bool sc_put(stagecast_client *client, int64_t id, const void *bytes, size_t length) {
    sc_stream *stream = find(client, id);
    if (length > WAITING_BYTES - stream->waiting_bytes) return false;
    memcpy(stream->waiting + stream->waiting_bytes, bytes, length);
    stream->waiting_bytes += length;
    return true;
}

void sc_hang_up(stagecast_client *client, int64_t id) { find(client, id)->hung_up = true; }

/* Takes the result of a read or a write, and says whether bytes moved. */
static bool has_moved(sc_stream *stream, int result, bool was_writing) {
    if (result > 0) return true;
    if (!stream->tls) {
        stream->broken = result == 0 || errno != EAGAIN;
        stream->awaits_room |= was_writing;
        return false;
    }
    int why = SSL_get_error(stream->tls, result);
    stream->broken = why != SSL_ERROR_WANT_READ && why != SSL_ERROR_WANT_WRITE;
    stream->awaits_room |= why == SSL_ERROR_WANT_WRITE;
    long verdict = SSL_get_verify_result(stream->tls);
    if (verdict != X509_V_OK) stream->distrust = X509_verify_cert_error_string(verdict);
    return false;
}

static void receive(stagecast_client *client, sc_stream *stream) {
    char bytes[READ_BYTES];
    for (int i = 0; i < READS_PER_TURN && !stream->broken && !stream->hung_up; i++) {
        ERR_clear_error();
        int length =
            stream->tls ? SSL_read(stream->tls, bytes, sizeof bytes) : (int) read(stream->socket, bytes, sizeof bytes);
        if (!has_moved(stream, length, false)) return;
        sc_call(client,
                (sc_request){.call = SC_CALL_RECEIVED, .numbers = {stream->id}, .bytes = bytes, .length = length});
    }
}

static void flush(sc_stream *stream) {
    while (stream->waiting_bytes > 0 && !stream->broken) {
        ERR_clear_error();
        int length = stream->tls ? SSL_write(stream->tls, stream->waiting, (int) stream->waiting_bytes)
                                 : (int) write(stream->socket, stream->waiting, stream->waiting_bytes);
        if (!has_moved(stream, length, true)) return;
        stream->waiting_bytes -= length;
        memmove(stream->waiting, stream->waiting + length, stream->waiting_bytes);
    }
}

int sc_watch_streams(stagecast_client *client, struct pollfd *watched, int room) {
    int count = 0;
    for (sc_stream *stream = client->streams; stream && count < room; stream = stream->next) {
        bool writes = !stream->connected || stream->awaits_room;
        watched[count] = (struct pollfd){.fd = stream->socket, .events = POLLIN | (writes ? POLLOUT : 0)};
        stream->watch = &watched[count++];
    }
    return count;
}

void sc_read_streams(stagecast_client *client) {
    for (sc_stream *stream = client->streams; stream; stream = stream->next) {
        bool is_ready = stream->watch && stream->watch->revents && !stream->broken && !stream->hung_up;
        stream->watch = NULL;
        if (is_ready && stream->connected) {
            stream->awaits_room = false;
            receive(client, stream);
        } else if (is_ready) {
            sc_address peer;
            stream->connected = getpeername(stream->socket, &peer.any, &(socklen_t){sizeof peer}) == 0;
            stream->broken = !stream->connected;
            if (stream->connected) sc_call(client, (sc_request){.call = SC_CALL_CONNECTED, .numbers = {stream->id}});
        }
    }
}

/* Also frees those that have ended, and says whether it had to tell the core of one. */
bool sc_flush_streams(stagecast_client *client) {
    bool has_told = false;
    for (sc_stream **link = &client->streams, *stream; (stream = *link);) {
        flush(stream);
        if (!stream->broken && !stream->hung_up && !client->closed) {
            link = &stream->next;
            continue;
        }
        *link = stream->next;
        if (!stream->hung_up) {
            sc_call(client, (sc_request){.call = SC_CALL_BROKEN,
                                         .numbers = {stream->id},
                                         .bytes = stream->distrust,
                                         .length = strlen(stream->distrust)});
            has_told = true;
        }
        SSL_free(stream->tls);
        if (stream->socket >= 0) close(stream->socket);
        free(stream);
    }
    return has_told;
}
