/* A client's thread. */
#include "client.h"
#include <signal.h>
#include <unistd.h>

/* The core keeps a dozen tunnels, each of which may be racing a few addresses. Any more time out. */
#define MOST_WATCHED 128
#define LONGEST_WAIT_MS 60000

/* The thread takes none of the application's signals, and a write to a broken stream raises none that is delivered. */
int sc_start_thread(pthread_t *thread, void *(*work)(void *), void *argument) {
    sigset_t blocked, before;
    sigfillset(&blocked);
    int faults[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}; /* which a crash reporter must see */
    for (size_t i = 0; i < sizeof faults / sizeof *faults; i++) sigdelset(&blocked, faults[i]);
    pthread_sigmask(SIG_SETMASK, &blocked, &before);
    int failure = pthread_create(thread, NULL, work, argument);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    return failure;
}

void sc_wake(stagecast_client *client) {
    ssize_t written = write(client->wake[1], "", 1);
    (void) written; /* a full pipe wakes it too */
}

static int ms_until(int64_t due_ns) {
    int64_t wait_ns = due_ns - stagecast_now_ns();
    if (wait_ns >= LONGEST_WAIT_MS * SC_MS) return LONGEST_WAIT_MS;
    return wait_ns <= 0 ? 0 : (int) ((wait_ns + SC_MS - 1) / SC_MS);
}

static void take_wakes(stagecast_client *client) {
    char wakes[64];
    while (read(client->wake[0], wakes, sizeof wakes) == sizeof wakes) continue;
}

static void await_input(stagecast_client *client, int64_t due_ns) {
    struct pollfd watched[MOST_WATCHED];
    if (client->udp < 0) sc_open_udp(client);
    watched[0] = (struct pollfd){.fd = client->wake[0], .events = POLLIN};
    watched[1] = (struct pollfd){.fd = client->udp, .events = POLLIN};
    int count = 2 + sc_watch_streams(client, watched + 2, MOST_WATCHED - 2);
    bool needs_tls = client->streams && !client->tls;
    sc_unlock();
    SSL_CTX *tls = needs_tls ? sc_new_tls(NULL) : NULL; /* reading the system's authorities is too slow for the lock */
    poll(watched, count, ms_until(due_ns));
    if (watched[0].revents) take_wakes(client);
    sc_lock();
    if (tls) client->tls = tls;
    if (sc_is_exiting()) return;
    if (watched[1].revents) sc_read_udp(client);
    sc_read_streams(client);
}

/* A thread that ends gives its state back to OpenSSL, so none may end unasked while the process exits. */
static void await_close(stagecast_client *client) {
    while (!client->closed) {
        sc_deliver_events(client); /* a later exit handler may wait for the end */
        int wait_ms = client->first_event ? 0 : -1;
        sc_unlock();
        poll(&(struct pollfd){.fd = client->wake[0], .events = POLLIN}, 1, wait_ms);
        take_wakes(client);
        sc_lock();
    }
}

void sc_run(stagecast_client *client) {
    while (!client->closed && !sc_is_exiting()) {
        int64_t due_ns = sc_call(client, (sc_request){.call = SC_CALL_TICK});
        bool lost_a_stream = sc_flush_streams(client);
        sc_deliver_events(client);
        await_input(client, lost_a_stream || client->first_event ? 0 : due_ns);
    }
    if (!sc_is_exiting()) sc_flush_streams(client);
    await_close(client);
}
