// Installs the result of a job: a delta from `fedlap job export --delta`, applied to the job's GGUF file.
#ifndef FEDLAP_DELTA_H
#define FEDLAP_DELTA_H

#include "fedlap_status.h"

#ifdef __cplusplus
extern "C" {
#endif

// The authority signs any version of any job, so the host should check that these are what it expects.
typedef struct {
  char job_id[65];
  int32_t version, round_count;  // The job is finished if they are equal.
} fedlap_delta_origin;

// Verifies the delta, and writes the model to output_path, which must not exist. That file appears only when
// it is complete and durable. A kill can leave output_path + ".fedlap-partial", which the next call replaces.
//
// A coordinator of one of `authorities`, which is PEM text, must have rebuilt and signed the delta. Its
// certificate must not have expired at received_unix_seconds, which is when the host got the delta.
FEDLAP_API int32_t fedlap_apply_delta(const char* base_path, const char* delta_path, const char* output_path,
                                      const char* authorities, int64_t received_unix_seconds,
                                      fedlap_delta_origin* origin);

#ifdef __cplusplus
}
#endif

#endif
