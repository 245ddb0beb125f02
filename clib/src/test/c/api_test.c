/* Checks the header's promises that need no cluster. The argument names a test. The only door is a socket that never
 * answers. */
#include "client.h"
#include <arpa/inet.h>
#include <dirent.h>
#include <ifaddrs.h>
#include <locale.h>
#include <net/if.h>
#include <openssl/rand.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stagecast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void) 0 : fail(__LINE__, #condition))
#define REFUSED(call, words) CHECK(!(call) && strstr(stagecast_error(), words))

static const char token[] = "e30.eyJyb29tIjoiciJ9.x"; /* its claims are {"room":"r"} */
static char url[100];
static stagecast_client *shared;
static sem_t told;
static int events;

static void fail(int line, const char *condition) {
    printf("line %d: %s; the last error was '%s'\n", line, condition, stagecast_error());
    exit(1);
}

static int count_in(const char *folder) {
    int count = 0;
    DIR *entries = opendir(folder);
    while (readdir(entries)) count++;
    closedir(entries);
    return count;
}

static stagecast_client *open_as(stagecast_role role, void (*on_event)(void *, const stagecast_event *)) {
    stagecast_client *client =
        stagecast_open(&(stagecast_options){.role = role, .relay_url = url, .on_event = on_event});
    CHECK(client);
    return client;
}

static void bad_arguments_are_refused_by_name(void) {
    int16_t sound[STAGECAST_READ_VALUES] = {1};
    static char huge[100000];
    memset(huge, 'a', sizeof huge - 1);
    REFUSED(stagecast_open(NULL), "relay_url");
    REFUSED(stagecast_open(&(stagecast_options){.role = 7, .relay_url = url}), "role");
    REFUSED(stagecast_open(&(stagecast_options){.relay_url = "https://relay"}), "stagecast://HOST:PORT/KEY");
    REFUSED(stagecast_open(&(stagecast_options){.relay_url = url, .authority_file = "no.pem"}), "no.pem");
    stagecast_client *player = open_as(STAGECAST_PLAYER, NULL), *speaker = open_as(STAGECAST_SPEAKER, NULL);
    CHECK(stagecast_read(player, sound) && sound[0] == 0);
    REFUSED(stagecast_join(NULL, token, NULL), "client is NULL");
    REFUSED(stagecast_join(player, NULL, NULL), "token is NULL");
    REFUSED(stagecast_join(player, "\xff", NULL), "not a signed JWT");
    REFUSED(stagecast_join(player, huge, NULL), "65536");
    REFUSED(stagecast_read(player, NULL), "NULL");
    REFUSED(stagecast_read(speaker, sound), "STAGECAST_PLAYER");
    REFUSED(stagecast_write(player, sound), "STAGECAST_SPEAKER");
    CHECK(stagecast_join(speaker, token, "damaged"));
    REFUSED(stagecast_send(speaker, (uint8_t *) huge, 1101, 20000, 0), "1100");
    REFUSED(stagecast_send(speaker, (uint8_t *) huge, 1, 0, 0), "microseconds");
    CHECK(stagecast_write(speaker, sound));
    CHECK(stagecast_write_at(speaker, sound, stagecast_now_ns()) && stagecast_write_at(speaker, sound, INT64_MIN));
    REFUSED(stagecast_write_at(speaker, sound, INT64_MAX), "future");
    REFUSED(stagecast_set_delay(player, 60001), "0 to 60 s");
    REFUSED(stagecast_set_delay(player, INT32_MIN), "0 to 60 s");
    REFUSED(stagecast_set_delay(speaker, 1), "STAGECAST_PLAYER");
    REFUSED(stagecast_want(speaker, STAGECAST_WANT_MESSAGES), "STAGECAST_LISTENER");
    REFUSED(stagecast_set_hand(speaker, true), "STAGECAST_LISTENER");
    REFUSED(stagecast_send_message(player, "a", NULL, 0, 0, false, 0), "STAGECAST_SPEAKER");
    REFUSED(stagecast_send_message(speaker, "a", NULL, 1, 0, false, 0), "NULL");
    REFUSED(stagecast_send_message(speaker, "a", huge, SIZE_MAX, 0, false, 0), "65536");
    CHECK(stagecast_set_delay(player, 60000) && stagecast_join(player, token, NULL));
    REFUSED(stagecast_react(player, NULL, 1), "NULL");
    REFUSED(stagecast_react(player, "clap", 0), "at least 1");
    CHECK(stagecast_react(player, "clap", 1) && stagecast_set_hand(player, true));
    stagecast_close(player);
    stagecast_close(speaker);
    stagecast_close(NULL);
}

static void *give_long_texts(void *unused) {
    static char text[65000];
    const char *insides[] = {"YWFh", "YVxu", "4oKs"}; /* of the room's name: aaa, a\n and a euro sign */
    for (int kind = 0; kind < 3; kind++) {
        char *end = stpcpy(text, "e30.eyJyb29tIjoi");
        for (int i = 0; i < 16000; i++) end = stpcpy(end, insides[kind]);
        strcpy(end, "In0.x");
        CHECK(!stagecast_join(shared, text, NULL));
        CHECK(stagecast_join(shared, token, text));
        memcpy(text, "stagecast://", 12);
        strcpy(end, kind ? "@a:1/k" : ":1/k");
        CHECK(!stagecast_open(&(stagecast_options){.relay_url = text}));
    }
    return unused;
}

static void long_texts_fit_a_small_stack(void) {
    shared = open_as(STAGECAST_PLAYER, NULL);
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 128 * 1024);
    CHECK(pthread_create(&thread, &small, give_long_texts, NULL) == 0);
    pthread_join(thread, NULL);
    stagecast_close(shared);
}

static void leave_and_close(void *context, const stagecast_event *event) {
    CHECK(events++ == 0 && event->state == STAGECAST_JOINING);
    stagecast_leave(shared);
    stagecast_close(shared);
    sem_post(&told);
}

static void an_event_may_close_its_client(void) {
    shared = open_as(STAGECAST_PLAYER, leave_and_close);
    CHECK(stagecast_join(shared, token, NULL));
    sem_wait(&told);
}

static void dawdle(void *context, const stagecast_event *event) {
    sem_post(&told);
    usleep(200000);
    events++;
}

static void closing_waits_for_a_running_event(void) {
    shared = open_as(STAGECAST_SPEAKER, dawdle);
    CHECK(stagecast_join(shared, token, NULL));
    sem_wait(&told);
    stagecast_close(shared);
    CHECK(events == 1);
}

static void take_a_second(void *context, const stagecast_event *event) {
    if (event->kind != STAGECAST_EVENT_FRAME) sleep(1);
    events += event->frame.sequence;
    if (event->frame.sequence == 2) sem_post(&told);
}

static void a_frame_that_expires_behind_a_slow_event_is_dropped(void) {
    shared = open_as(STAGECAST_LISTENER, take_a_second);
    sc_lock();
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_WARNING, 0}, "", 0);
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_FRAME, 1, 1, [7] = stagecast_now_ns() + 400 * SC_MS}, "", 0);
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_FRAME, 1, 2, [7] = INT64_MAX}, "", 0);
    sc_wake(shared);
    sc_unlock();
    sem_wait(&told);
    stagecast_close(shared);
    CHECK(events == 2);
}

static void check_a_result(void *context, const stagecast_event *event) {
    if (event->kind != STAGECAST_EVENT_SEND_RESULT) return;
    CHECK(event->result == event->tag);
    sem_post(&told);
}

static void a_refused_message_gets_its_reason_and_tag(void) {
    static char data[1025];
    shared = open_as(STAGECAST_SPEAKER, check_a_result);
    CHECK(stagecast_send_message(shared, "a", NULL, 0, STAGECAST_NO_CAPTURE, false, STAGECAST_SEND_NO_FLOOR));
    CHECK(stagecast_join(shared, token, NULL));
    CHECK(stagecast_send_message(shared, "a", data, 1024, stagecast_now_ns(), true, STAGECAST_SEND_NO_FLOOR));
    CHECK(stagecast_send_message(shared, "a", data, 1025, STAGECAST_NO_CAPTURE, false, STAGECAST_SEND_TOO_LARGE));
    CHECK(stagecast_send_message(shared, "\xff", data, 1, STAGECAST_NO_CAPTURE, false, STAGECAST_SEND_BAD_TOPIC));
    CHECK(stagecast_send_message(shared, "a", data, 1, INT64_MAX, false, STAGECAST_SEND_BAD_TIME));
    for (int i = 0; i < 5; i++) sem_wait(&told);
    stagecast_close(shared);
}

static void check_a_message(void *context, const stagecast_event *event) {
    if (event->kind == STAGECAST_EVENT_WARNING) sleep(1);
    if (event->kind == STAGECAST_EVENT_MESSAGES_MISSED) events += (int) event->count * !strcmp(event->text, "ana");
    if (event->kind != STAGECAST_EVENT_MESSAGE) return;
    const stagecast_message *message = &event->message;
    CHECK(message->number == 2 && !strcmp(event->text, "ana") && !strcmp(message->topic, "score") && message->retained);
    CHECK(message->data_bytes == 3 && !memcmp(message->data,
                                              "1\0"
                                              "2",
                                              4));
    sem_post(&told);
}

static void a_message_that_is_fenced_behind_a_slow_event_is_missed(void) {
    static const char bytes[] = "ana\0score\0"
                                "1\0"
                                "2";
    int64_t soon_ns = stagecast_now_ns() + 400 * SC_MS;
    shared = open_as(STAGECAST_LISTENER, check_a_message);
    sc_lock();
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_WARNING, 0}, "", 0);
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_MESSAGE, 9, 1, 0, 0, soon_ns, 3, 11}, bytes, sizeof bytes - 1);
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_MESSAGE, 9, 2, 0, 0, INT64_MAX, 3, 11}, bytes, sizeof bytes - 1);
    sc_wake(shared);
    sc_unlock();
    sem_wait(&told);
    stagecast_close(shared);
    CHECK(events == 1);
}

static _Atomic int slept_s;

/* In the system's place. To a process, a device's sleep is a jump of the wall clock alone. */
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = (int) syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += slept_s;
    return result;
}

static void check_that_a_frame_is_dropped(int64_t life_ns, int sleep_s) {
    shared = open_as(STAGECAST_LISTENER, take_a_second);
    sc_lock();
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_FRAME, 1, 1, [7] = stagecast_now_ns() + life_ns}, "", 0);
    slept_s = sleep_s;
    sc_queue_event(shared, (int64_t[]){STAGECAST_EVENT_FRAME, 1, 2, [7] = INT64_MAX}, "", 0);
    sc_wake(shared);
    sc_unlock();
    sem_wait(&told);
    stagecast_close(shared);
    CHECK(events == 2);
}

static void a_frame_that_waited_through_a_sleep_is_dropped(void) { check_that_a_frame_is_dropped(400 * SC_MS, 5); }

static void a_frame_within_the_clocks_margin_is_dropped(void) { check_that_a_frame_is_dropped(19 * SC_MS, 0); }

static void a_speakers_packets_carry_copies(void) {
    shared = open_as(STAGECAST_SPEAKER, NULL);
    CHECK(stagecast_join(shared, token, NULL));
    int copies = 0;
    sc_lock();
    for (int block = 0, at = 0; block < 100; block++) {
        int16_t both[STAGECAST_WRITE_VALUES];
        int period = 200 + block % 10 * 12, loudness = block % 10 * 8;
        for (int i = 0; i < STAGECAST_WRITE_VALUES; i++) both[i] = (at++ % period - period / 2) * loudness;
        CHECK(sc_encode(shared, both, sizeof both, 1100) > 1);
        const uint8_t *packet = (const uint8_t *) both;
        copies += packet[0] < 0x80 && (packet[1] & 0x40); /* RFC 6716, 3.1 and 4.2.3 */
    }
    sc_unlock();
    stagecast_close(shared);
    CHECK(copies > 50);
}

/* These players have no threads or sockets, of which a process may run out first. */
static void a_full_heap_refuses_newcomers_until_some_have_left(void) {
    static stagecast_client crowd[20000];
    int16_t sound[STAGECAST_READ_VALUES];
    sc_request opening = {.call = SC_CALL_OPEN, .bytes = url, .length = strlen(url)};
    sc_request joining = {.call = SC_CALL_JOIN, .numbers = {strlen(token)}, .bytes = token, .length = strlen(token)};
    shared = open_as(STAGECAST_PLAYER, NULL);
    CHECK(stagecast_join(shared, token, NULL));
    int count = 0;
    sc_lock();
    int admitted_late = 0;
    for (int refusals = 0; refusals < 10; count++) {
        sc_enlist(&crowd[count]);
        bool is_in = sc_call(&crowd[count], opening) != SC_REFUSED && sc_call(&crowd[count], joining) != SC_REFUSED;
        CHECK(is_in || strstr(stagecast_error(), "memory is full"));
        admitted_late += is_in && refusals > 0;
        refusals += !is_in;
    }
    sc_unlock();
    CHECK(count > 1010 && admitted_late < 3);
    stagecast_client *last[10]; /* the running player may have freed room for a few that are in no room */
    int opened = 0;
    while ((last[opened] = stagecast_open(&(stagecast_options){.relay_url = url}))) CHECK(++opened < 10);
    CHECK(strstr(stagecast_error(), "memory is full"));
    while (opened--) stagecast_close(last[opened]);
    CHECK(stagecast_read(shared, sound));
    sc_lock();
    while (count--) {
        sc_call(&crowd[count], (sc_request){.call = SC_CALL_CLOSE});
        sc_delist(&crowd[count]);
    }
    sc_unlock();
    CHECK(stagecast_join(shared, token, NULL));
    stagecast_close(shared);
}

static void post_at_the_end(void *context, const stagecast_event *event) {
    if (event->state == STAGECAST_ENDED) sem_post(&told);
}

/* It runs after OpenSSL's exit handler, and for long enough that a client would ask its door again. */
static void linger_and_close(void) {
    sleep(2);
    REFUSED(stagecast_join(shared, token, NULL), "exiting");
    stagecast_leave(shared);
    sem_wait(&told);
    stagecast_close(shared);
    puts("ok");
    fflush(stdout);
    _exit(0); /* with no search for leaks, since OpenSSL has dropped what it kept for the client's thread */
}

static void a_process_that_used_openssl_first_may_exit_with_a_client_open(void) {
    atexit(linger_and_close);
    CHECK(RAND_bytes((uint8_t[1]){0}, 1) == 1);
    shared = open_as(STAGECAST_PLAYER, post_at_the_end);
    CHECK(stagecast_join(shared, token, NULL));
    exit(0);
}

static void ignore(void *context, const stagecast_event *event) {}

static void *churn(void *unused) {
    int16_t sound[STAGECAST_READ_VALUES];
    for (int round = 0; round < 500; round++) {
        stagecast_client *own = open_as(round % 5 ? STAGECAST_PLAYER : STAGECAST_SPEAKER, ignore);
        CHECK(stagecast_join(own, token, NULL) && stagecast_join(shared, token, NULL) && stagecast_read(shared, sound));
        stagecast_network_changed(shared);
        stagecast_leave(shared);
        stagecast_close(own);
    }
    return unused;
}

/* If the core kept closed clients, these would fill its heap. */
static void many_threads_open_use_and_close_clients(void) {
    shared = open_as(STAGECAST_PLAYER, ignore);
    pthread_t threads[6];
    for (int i = 0; i < 6; i++) pthread_create(&threads[i], NULL, churn, NULL);
    for (int i = 0; i < 6; i++) pthread_join(threads[i], NULL);
    stagecast_close(shared);
}

static void the_locale_the_signals_and_the_seed_stay_the_applications(void) {
    setenv("LC_ALL", "C.UTF-8", 1);
    srand(7);
    int first = rand();
    srand(7);
    stagecast_close(open_as(STAGECAST_PLAYER, NULL));
    sigset_t blocked;
    pthread_sigmask(SIG_BLOCK, NULL, &blocked);
    CHECK(!strcmp(setlocale(LC_ALL, NULL), "C") && rand() == first);
    CHECK(!sigismember(&blocked, SIGRTMIN) && !sigismember(&blocked, SIGPIPE));
}

static bool has_only_loopback(void) {
    struct ifaddrs *all;
    CHECK(getifaddrs(&all) == 0);
    struct ifaddrs *other = all;
    while (other && (other->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP) other = other->ifa_next;
    bool is_alone = !other;
    freeifaddrs(all);
    return is_alone;
}

static void open_door(void) {
    struct sockaddr_in door;
    do {
        door = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
        int tcp = socket(AF_INET, SOCK_STREAM, 0);
        CHECK(bind(tcp, (struct sockaddr *) &door, sizeof door) == 0);
        getsockname(tcp, (struct sockaddr *) &door, &(socklen_t){sizeof door});
    } while (bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *) &door, sizeof door) != 0);
    snprintf(url, sizeof url, "stagecast://127.0.0.1:%d/%043d", ntohs(door.sin_port), 0);
}

#define RUN_IF_NAMED(test) (!strcmp(words[1], #test) && (test(), true))

int main(int count, char **words) {
    alarm(80);
    CHECK(has_only_loopback());
    open_door();
    sem_init(&told, 0, 0);
    int descriptors = count_in("/proc/self/fd"), threads = count_in("/proc/self/task");
    CHECK(count == 2);
    CHECK(RUN_IF_NAMED(bad_arguments_are_refused_by_name) || RUN_IF_NAMED(long_texts_fit_a_small_stack) ||
          RUN_IF_NAMED(an_event_may_close_its_client) || RUN_IF_NAMED(closing_waits_for_a_running_event) ||
          RUN_IF_NAMED(a_frame_that_expires_behind_a_slow_event_is_dropped) ||
          RUN_IF_NAMED(a_frame_that_waited_through_a_sleep_is_dropped) ||
          RUN_IF_NAMED(a_frame_within_the_clocks_margin_is_dropped) ||
          RUN_IF_NAMED(a_refused_message_gets_its_reason_and_tag) ||
          RUN_IF_NAMED(a_message_that_is_fenced_behind_a_slow_event_is_missed) ||
          RUN_IF_NAMED(a_speakers_packets_carry_copies) ||
          RUN_IF_NAMED(a_full_heap_refuses_newcomers_until_some_have_left) ||
          RUN_IF_NAMED(a_process_that_used_openssl_first_may_exit_with_a_client_open) ||
          RUN_IF_NAMED(many_threads_open_use_and_close_clients) ||
          RUN_IF_NAMED(the_locale_the_signals_and_the_seed_stay_the_applications));
    while (count_in("/proc/self/task") > threads) usleep(1000);
    CHECK(count_in("/proc/self/fd") == descriptors);
    puts("ok");
    return 0;
}
