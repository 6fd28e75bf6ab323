// at-rate FILE PORT ANSWERS PER_SECOND SECONDS [CONNECTIONS]
// Sends the file's requests, which end with a zero byte each, at random times. A request is answered once ANSWERS lines that
// end in a brace have come. At a rate of 0 each connection waits only for its last answer. It spins, so give it a core.
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTIONS_MAX = 256, FILE_BYTES_MAX = 1 << 28, WAITS_MAX = 1 << 24 };

typedef struct { int socket, owed; double due; char last; } Connection;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void require(int met, const char *what) {
  if (!met) { perror(what); exit(1); }
}

static int rising(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }

int main(int count, char **arguments) {
  FILE *file = fopen(arguments[1], "rb");
  require(file != NULL, arguments[1]);
  char *requests = malloc(FILE_BYTES_MAX), *requestsEnd = requests + fread(requests, 1, FILE_BYTES_MAX, file), *next = requests;
  int answers = atoi(arguments[3]), connections = count > 6 ? atoi(arguments[6]) : 64, idleCount = 0, poller = epoll_create1(0);
  double rate = atof(arguments[4]);
  static Connection all[CONNECTIONS_MAX], *idle[CONNECTIONS_MAX];
  for (Connection *c = all; c < all + connections; c++) {
    struct sockaddr_in to = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}};
    c->socket = socket(AF_INET, SOCK_STREAM, 0);
    require(connect(c->socket, (void *)&to, sizeof to) == 0, "connect");
    setsockopt(c->socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    epoll_ctl(poller, EPOLL_CTL_ADD, c->socket, &(struct epoll_event){EPOLLIN, {.ptr = c}});
    idle[idleCount++] = c;
  }
  float *waits = malloc(WAITS_MAX * sizeof(float));
  long done = 0, refused = 0;
  for (double due = now(), end = due + atof(arguments[5]); now() < end || idleCount < connections;) {
    while (idleCount > 0 && due <= now() && now() < end) {
      Connection *c = idle[--idleCount];
      long length = strlen(next);
      c->owed = answers;
      c->due = rate > 0 ? due : now();
      require(write(c->socket, next, length) == length, "write");
      next = next + length + 1 < requestsEnd ? next + length + 1 : requests;
      due += rate > 0 ? -log(1 - drand48()) / rate : 0;
    }
    struct epoll_event ready[CONNECTIONS_MAX];
    for (int i = epoll_wait(poller, ready, CONNECTIONS_MAX, 0) - 1; i >= 0; i--) {
      static char in[1 << 16];
      Connection *c = ready[i].data.ptr;
      long length = read(c->socket, in, sizeof in);
      require(length > 0, "read");
      refused += !memcmp(in, "HTTP", 4) && memcmp(in + 9, "200", 3) && memcmp(in + 9, "404", 3);
      for (long at = 0; at < length; at++) {
        c->owed -= c->last == '}' && (in[at] == '\n' || in[at] == '\r');
        c->last = in[at];
      }
      if (c->owed == 0) {
        waits[done++ % WAITS_MAX] = (now() - c->due) * 1e3;
        idle[idleCount++] = c;
      }
    }
  }
  qsort(waits, done, sizeof(float), rising);
  printf("%ld %ld %.3f %.3f\n", done, refused, waits[done / 2], waits[done * 99 / 100]);
}
