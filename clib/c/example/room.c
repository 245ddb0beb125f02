/* Plays a room to standard output, or speaks into it from standard input. Events go to standard error. */
#include <inttypes.h>
#include <signal.h>
#include <stagecast.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define MS INT64_C(1000000)

static const char usage[] =
    "Usage: stagecast-room [-f] [-m] [-d SECONDS] [-s SECONDS] [-a CA.pem] play|speak RELAY_URL TOKEN\n"
    "  play   writes 48 kHz stereo, 16-bit little-endian, to standard output\n"
    "  speak  reads 48 kHz mono, 16-bit little-endian, from standard input\n"
    "  -f     also prints 'frame GRANT SEQUENCE CAPTURE_NS HEARD_NS BYTES' for each frame, on CLOCK_MONOTONIC\n"
    "  -m     play prints the room's messages, and speak sends the seconds that it has spoken, once a second\n"
    "  -d     plays this much later\n"
    "  -s     stops after this long\n"
    "  -a     trusts these authorities for HTTPS, in place of the system's\n"
    "SIGUSR1 tells it that the network has changed.\n";

static atomic_bool stopped, turned_away, network_changed;
static bool prints_frames, has_messages;

/* A message may hold any bytes, and a terminal obeys some of them. */
static void print_safely(const void *text, size_t length, char end) {
    for (const uint8_t *at = text; length--; at++) fprintf(stderr, *at < ' ' || *at > '~' ? "\\x%02x" : "%c", *at);
    fputc(end, stderr);
}

static void on_event(void *context, const stagecast_event *event) {
    (void) context;
    switch (event->kind) {
    case STAGECAST_EVENT_STATE:
        fprintf(stderr, "state %s %s\n", stagecast_state_name(event->state), stagecast_cause_name(event->cause));
        if (event->state == STAGECAST_ENDED) turned_away = true;
        break;
    case STAGECAST_EVENT_FRAME:
        if (!prints_frames) break;
        fprintf(stderr, "frame %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 " %zu\n", event->frame.grant,
                event->frame.sequence, event->frame.capture_ns, stagecast_now_ns(), event->frame.packet_bytes);
        break;
    case STAGECAST_EVENT_SEATED: fprintf(stderr, "seated %s\n", event->text); break;
    case STAGECAST_EVENT_SPEAKER_NAMED: fprintf(stderr, "speaker %s\n", event->text); break;
    case STAGECAST_EVENT_FLOOR: fprintf(stderr, "floor %" PRId64 "\n", event->grant); break;
    case STAGECAST_EVENT_LANES: fprintf(stderr, "lanes %" PRId32 "\n", event->lanes); break;
    case STAGECAST_EVENT_WARNING: fprintf(stderr, "warning %s\n", event->text); break;
    case STAGECAST_EVENT_MESSAGE:
        fputs("message ", stderr);
        print_safely(event->message.topic, strlen(event->message.topic), ' ');
        print_safely(event->message.data, event->message.data_bytes, '\n');
        break;
    case STAGECAST_EVENT_MESSAGES_MISSED: fprintf(stderr, "missed %" PRId64 "\n", event->count); break;
    case STAGECAST_EVENT_LISTENER_COUNT: fprintf(stderr, "listeners %" PRId64 "\n", event->count); break;
    case STAGECAST_EVENT_SEND_RESULT:
        fprintf(stderr, "sent %" PRId64 " %s\n", event->tag, stagecast_send_result_name(event->result));
        break;
    default: break;
    }
}

static void on_signal(int number) { *(number == SIGUSR1 ? &network_changed : &stopped) = true; }

static bool play_block(stagecast_client *player) {
    int16_t sound[STAGECAST_READ_VALUES];
    return stagecast_read(player, sound) && fwrite(sound, sizeof sound, 1, stdout) == 1 && fflush(stdout) == 0;
}

static bool speak_block(stagecast_client *speaker) {
    int16_t sound[STAGECAST_WRITE_VALUES];
    return fread(sound, sizeof sound, 1, stdin) == 1 && stagecast_write(speaker, sound);
}

static void send_seconds(stagecast_client *speaker, int64_t seconds) {
    char text[24];
    int length = snprintf(text, sizeof text, "%" PRId64, seconds);
    stagecast_send_message(speaker, "seconds", text, (size_t) length, stagecast_now_ns(), false, seconds);
}

/* An app's sound device sets the pace. Here the clock stands in for one. */
static void run(stagecast_client *client, bool speaks, double seconds) {
    int64_t begun_ns = stagecast_now_ns();
    for (int64_t at_ns = 0; !stopped && !turned_away && at_ns < seconds * 1e9; at_ns += (speaks ? 20 : 10) * MS) {
        int64_t wait_ns = begun_ns + at_ns - stagecast_now_ns();
        if (wait_ns > 0) nanosleep(&(struct timespec){.tv_nsec = wait_ns}, NULL);
        if (atomic_exchange(&network_changed, false)) stagecast_network_changed(client);
        if (!(speaks ? speak_block(client) : play_block(client))) break;
        if (speaks && has_messages && at_ns % (1000 * MS) == 0) send_seconds(client, at_ns / (1000 * MS));
    }
}

int main(int count, char **words) {
    stagecast_options options = {.on_event = on_event};
    double seconds = 1e9, delay = 0;
    int option;
    while ((option = getopt(count, words, "fmd:s:a:")) != -1 && option != '?') {
        if (option == 'f') prints_frames = true;
        if (option == 'm') has_messages = true;
        if (option == 'd') delay = atof(optarg);
        if (option == 's') seconds = atof(optarg);
        if (option == 'a') options.authority_file = optarg;
    }
    words += optind;
    if (option == '?' || seconds <= 0 || !(delay >= 0 && delay <= 60) || count - optind != 3 ||
        (strcmp(*words, "play") && strcmp(*words, "speak"))) {
        fputs(usage, stderr);
        return 2;
    }
    int signals[] = {SIGINT, SIGTERM, SIGPIPE, SIGUSR1};
    for (int i = 0; i < 4; i++) {
        struct sigaction action = {.sa_handler = on_signal, .sa_flags = signals[i] == SIGUSR1 ? SA_RESTART : 0};
        sigaction(signals[i], &action, NULL);
    }

    if (prints_frames) fprintf(stderr, "start %" PRId64 "\n", stagecast_now_ns());
    options.role = strcmp(*words, "speak") ? STAGECAST_PLAYER : STAGECAST_SPEAKER;
    options.relay_url = words[1];
    stagecast_client *client = stagecast_open(&options);
    if (client && options.role == STAGECAST_PLAYER) {
        stagecast_want(client, has_messages ? STAGECAST_WANT_MESSAGES | STAGECAST_WANT_LISTENER_COUNT : 0);
        stagecast_set_delay(client, (int32_t) (delay * 1000));
    }
    if (!client || !stagecast_join(client, words[2], NULL)) {
        fprintf(stderr, "stagecast-room: %s\n", stagecast_error());
        stagecast_close(client);
        return 2;
    }
    run(client, options.role == STAGECAST_SPEAKER, seconds);
    stagecast_stats stats;
    if (options.role == STAGECAST_PLAYER && stagecast_get_stats(client, &stats)) {
        fprintf(stderr, "played %" PRId64 " ms, concealed %" PRId64 " ms, delay %" PRId64 " ms\n", stats.played_ns / MS,
                stats.concealed_ns / MS, stats.delay_ns / MS);
    }
    stagecast_close(client);
    return turned_away;
}
