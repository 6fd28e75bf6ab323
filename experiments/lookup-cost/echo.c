// echo PER_SECOND POLL_INTERVAL_MICROS CLIENTS sleep|spin SECONDS
// The least that a lookup can cost: one recv and one send over loopback, with nothing between them. The server gets the first
// allowed core, and each client one of the next. Clients that spin need no waking. Prints the server's microseconds a request.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { CLIENTS_MAX = 16, CONNECTIONS_EACH = 32, EVENTS_MAX = 256, REQUEST_BYTES = 220, ANSWER_BYTES = 200 };

static int sockets[CLIENTS_MAX][CONNECTIONS_EACH], clients, spins;
static double rate;
static cpu_set_t allowed;

static double seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static double now(void) { return seconds(CLOCK_MONOTONIC); }

static struct timespec until(double moment) { return (struct timespec){0, fmin(0.1, fmax(0, moment - now())) * 1e9}; }

static void require(int met, const char *what) {
  if (!met) { perror(what); exit(1); }
}

static void takeCore(int rank) {
  int core = -1;
  for (int left = rank % CPU_COUNT(&allowed); left >= 0; left -= CPU_ISSET(core, &allowed)) core++;
  cpu_set_t one = {};
  CPU_SET(core, &one);
  require(sched_setaffinity(0, sizeof one, &one) == 0, "affinity");
}

static void watch(int poller, int socket) {
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  require(epoll_ctl(poller, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.fd = socket}}) == 0, "epoll");
}

static void *ask(void *number) {
  takeCore(1 + (long)number);
  int *idle = sockets[(long)number], idleCount = CONNECTIONS_EACH, poller = epoll_create1(0);
  unsigned short dice[3] = {1, 2, (long)number};
  char bytes[REQUEST_BYTES] = {};
  for (int i = 0; i < idleCount; i++) watch(poller, idle[i]);
  for (double due = now();;) {
    for (; idleCount > 0 && due <= now(); due -= log(1 - erand48(dice)) * clients / rate) {
      send(idle[--idleCount], bytes, REQUEST_BYTES, 0);
    }
    struct epoll_event ready[EVENTS_MAX];
    struct timespec patience = until(spins ? 0 : due);
    for (int i = epoll_pwait2(poller, ready, EVENTS_MAX, &patience, NULL) - 1; i >= 0; i--) {
      recv(idle[idleCount++] = ready[i].data.fd, bytes, sizeof bytes, 0);
    }
  }
}

int main(int count, char **arguments) {
  require(count == 6 && atoi(arguments[3]) <= CLIENTS_MAX, "arguments");
  rate = atof(arguments[1]);
  clients = atoi(arguments[3]);
  spins = !strcmp(arguments[4], "spin");
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0);
  require(bind(listener, (void *)&address, sizeof address) == 0 && listen(listener, 1) == 0, "listen");
  getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (long client = 0; client < clients; client++) {
    for (int i = 0; i < CONNECTIONS_EACH; i++) {
      sockets[client][i] = socket(AF_INET, SOCK_STREAM, 0);
      require(connect(sockets[client][i], (void *)&address, sizeof address) == 0, "connect");
      watch(poller, accept(listener, NULL, NULL));
    }
    pthread_create(&(pthread_t){0}, NULL, ask, (void *)client);
  }
  takeCore(0);
  double interval = atof(arguments[2]) / 1e6, cpu = seconds(CLOCK_THREAD_CPUTIME_ID), receiving = 0, sending = 0;
  long requests = 0, polls = 0;
  for (double polled = now(), end = polled + atof(arguments[5]); polled < end; polls++) {
    struct timespec pause = until(polled + interval);
    if (pause.tv_nsec > 0) nanosleep(&pause, NULL);
    polled = now();
    struct epoll_event ready[EVENTS_MAX];
    int readyCount = epoll_wait(poller, ready, EVENTS_MAX, -1);
    char bytes[REQUEST_BYTES];
    double began = now();
    for (int i = 0; i < readyCount; i++) recv(ready[i].data.fd, bytes, sizeof bytes, 0);
    double received = now();
    for (int i = 0; i < readyCount; i++, requests++) send(ready[i].data.fd, bytes, ANSWER_BYTES, 0);
    receiving += received - began;
    sending += now() - received;
  }
  double unit = 1e6 / requests;
  printf("%.1f us of CPU; recv %.1f, send %.1f; %.1f requests a poll\n", (seconds(CLOCK_THREAD_CPUTIME_ID) - cpu) * unit,
         receiving * unit, sending * unit, (double)requests / polls);
}
