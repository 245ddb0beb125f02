/*
 * Makes the calls of a trace, which Trace.java wrote as the core ran on a JVM, on the translated core. That must ask
 * for the same services in the same order with the same bytes, and return the same results.
 */
#include "bridge.h"
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CALL, SERVICE, RETURN, RESULT, END };

typedef struct {
    struct {
        int64_t kind, what, count, length, value;
    } head;
    int64_t numbers[8];
    uint8_t *bytes;
} record;

static FILE *trace;
static long position;

static record next(void) {
    record read = {0};
    position++;
    if (fread(&read.head, sizeof read.head, 1, trace) != 1) abort();
    read.bytes = malloc(read.head.length); /* of the exact size, for the sanitizer */
    if (fread(read.numbers, sizeof *read.numbers, read.head.count, trace) != (size_t) read.head.count) abort();
    if (fread(read.bytes, 1, read.head.length, trace) != (size_t) read.head.length) abort();
    return read;
}

static void print(const char *side, const record *step) {
    printf("%s: kind %" PRId64 ", number %" PRId64 ", value %" PRId64 ";", side, step->head.kind, step->head.what,
           step->head.value);
    for (int i = 0; i < step->head.count; i++) printf(" %" PRId64, step->numbers[i]);
    printf("; %" PRId64 " bytes ", step->head.length);
    for (int i = 0; i < step->head.length && i < 160; i++) {
        printf(step->bytes[i] >= ' ' && step->bytes[i] <= '~' ? "%c" : "\\%02x", step->bytes[i]);
    }
    puts("");
}

static void differ(const record *java, const record *c) {
    printf("record %ld differs\n", position);
    print("Java", java);
    print("C", c);
    fflush(stdout);
    _Exit(1);
}

int64_t sc_serve(int32_t service, const void *numbers, int32_t count, void *bytes, int32_t length) {
    record java = next(), result = {0};
    if (java.head.kind == RESULT) { /* what the service is to write over its input */
        result = java;
        java = next();
    }
    record c = {{SERVICE, service, count, length, java.head.value}, .bytes = bytes};
    memcpy(c.numbers, numbers, count * sizeof *c.numbers);
    if (memcmp(&java.head, &c.head, sizeof c.head) || memcmp(java.numbers, c.numbers, sizeof c.numbers) ||
        memcmp(java.bytes, bytes, length)) {
        differ(&java, &c);
    }
    if (result.bytes) memcpy(bytes, result.bytes, result.head.length);
    free(result.bytes);
    free(java.bytes);
    return java.head.value;
}

static void *replay(void *unused) {
    sc_core_start(0, NULL);
    record call;
    while ((call = next()).head.kind == CALL) {
        int64_t result = sc_core_call(call.head.value, call.head.what, call.numbers[0], call.numbers[1],
                                      call.numbers[2], (intptr_t) call.bytes, call.head.length);
        record java = next();
        if (java.head.kind != RETURN || java.head.value != result)
            differ(&java, &(record){{RETURN, call.head.what, .value = result}});
        free(java.bytes);
        free(call.bytes);
    }
    free(call.bytes);
    printf("%ld records are the same\n", position);
    return unused;
}

/* An app's threads have small stacks. TeaVM's greedy patterns take 360 bytes for each character, and possessive ones none. */
int main(int count, char **words) {
    if (count != 2 || !(trace = fopen(words[1], "rb"))) return 2;
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 48 * 1024);
    return pthread_create(&thread, &small, replay, NULL) || pthread_join(thread, NULL);
}
