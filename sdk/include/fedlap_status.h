// The results of the native client's functions.
#ifndef FEDLAP_STATUS_H
#define FEDLAP_STATUS_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define FEDLAP_API __attribute__((visibility("default")))

enum fedlap_client_status {
  FEDLAP_CLIENT_OK,
  FEDLAP_CLIENT_INVALID_INPUT,
  FEDLAP_CLIENT_UNSUPPORTED,
  FEDLAP_CLIENT_INTEGRITY_ERROR,  // Data differs from its checksum or signature.
  FEDLAP_CLIENT_CANCELLED,
  FEDLAP_CLIENT_OUT_OF_RESOURCES,
  FEDLAP_CLIENT_STORAGE_ERROR,
  FEDLAP_CLIENT_REFUSED,  // The servers refuse the token, or an issuer refuses the device.
};

// Returns the message of this thread's last failure. It never contains chat text.
FEDLAP_API const char* fedlap_get_client_error(void);

#ifdef __cplusplus
}
#endif

#endif
