/* Addresses, the UDP socket, and the looking up of names. */
#include "client.h"
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define IP_BYTES 16
#define IPV4_AT 12
#define DATAGRAM_ROOM 1500
#define DATAGRAMS_PER_TURN 256
#define MOST_ADDRESSES 64

typedef struct {
    int32_t client;
    int64_t number;
    char name[];
} question;

/* Returns its argument, which may be the -1 of a failed call. */
int sc_prepare(int descriptor) {
    if (descriptor < 0) return descriptor;
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    fcntl(descriptor, F_SETFL, O_NONBLOCK);
#ifdef F_SETNOSIGPIPE
    fcntl(descriptor, F_SETNOSIGPIPE, 1);
#endif
    return descriptor;
}

bool sc_is_ipv4(const int64_t *numbers) { return numbers[0] == 0 && (uint64_t) numbers[1] >> 32 == 0xffff; }

socklen_t sc_address_from(const int64_t *numbers, int family, sc_address *address) {
    uint8_t ip[IP_BYTES];
    for (int i = 0; i < IP_BYTES; i++) ip[i] = (uint8_t) ((uint64_t) numbers[i / 8] >> (56 - 8 * (i % 8)));
    if (family == AF_INET) {
        address->v4 = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons((uint16_t) numbers[2])};
        memcpy(&address->v4.sin_addr, ip + IPV4_AT, 4);
        return sizeof address->v4;
    }
    address->v6 = (struct sockaddr_in6){.sin6_family = AF_INET6, .sin6_port = htons((uint16_t) numbers[2])};
    memcpy(&address->v6.sin6_addr, ip, IP_BYTES);
    return sizeof address->v6;
}

/* Writes the IP address, with IPv4 mapped into IPv6, and returns the port. */
static uint16_t split(const sc_address *address, uint8_t *ip) {
    if (address->any.sa_family == AF_INET6) {
        memcpy(ip, &address->v6.sin6_addr, IP_BYTES);
        return ntohs(address->v6.sin6_port);
    }
    memcpy(ip, "\0\0\0\0\0\0\0\0\0\0\xff\xff", IPV4_AT);
    memcpy(ip + IPV4_AT, &address->v4.sin_addr, 4);
    return ntohs(address->v4.sin_port);
}

/* One socket serves both families, unless the system has no IPv6 at all. */
bool sc_open_udp(stagecast_client *client) {
    client->udp = sc_prepare(socket(client->udp_family = AF_INET6, SOCK_DGRAM, 0));
    if (client->udp >= 0) {
        setsockopt(client->udp, IPPROTO_IPV6, IPV6_V6ONLY, &(int){0}, sizeof(int));
    } else {
        client->udp = sc_prepare(socket(client->udp_family = AF_INET, SOCK_DGRAM, 0));
    }
    return client->udp >= 0;
}

bool sc_transmit(stagecast_client *client, const int64_t *to, const void *bytes, size_t length) {
    if (client->udp_family == AF_INET && !sc_is_ipv4(to)) return false;
    sc_address address;
    socklen_t size = sc_address_from(to, client->udp_family, &address);
    return sendto(client->udp, bytes, length, 0, &address.any, size) >= 0 || errno == EAGAIN || errno == ENOBUFS;
}

void sc_read_udp(stagecast_client *client) {
    for (int i = 0; i < DATAGRAMS_PER_TURN; i++) {
        uint8_t datagram[DATAGRAM_ROOM], ip[IP_BYTES];
        sc_address from;
        ssize_t length = recvfrom(client->udp, datagram, sizeof datagram, 0, &from.any, &(socklen_t){sizeof from});
        if (length < 0) {
            if (errno != EAGAIN) { /* iOS takes a suspended app's sockets away. The next turn opens another. */
                close(client->udp);
                client->udp = -1;
            }
            return;
        }
        sc_request request = {
            .call = SC_CALL_DATAGRAM, .numbers = {0, 0, split(&from, ip)}, .bytes = datagram, .length = length};
        for (int at = 0; at < IP_BYTES; at++) {
            request.numbers[at / 8] = (int64_t) ((uint64_t) request.numbers[at / 8] << 8 | ip[at]);
        }
        sc_call(client, request);
    }
}

/* It may outlive its client, which it therefore knows only by number. */
static void *look_up(void *its_question) {
    question *asked = its_question;
    uint8_t ips[MOST_ADDRESSES][IP_BYTES];
    size_t count = 0;
    struct addrinfo *found;
    if (getaddrinfo(asked->name, NULL, &(struct addrinfo){.ai_socktype = SOCK_DGRAM}, &found) == 0) {
        for (struct addrinfo *each = found; each && count < MOST_ADDRESSES; each = each->ai_next) {
            if (each->ai_family != AF_INET && each->ai_family != AF_INET6) continue;
            sc_address address;
            memcpy(&address, each->ai_addr, each->ai_addrlen);
            split(&address, ips[count++]);
        }
        freeaddrinfo(found);
    }
    sc_lock();
    stagecast_client *client = sc_find(asked->client);
    if (client) {
        sc_call(client,
                (sc_request){
                    .call = SC_CALL_RESOLVED, .numbers = {asked->number}, .bytes = ips, .length = count * IP_BYTES});
        sc_wake(client);
    }
    sc_unlock();
    free(asked);
    return NULL;
}

bool sc_look_up(stagecast_client *client, int64_t number, const char *name, size_t length) {
    question *asked = sc_allocate(sizeof *asked + length + 1);
    asked->client = client->id;
    asked->number = number;
    memcpy(asked->name, name, length);
    pthread_t thread;
    if (sc_start_thread(&thread, look_up, asked) != 0) {
        free(asked);
        return false;
    }
    pthread_detach(thread);
    return true;
}
