// The floor for any relay on ordinary UDP: no encryption, no protocol, one sendmmsg entry for each listener.
// Usage: loop IP PORT. A datagram of one byte subscribes its sender; a longer one goes to all who have subscribed.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MAX_LISTENERS = 20000 };

static char payload[1500];
static struct iovec frame = {.iov_base = payload};
static struct sockaddr_in listeners[MAX_LISTENERS];
static struct mmsghdr copies[MAX_LISTENERS];
static int count;

static void subscribe(const struct sockaddr_in *listener) {
  for (int i = 0; i < count; i++) {
    if (memcmp(&listeners[i], listener, sizeof *listener) == 0) return;
  }
  if (count == MAX_LISTENERS) return;
  listeners[count] = *listener;
  copies[count].msg_hdr = (struct msghdr){
      .msg_name = &listeners[count], .msg_namelen = sizeof *listener, .msg_iov = &frame, .msg_iovlen = 1};
  count++;
}

static void fan_out(int fd, size_t length) {
  frame.iov_len = length;
  for (int next = 0; next < count;) {
    int sent = sendmmsg(fd, copies + next, count - next, 0);
    next += sent > 0 ? sent : 1;
  }
}

int main(int argc, char **argv) {
  if (argc != 3) return fputs("usage: loop IP PORT\n", stderr), 2;
  struct sockaddr_in own = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[2])), .sin_addr = {inet_addr(argv[1])}};
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(fd, (struct sockaddr *)&own, sizeof own) != 0) return perror("bind"), 1;
  for (;;) {
    struct sockaddr_in from = {0};
    socklen_t from_length = sizeof from;
    ssize_t length = recvfrom(fd, payload, sizeof payload, 0, (struct sockaddr *)&from, &from_length);
    if (length == 1) subscribe(&from);
    if (length > 1) fan_out(fd, length);
  }
}
