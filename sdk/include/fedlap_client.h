// The client of fedlap that an app embeds. README.md describes the configuration and the events.
//
// The client owns its directory, its threads and its clock. The host supplies HTTP, chats, attestation and
// conditions. Strings are UTF-8, and those that a function or callback gets are valid only during the call.
#ifndef FEDLAP_CLIENT_H
#define FEDLAP_CLIENT_H

#include "fedlap_status.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct fedlap_client fedlap_client;

// HTTP/1.1 over TLS, without redirects, cookies, caches, retries or timeouts.
typedef struct {
  int64_t id;
  const char* method;
  const char* url;
  const char* headers;                // One "Name: value\n" each. The host adds Host and Content-Length.
  int64_t body_size_bytes;            // fedlap_read_request_body supplies them.
  const char* ca_certificates;        // PEM text of the authorities to trust. It may be empty.
  int32_t trusts_system_authorities;  // Those are trusted too.
  // The request should have a connection of its own, which offers the ALPN name "fedlap-idle" beside
  // "http/1.1".
  int32_t is_idle;
} fedlap_request;

// No callback may throw. Those that write to `buffer` return the size of their whole result, or -1 if there
// is none. They write nothing if that exceeds capacity_bytes, and are then called again with more.
typedef struct {
  void* context;

  // The thread of fedlap_run_client calls these three, which must not block.
  void (*start_request)(void* context, const fedlap_request* request);
  void (*cancel_request)(void* context, int64_t request_id);
  void (*report_event)(void* context, const char* event_json);  // It may be NULL.

  // The client's own threads call these three, which may block. A call that hangs is abandoned, so a later
  // one may run beside it.
  int64_t (*count_chats)(void* context);  // Takes a snapshot, whose indexes hold until the next call.
  int64_t (*read_chat)(void* context, int64_t index, char* buffer, int64_t capacity_bytes);  // One JSON chat.
  // Only a configuration with a bootstrap needs it. It writes JSON with either `certificate_chain` and the
  // base64 `signature` of `statement`, or an `attestation_token`. `statement_digest` is the hexadecimal
  // SHA-256 of `statement`: a token's nonce, and the bytes of an Android key's attestation challenge.
  int64_t (*attest_device)(void* context, const char* statement, const char* statement_digest, char* buffer,
                           int64_t capacity_bytes);
} fedlap_host;

typedef struct {
  // The operator sees it. Derive it from the charger and the network, and from whether there is any chat, but
  // never from heat or memory, which depend on the chats' text.
  int32_t is_available;
  int64_t thread_count, memory_bytes;  // For training. They apply from the next step.
} fedlap_conditions;

// `host` is copied. The initial conditions are: available, one thread and 400 MiB.
FEDLAP_API int32_t fedlap_create_client(const char* directory, const char* configuration_json,
                                        const fedlap_host* host, fedlap_client** client);
// It waits for the callbacks that are running. No other call on `client` may be running, or follow.
FEDLAP_API void fedlap_destroy_client(fedlap_client* client);

// Blocks until the client has nothing to do, is unavailable or stopped, or task_seconds have passed, which
// may be infinite. Then call it again after next_run_seconds, which is also set after a failure. A kill is
// safe at any time.
FEDLAP_API int32_t fedlap_run_client(fedlap_client* client, double task_seconds, double* next_run_seconds);

// Any thread may call the functions below, also from a callback.

// Ends the running fedlap_run_client, or else the next one.
FEDLAP_API void fedlap_stop_client(fedlap_client* client);
FEDLAP_API int32_t fedlap_set_conditions(fedlap_client* client, const fedlap_conditions* conditions);

// Both return -1 if the request is cancelled or has failed. The host then closes its connection.
// The first returns the number of bytes in `buffer`, which is 0 at the end. Call it as the socket takes them.
FEDLAP_API int64_t fedlap_read_request_body(fedlap_client* client, int64_t request_id, void* buffer,
                                            int64_t capacity_bytes);
FEDLAP_API int32_t fedlap_write_response_body(fedlap_client* client, int64_t request_id, int32_t http_status,
                                              const void* data, int64_t size_bytes);
// Ends a request after its whole response. For a failure, http_status is 0, and `failure` may describe it.
FEDLAP_API void fedlap_end_request(fedlap_client* client, int64_t request_id, int32_t http_status,
                                   const char* failure);

#ifdef __cplusplus
}
#endif

#endif
